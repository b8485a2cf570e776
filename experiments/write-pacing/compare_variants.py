#!/usr/bin/env python3
"""Runs `leglock run` on a build with variants.patch, which changes the pacing rule each second.

Usage: compare_variants.py LAUNCHER OUTPUT_DIRECTORY VARIANT,VARIANT... SCENARIO [run options...]
"""
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

SETTLE_MS = 200


def read_counters() -> tuple[float, int]:
    """Returns the busy seconds of this process's cores, and the TCP segments sent in its namespace."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line)]
    ticks = sum(int(row[column]) for row in rows if int(row[0][3:]) in os.sched_getaffinity(0)
                for column in (1, 2, 3, 6, 7))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return ticks / 100, int(values[names.index("OutSegs")])


def main() -> None:
    launcher, output_directory, variants = sys.argv[1], Path(sys.argv[2]), sys.argv[3].split(",")
    shutil.rmtree(output_directory, ignore_errors=True)
    run = subprocess.Popen([launcher, "run", *sys.argv[4:], "--output", output_directory], stdout=subprocess.DEVNULL,
                           env={**os.environ, "PACING_VARIANTS": sys.argv[3]})
    counters, origin_ms = {}, 0
    while run.poll() is None:
        time.sleep(1 - time.time() % 1)
        counters[round(time.time())] = read_counters()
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


if __name__ == "__main__":
    main()
