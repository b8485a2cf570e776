#!/usr/bin/env python3
"""Runs scenarios/distant-venue.yaml on real processes, once for each point, on 8 cores each.

A point is DISTANCE_MS:MIN_ONE_WAY_DELAY_MS:LOCK_TTL_MS[:SWITCH]. With a distance of 0 the venue has
the reference delays. SWITCH is a system property of variants.patch.
"""

import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CORES_PER_RUN = 8


def format_split(split: dict[str, Any]) -> str:
    latency_ms = split["commitLatencyMs"]
    refusal_ratio = split["refused"] / split["offered"]
    return f"{split['commitRatio']:.2%} refused {refusal_ratio:.1%} {latency_ms['p50']:.0f}/{latency_ms['p99']:.0f} ms"


def measure_point(point: str, cores: list[int]) -> str:
    distance_text, min_delay_ms, ttl_ms, *switches = point.split(":")
    distance_ms = int(distance_text)
    delays_ms = (distance_ms - 1, distance_ms, distance_ms + 5) if distance_ms else (1, 8, 40)
    latency = dict(zip(("minMs", "medianMs", "maxMs"), delays_ms))
    settings = {"latency": latency, "minOneWayDelayMs": int(min_delay_ms), "lockTtlMs": int(ttl_ms)}
    overrides = ["warmUpSeconds=10", "cluster.laneCount=1", f"venues.overrides.V07={json.dumps(settings)}"]
    with tempfile.TemporaryDirectory(dir="target") as directory:
        command = ["taskset", "-c", ",".join(map(str, cores)), "./leglock", "run", "scenarios/distant-venue.yaml"]
        command += ["--output", f"{directory}/run", "--rate", "1000", "--duration", "12"]
        command += [f"--set={override}" for override in overrides]
        environment = {**os.environ, "LEGLOCK_COORDINATOR_OPTIONS": " ".join(f"-D{name}=true" for name in switches)}
        result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        report_file = Path(directory, "run", "report.json")
        if not report_file.exists():
            return f"{point} exit code {result.returncode}: {result.stderr[-120:]}"
        report = json.loads(report_file.read_text())
    using, avoiding = map(format_split, report["splits"])
    return f"{point} using {using}; others {avoiding}; violations {report['violationsByRule']}"


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    run_count = max(1, len(cores) // CORES_PER_RUN)
    core_sets = [cores[index * CORES_PER_RUN : (index + 1) * CORES_PER_RUN] for index in range(run_count)]
    points = sys.argv[1:]
    with ThreadPoolExecutor(run_count) as executor:
        for start in range(0, len(points), run_count):
            print(*executor.map(measure_point, points[start : start + run_count], core_sets), sep="\n", flush=True)


main()
