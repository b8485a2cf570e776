"""Prints this host's CPU, memory and TCP usage as one JSON line every five seconds."""

import json
import os
import time
from collections import defaultdict
from pathlib import Path

BUSIEST_THREAD = "busiestEventLoopCores"
EVENT_LOOP_PREFIXES = ("leglock", "sockets", "engine")
INTERVAL_SECONDS = 5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_tcp_statistics() -> dict[str, int]:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split()[1:] for line in lines if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values)))


def read_stat_files(pattern: str, name_prefix: str | tuple[str, ...]) -> dict[str, list[str]]:
    """Returns the fields after the name of each matching /proc stat file, by path."""
    fields_by_path = {}
    for path in Path("/proc").glob(pattern):
        try:
            head, _, tail = path.read_text().rpartition(")")
        except OSError:  # The process has exited.
            continue
        if head.partition("(")[2].startswith(name_prefix):
            fields_by_path[str(path)] = tail.split()
    return fields_by_path


def get_cpu_seconds(stat_fields: list[str]) -> float:
    return (int(stat_fields[11]) + int(stat_fields[12])) / TICKS_PER_SECOND


def read_counters(jvms: dict[str, list[str]]) -> dict[tuple[str, str], float]:
    """Returns cumulative counters, keyed by the name of their rate and by their source."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    tcp = read_tcp_statistics()
    counters = {
        ("busyCores", ""): (sum(ticks[:3]) + sum(ticks[5:7])) / TICKS_PER_SECOND,
        ("stolenCores", ""): ticks[7] / TICKS_PER_SECOND,
        ("segmentsPerSecond", ""): tcp["InSegs"] + tcp["OutSegs"],
        ("retransmitsPerSecond", ""): tcp["RetransSegs"],
        ("dialsPerSecond", ""): tcp["ActiveOpens"],
    }
    for path, fields in jvms.items():
        counters["jvmCores", path] = get_cpu_seconds(fields)
        threads = read_stat_files(f"{Path(path).parent.name}/task/*/stat", EVENT_LOOP_PREFIXES)
        for thread_path, thread_fields in threads.items():
            counters[BUSIEST_THREAD, thread_path] = get_cpu_seconds(thread_fields)
    return counters


def main() -> None:
    previous, previous_seconds = read_counters(read_stat_files("[0-9]*/stat", "java")), time.time()
    while True:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        jvms = read_stat_files("[0-9]*/stat", "java")
        current, seconds = read_counters(jvms), time.time()
        sample: defaultdict[str, float] = defaultdict(float)
        for (name, source), value in current.items():
            rate = (value - previous.get((name, source), 0)) / (seconds - previous_seconds)
            combine_rates = max if name == BUSIEST_THREAD else sum
            sample[name] = combine_rates((sample[name], rate))
        sample["unixSeconds"] = seconds
        sample["connections"] = read_tcp_statistics()["CurrEstab"]
        page_count = sum(int(fields[21]) for fields in jvms.values())
        sample["residentMiB"] = page_count * os.sysconf("SC_PAGE_SIZE") >> 20
        print(json.dumps({name: round(value, 2) for name, value in sample.items()}), flush=True)
        previous, previous_seconds = current, seconds


if __name__ == "__main__":
    main()
