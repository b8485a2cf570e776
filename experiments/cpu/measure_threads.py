#!/usr/bin/env python3
"""Runs a `leglock run` command line, and prints the cores that each kind of thread used.

Usage: measure_threads.py ./leglock run scenarios/peak.yaml --output /tmp/run

The interval is from the first progress line after the warm-up to the last. It needs Linux.
"""

import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

MIN_PRINTED_CORES = 0.04

# CPU seconds by thread kind and thread ID.
ThreadTimes = dict[tuple[str, str], float]


def get_process_kind(pid: str) -> str:
    name = Path("/proc", pid, "cmdline").read_text().rstrip("\0").split("\0")[-1]
    if re.fullmatch(r"[CV]\d+", name):
        return "hot" if name == "V00" else name[0]
    return "load"


def read_thread_times(parent_pid: int) -> ThreadTimes:
    children = subprocess.run(["pgrep", "-P", str(parent_pid)], capture_output=True, text=True)
    times: ThreadTimes = {}
    for pid in [str(parent_pid), *children.stdout.split()]:
        try:
            process_kind = get_process_kind(pid)
            for task in Path("/proc", pid, "task").iterdir():
                name = re.split(r"[- #\n]", (task / "comm").read_text())[0]
                cpu_ns = int((task / "schedstat").read_text().split()[0])
                times[f"{process_kind}.{name}", task.name] = cpu_ns / 1e9
        except OSError:
            continue  # The process or the thread has ended.
    return times


def format_cores(first: ThreadTimes, last: ThreadTimes, seconds: float) -> str:
    cores_by_kind: dict[str, list[float]] = defaultdict(list)
    for key, cpu_seconds in last.items():
        cores_by_kind[key[0]].append((cpu_seconds - first.get(key, 0)) / seconds)
    return ", ".join(
        f"{kind} {sum(cores):.2f}/{max(cores):.2f}"
        for kind, cores in sorted(cores_by_kind.items())
        if sum(cores) >= MIN_PRINTED_CORES
    )


def main() -> int:
    samples: list[tuple[float, ThreadTimes]] = []
    with subprocess.Popen(sys.argv[1:], stderr=subprocess.PIPE, text=True) as run:
        for line in run.stderr or []:
            sys.stderr.write(line)
            if " s  load " in line:
                samples.append((time.monotonic(), read_thread_times(run.pid)))
    if len(samples) > 1:
        (start, first), (end, last) = samples[0], samples[-1]
        print("cores sum/max", format_cores(first, last, end - start))
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
