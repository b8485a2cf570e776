#!/usr/bin/env python3
"""Trades ten simulated days on a real cluster, and prints a Markdown row of its resource use for each.

Usage: ten_days.py LEGLOCK DIRECTORY GROUPS_PER_DAY dated|undated
With `dated`, each day ends by retiring the previous date. `undated` is the control.
"""

import json
import re
import shutil
import subprocess
import sys
import time
import uuid
from pathlib import Path

LEGLOCK = sys.argv[1]
DIRECTORY = Path(sys.argv[2])
GROUPS_PER_DAY = int(sys.argv[3])
IS_DATED = sys.argv[4] == "dated"
CLUSTER = DIRECTORY / "cluster"
EXPORTS = DIRECTORY / "exports"


def run_command(command: str, stdin: str | None = None, max_exit_code: int = 0) -> str:
    arguments = [LEGLOCK, *command.split(), "--dir", str(CLUSTER)]
    result = subprocess.run(arguments, input=stdin, capture_output=True, text=True, check=False)
    if result.returncode > max_exit_code:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def time_command(command: str) -> float:
    start = time.monotonic()
    run_command(command)
    return time.monotonic() - start


def trade_day(date: str) -> int:
    rows = ["id,account,venue,symbol,side,quantity,limitPrice"]
    for index in range(GROUPS_PER_DAY):
        prefix = f"{uuid.uuid4()},A{index % 3000:04d}"
        rows += [f"{prefix},V00,S{index % 1000:04d},BUY,10,100.25", f"{prefix},V01,S{index % 1000:04d},SELL,10,99.75"]
    command = "submit - --timeout-ms 60000" + (f" --trade-date {date}" if IS_DATED else "")
    return run_command(command, "\n".join(rows), max_exit_code=1).count('"COMMITTED"')


def retire_date(date: str) -> float:
    commands = [f"trade-date close {date}", f"trade-date export {date} --output {EXPORTS}",
                f"trade-date drop {date} --export {EXPORTS}", f"ledger drop {date} --output {EXPORTS}"]
    seconds = sum(map(time_command, commands))
    subprocess.run(["sha256sum", "--check", "--quiet", *map(str, EXPORTS.glob("*.sha256"))], cwd=EXPORTS, check=True)
    shutil.rmtree(EXPORTS)
    return seconds


def measure_disk_mb(pattern: str) -> float:
    return sum(file.stat().st_size for file in (CLUSTER / "data").glob(pattern) if file.is_file()) / 1e6


def measure_heap_mb() -> float:
    pid = next(entry["pid"] for entry in json.loads(run_command("cluster status --json", max_exit_code=1))["processes"]
               if entry["name"] == "C0")
    histogram = subprocess.check_output(["jcmd", str(pid), "GC.class_histogram"], text=True)
    return int(re.findall(r"Total +\d+ +(\d+)", histogram)[0]) / 1e6


def main() -> None:
    print("| Day | Committed | Retire, s | Archive, MB | Index, MB | Ledger, MB | Live heap, MB | Restart, s"
          " | Start with an empty venue, s |\n" + "|---" * 9 + "|")
    try:
        run_command("cluster up --venues 2 --shards 1 --lock-ttl-ms 2000")
        for day in range(1, 11):
            committed_count = trade_day(f"2027-02-{day:02d}")
            values = [retire_date(f"2027-02-{day - 1:02d}") if IS_DATED and day > 1 else 0, 0, 0, 0, measure_heap_mb()]
            run_command("cluster down")
            values[1:4] = map(measure_disk_mb, ["C0/archive/**/*", "C0/archive/*.index/*", "V00/ledger/*"])
            values.append(time_command("cluster up"))
            run_command("cluster down")
            shutil.rmtree(CLUSTER / "data/V01")
            values.append(time_command("cluster up"))
            print(f"| {day} | {committed_count} | " + " | ".join(f"{value:.1f}" for value in values) + " |", flush=True)
    finally:
        run_command("cluster down")


if __name__ == "__main__":
    main()
