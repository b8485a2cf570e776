#!/usr/bin/env python3
"""Runs peak.yaml and prints the CPU, wake-ups, system calls and syncs of the venues' threads.

Usage: measure_venues.py HOME OUTPUT_DIRECTORY RATE SECONDS [run options...]
PROFILER names libasyncProfiler.so, which then profiles V00 and V01.
"""
import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

Usage = Counter[tuple[str, str]]


def list_servers(run_pid: int) -> dict[int, str]:
    pids = subprocess.run(["pgrep", "-P", str(run_pid)], capture_output=True, text=True).stdout.split()
    return {int(pid): Path("/proc", pid, "cmdline").read_text().rstrip("\0").split("\0")[-1] for pid in pids}


def classify_thread(process: str, thread: str) -> str:
    if not process.startswith("V"):
        return "coordinators"
    kinds = {"leglock-": "sockets", "engine-": "engine", "writer-": "writer", "GC |VM Thread": "gc", "C[12] Comp": "jit"}
    kind = next((name for pattern, name in kinds.items() if re.match(pattern, thread)), "other")
    return f"{'hot' if process == 'V00' else 'quiet'} {kind}"


def read_usage(servers: dict[int, str]) -> Usage:
    usage: Usage = Counter()
    for pid, name in servers.items():
        for task in Path("/proc", str(pid), "task").iterdir():
            try:
                kind = classify_thread(name, (task / "comm").read_text())
                usage[kind, "cpu_ns"] += int((task / "schedstat").read_text().split()[0])
                text = (task / "status").read_text() + (task / "io").read_text()
            except OSError:  # The thread has ended.
                continue
            for field, value in re.findall(r"^(voluntary_ctxt_switches|syscr|syscw):\s+(\d+)", text, re.M):
                usage[kind, field] += int(value)
    return usage


def main() -> None:
    home, output_directory, rate, seconds = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), int(sys.argv[3]), int(sys.argv[4])
    shutil.rmtree(output_directory, ignore_errors=True)
    command = [str(home / "leglock"), "run", "scenarios/peak.yaml", "--output", str(output_directory), "--rate", str(rate), "--duration", str(seconds)]
    with open(f"{output_directory}.log", "w") as log:
        run = subprocess.Popen(command + sys.argv[5:], stdout=log, stderr=log)
    while not (histories := list(output_directory.glob("history/**/*.history"))):
        if run.poll() is not None:
            sys.exit(Path(log.name).read_text())
        time.sleep(0.3)
    time.sleep(max(0, int(re.findall(r"\d{16}", histories[0].name)[0]) / 1e6 - time.time()))
    servers = list_servers(run.pid)
    for pid, name in servers.items():
        if "PROFILER" in os.environ and name in ("V00", "V01"):
            options = f'"start,event={os.environ.get("EVENT", "cpu,interval=500us")},threads,total,collapsed,timeout={seconds - 3},file={output_directory}-{name}.collapsed"'
            subprocess.run(["jcmd", str(pid), "JVMTI.agent_load", os.environ["PROFILER"], options], capture_output=True)
    start, first_usage = time.time(), read_usage(servers)
    time.sleep(seconds - 3)
    usage, elapsed = read_usage(servers) - first_usage, time.time() - start
    run.wait()
    report = json.loads((output_directory / "report.json").read_text())
    committed_ratio = sum(step["committed"] for step in report["timeline"] if 0 <= step["atMs"] < seconds * 1000) / seconds / rate
    print(f"exit {run.returncode}, committed {100 * committed_ratio:.2f}%, {report['commitLatencyMs']}")
    print(" ".join(f"{name} {stage['mean']}" for name, stage in report["stageLatencyMs"].items()))
    quiet_count = sum(name.startswith("V") for name in servers.values()) - 1
    for kind in sorted({kind for kind, _ in usage}):
        divisor = elapsed * (quiet_count if kind.startswith("quiet") else 1)
        cores = usage[kind, "cpu_ns"] / 1e9 / divisor
        if cores >= 0.002:
            counts = ", ".join(f"{usage[kind, field] / divisor:.0f} {label}/s" for field, label in (("voluntary_ctxt_switches", "wake-ups"), ("syscr", "reads"), ("syscw", "writes")))
            print(f"{kind:14} {cores:.3f} cores, {1e6 * cores / rate:.2f} us/group, {counts}")


if __name__ == "__main__":
    main()
