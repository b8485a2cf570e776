#!/usr/bin/env python3
"""Runs `leglock run` on a build with variants.patch, which changes the pacing rule each second.

Usage: compare_variants.py LAUNCHER OUTPUT_DIRECTORY VARIANT,VARIANT... SCENARIO [run options...]
"""
import contextlib
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

SETTLE_MS = 200


def read_counters() -> tuple[float, int]:
    """Returns the busy seconds of this process's cores, and the TCP segments sent in its namespace."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line)]
    ticks = sum(int(row[column]) for row in rows if int(row[0][3:]) in os.sched_getaffinity(0)
                for column in (1, 2, 3, 6, 7))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return ticks / 100, int(values[names.index("OutSegs")])


def read_thread_times(run_pid: int) -> Counter[str]:
    """Returns the CPU nanoseconds of the run's event threads, by the start of their names."""
    times: Counter[str] = Counter()
    pids = subprocess.run(["pgrep", "-P", str(run_pid)], capture_output=True, text=True).stdout.split()
    for task in (task for pid in [run_pid, *pids] for task in Path("/proc", str(pid), "task").glob("*")):
        with contextlib.suppress(OSError):
            if name := re.match(r"(leglock|venues)-(gate|clie|C|V)", (task / "comm").read_text()):
                times[name[0]] += int((task / "schedstat").read_text().split()[0])
    return times


def main() -> None:
    launcher, output_directory, variants = sys.argv[1], Path(sys.argv[2]), sys.argv[3].split(",")
    shutil.rmtree(output_directory, ignore_errors=True)
    run = subprocess.Popen([launcher, "run", *sys.argv[4:], "--output", output_directory], stdout=subprocess.DEVNULL,
                           env={**os.environ, "PACING_VARIANTS": sys.argv[3]})
    counters, thread_times, origin_ms = {}, {}, 0
    while run.poll() is None:
        time.sleep(1 - time.time() % 1)
        counters[round(time.time())] = read_counters()
        thread_times[round(time.time())] = read_thread_times(run.pid) if origin_ms else Counter()
        for path in [] if origin_ms else output_directory.glob("history/**/*.history"):
            origin_ms = int(re.findall(r"\d{16}", path.name)[0]) // 1000
    timeline = json.loads((output_directory / "report.json").read_text())["timeline"]
    print(f"exit code {run.returncode}")
    for index, variant in enumerate(variants):
        steps = [step for step in timeline[:-2] if step["atMs"] >= 0
                 and (origin_ms + step["atMs"]) // 1000 % len(variants) == index
                 and SETTLE_MS <= (origin_ms + step["atMs"]) % 1000 < 850]
        seconds = {(origin_ms + step["atMs"]) // 1000 for step in steps}
        cores, segments = (statistics.median(counters[second + 1][field] - counters[second][field] for second in seconds
                                             if second in counters and second + 1 in counters) for field in (0, 1))
        committed = sum(step["committed"] for step in steps) / sum(step["offered"] for step in steps)
        p50, p99 = (statistics.median(step["commitLatencyMs"][field] for step in steps if step["committed"])
                    for field in ("p50", "p99"))
        print(f"{variant:>13}: {committed:.1%}, p50 {p50:.1f}, p99 {p99:.1f}, {cores:.2f} cores, {segments:,.0f} segments/s")
        deltas = [thread_times[second + 1] - thread_times[second] for second in seconds
                  if second in thread_times and second + 1 in thread_times]
        print(" " * 15 + ", ".join(f"{name} {statistics.median(delta[name] for delta in deltas) / 1e9:.3f}"
                                   for name in sorted(deltas[0])))


if __name__ == "__main__":
    main()
