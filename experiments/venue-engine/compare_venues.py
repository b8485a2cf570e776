#!/usr/bin/env python3
"""Runs variants of a venue side by side under ScriptedLeaders, and prints their threads' CPU time for each executed group.

Usage: compare_venues.py HOME DIRECTORY RATE QUIET_COUNT VARIANT...
A variant is CLASSES[:JVM OPTIONS], where CLASSES comes from compile-variant. With a QUIET_COUNT of 0, the first variant runs the
hot venue at RATE. Otherwise the variants take turns at that many quiet venues, each with its share of RATE among 39.
PROFILE_COMMAND runs during the measurement, with each venue's process ID in a variable of its name.
"""
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

WARM_UP_SECONDS, MEASURED_SECONDS = int(os.environ.get("WARM_UP_SECONDS", 10)), 10
BASE_PORT = 27400
THREAD_KINDS = {"leglock-": "sockets", "engine-": "engine", "writer-": "writer", "GC |VM Thread": "gc", "C[12] Comp": "jit"}
HOT_OPTIONS = ("-XX:-UseSerialGC -XX:+UseParallelGC -XX:ParallelGCThreads=2 -Xms1g -Xmn768m -XX:SurvivorRatio=22 -XX:-UseAdaptiveSizePolicy"
               " -XX:MetaspaceSize=128m -XX:FreqInlineSize=325 -XX:InlineSmallCode=2500 -XX:MaxInlineLevel=15").split()


def read_usage(pids: dict[str, int]) -> Counter[tuple[str, str]]:
    usage: Counter[tuple[str, str]] = Counter()
    for name, pid in pids.items():
        for task in Path("/proc", str(pid), "task").iterdir():
            kind = next((kind for pattern, kind in THREAD_KINDS.items() if re.match(pattern, (task / "comm").read_text())), "other")
            usage[name, kind] += int((task / "schedstat").read_text().split()[0])
    return usage


def main() -> None:
    home, directory, rate, quiet_count, variants = Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), sys.argv[5:]
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    (directory / "hosts").write_text("127.0.0.1\n")
    cluster = directory / "cluster"
    subprocess.run([home / "leglock", "cluster", "init", "--dir", cluster, "--hosts", directory / "hosts", "--tls",
                    *(f"--set=cluster.{setting}" for setting in ("laneCount=1", "shardCount=3")),
                    f"--base-port={BASE_PORT}", "--scenario", home / "scenarios/peak.yaml", f"--set=workload.rate={rate}"],
                   check=True, stdout=subprocess.DEVNULL)
    listing = subprocess.check_output(["java", "-cp", f"{home}/lib/*", "io.leglock.operations.LauncherOptions", "venue"], text=True)
    options = [line.removeprefix("option:") for line in listing.splitlines()] + ([] if quiet_count else HOT_OPTIONS)
    indexes = range(1, quiet_count + 1) if quiet_count else range(1)
    # Each variant gets near and far venues alike.
    order = variants + variants[::-1]
    variants_by_name = {f"V{index:02}": order[position % len(order)] for position, index in enumerate(indexes)}
    processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_process(name: str, classes: str, arguments: list[str]) -> None:
        with open(directory / f"{name}.log", "w") as log:
            processes[name] = subprocess.Popen(["java", "-cp", f"{classes}:{home}/lib/*", *arguments], stdout=log, stderr=log)

    try:
        for name, variant in variants_by_name.items():
            classes, _, variant_options = variant.partition(":")
            start_process(name, classes, [*options, *variant_options.split(), "io.leglock.venue.VenueServer", f"{cluster}/cluster.yaml", name])
        pids = {name: process.pid for name, process in processes.items()}
        start_process("leaders", variants[0].partition(":")[0], [
            "-XX:+UseSerialGC", "-Xmn256m", f"-DstartFile={directory}/start", "io.leglock.venue.book.ScriptedLeaders", str(cluster),
            str(indexes[0]), str(indexes[-1]), str(rate * 4 // 100 if quiet_count else rate * 95 // 100)])
        deadline = time.time() + 40
        while time.time() < deadline and not all("the warm-up" in (directory / f"{name}.log").read_text() for name in pids):
            time.sleep(1)
        print(f"ready after {time.time() + 40 - deadline:.0f} s")
        (directory / "start").touch()
        time.sleep(WARM_UP_SECONDS)
        subprocess.Popen(os.environ.get("PROFILE_COMMAND", ""), shell=True, env=os.environ | {name: str(pid) for name, pid in pids.items()})
        first_usage = read_usage(pids)
        time.sleep(MEASURED_SECONDS)
        usage = read_usage(pids) - first_usage
    finally:
        for process in processes.values():
            process.kill()
    lines = (directory / "leaders.log").read_text().splitlines()
    samples = [line.split() for line in lines[len(lines) // 2:-1] if line.startswith("excess")]
    rows = [list(map(int, line.split())) for line in lines if line[:1].isdigit() and "[" not in line]
    first, last = rows[-MEASURED_SECONDS], rows[-1]
    rates = {name: 1000 * (last[column] - first[column]) / (last[0] - first[0]) for column, name in enumerate(pids, 1)}
    for variant in variants:
        names = [name for name in pids if variants_by_name[name] == variant]
        executed_rate = sum(rates[name] for name in names) / len(names)
        excess_ms = statistics.median(int(excess_ns) for _, venue, excess_ns in samples if f"V{int(venue):02}" in names) / 1e6
        print(f"{variant}\n  {executed_rate:.0f} executed/s; median vote {excess_ms:.2f} ms over its delay;", end="")
        for kind in [*THREAD_KINDS.values(), "other"]:
            cores = sum(usage[name, kind] for name in names) / 1e9 / MEASURED_SECONDS / len(names)
            if cores >= 0.001:
                print(f" {kind} {cores:.4f} cores, {1e6 * cores / max(1, executed_rate):.2f} us;", end="")
        print(" sockets:", *(f"{usage[name, 'sockets'] / 1e9 / MEASURED_SECONDS:.3f}" for name in names))
    shutil.rmtree(cluster)


if __name__ == "__main__":
    main()
