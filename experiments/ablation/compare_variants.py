#!/usr/bin/env python3
"""Compares the variants in LEGLOCK_VARIANTS within one run; see README.md."""

import json
import os
import re
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

THREAD_NAME = re.compile(r"(leglock|sockets|engine)-(C|V00|V)|writer-log")


def list_threads(run_pid: int) -> dict[Path, str]:
    """Returns the schedstat file and the kind of each busy thread in the run's servers."""
    children = subprocess.check_output(["pgrep", "-P", str(run_pid)], text=True).split()
    return {
        task / "schedstat": match.group()
        for pid in children
        for task in Path("/proc", pid, "task").glob("*")
        if (match := THREAD_NAME.match((task / "comm").read_text()))
    }


def read_cpu_ns(threads: dict[Path, str]) -> Counter[str]:
    cpu_ns: Counter[str] = Counter()
    for path, kind in threads.items():
        cpu_ns[kind] += int(path.read_text().split()[0])
    return cpu_ns


def sample_cpu_ns(run_pid: int, second_count: int) -> dict[int, Counter[str]]:
    """Returns the CPU time of each kind of thread, by Unix second."""
    threads = list_threads(run_pid)
    totals = {}
    for _ in range(second_count + 1):
        time.sleep(1 - time.time() % 1)
        totals[int(time.time())] = read_cpu_ns(threads)
    return {second: totals[second + 1] - totals[second] for second in totals if second + 1 in totals}


def compare_variants(launcher: str, scenario: str, output_directory: Path, second_count: int) -> None:
    variants = os.environ["LEGLOCK_VARIANTS"].split(",")
    command = [launcher, "run", scenario, "--output", str(output_directory), "--duration", str(second_count + 8)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        assert run.stdout is not None
        next(line for line in run.stdout if " s  load" in line)
        history = next(output_directory.rglob("client-*.history"))
        origin_ms = int(re.findall(r"\d{16}", history.name)[0]) // 1000
        cpu_ns = sample_cpu_ns(run.pid, second_count)
        output = run.stdout.read()
    if run.returncode != 0:
        sys.exit(output)

    samples: dict[str, dict[str, list[float]]] = {variant: defaultdict(list) for variant in variants}
    for step in json.loads((output_directory / "report.json").read_text())["timeline"]:
        second, offset_ms = divmod(origin_ms + step["atMs"], 1000)
        # The other steps include groups of two variants.
        if second in cpu_ns and 200 < offset_ms < 900 and step["committed"]:
            for percentile in ("p50", "p99"):
                samples[variants[second % len(variants)]][percentile].append(step["commitLatencyMs"][percentile])
    for second, kinds in cpu_ns.items():
        for kind, duration_ns in kinds.items():
            samples[variants[second % len(variants)]][kind].append(duration_ns / 1e9)
    for variant, columns in samples.items():
        print(variant, *(f"{name} {statistics.median(values):.2f}" for name, values in columns.items()), sep="  ")


if __name__ == "__main__":
    compare_variants(sys.argv[1], sys.argv[2], Path(sys.argv[3]), int(sys.argv[4]))
