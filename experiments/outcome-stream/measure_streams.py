#!/usr/bin/env python3
"""Runs scenarios/full-size.yaml without faults, and prints what the streams cost.

Usage, from the project's root: measure_streams.py OUTPUT_DIRECTORY [OPTION_OF_RUN ...]

It samples the gateways' writes and the CPU time of the servers' threads for 10 s under load.
"""

import json
import re
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

import yaml

SAMPLE_SECONDS = 10
WARM_UP_SECONDS = 20


def read_metrics(cluster: Path) -> Counter[str]:
    """Returns each metric's sum over the gateways, or the nodes, as "G name" or "C name"."""
    config = yaml.safe_load((cluster / "cluster.yaml").read_text())
    context = ssl.create_default_context(cafile=cluster / "ca.pem")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    token = (cluster / "admin.token").read_text().strip()
    totals: Counter[str] = Counter()
    for process in config["coordinators"] + config["gateways"]:
        url = f"https://{process['host']}:{process['httpPort']}/metrics"
        text = opener.open(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})).read().decode()
        for name, value in re.findall(r"^leglock_(\w+)\S* (\S+)$", text, re.MULTILINE):
            totals[f"{process['name'][0]} {name}"] += int(float(value))
    return totals


def read_thread_ticks(cluster: Path) -> Counter[str]:
    """Returns the CPU time of each kind of thread, in ticks of 10 ms."""
    totals: Counter[str] = Counter()
    for pid_file in (cluster / "run").glob("[CG]*.pid"):
        for task in Path(f"/proc/{pid_file.read_text().split()[0]}/task").iterdir():
            name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
            kind = re.sub(r"\d+", "", name)
            totals[f"{pid_file.name[0]} {kind}"] += sum(map(int, fields.split()[11:13]))
    return totals


def count_outcomes(metrics: Counter[str]) -> int:
    return metrics["C groups_committed_total"] + metrics["C groups_aborted_total"]


def wait_for_load(run: subprocess.Popen[bytes], cluster: Path) -> None:
    last_error = None
    while run.poll() is None:
        time.sleep(1)
        try:
            if count_outcomes(read_metrics(cluster)) > 1_000:
                return
        except OSError as error:
            last_error = error
    sys.exit(f"the run exited with {run.returncode} before its load was seen; last error: {last_error}")


def main(output: Path, options: list[str]) -> None:
    command = ["./leglock", "run", "scenarios/full-size.yaml", "--output", str(output), "--set", "faults=[]"]
    command += ["--set", f"warmUpSeconds={WARM_UP_SECONDS}", "--duration", str(SAMPLE_SECONDS + 5), *options]
    cluster = output / "cluster"
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as run:
        wait_for_load(run, cluster)
        time.sleep(WARM_UP_SECONDS)
        start_metrics, start_ticks = read_metrics(cluster), read_thread_ticks(cluster)
        time.sleep(SAMPLE_SECONDS)
        metrics, ticks = read_metrics(cluster) - start_metrics, read_thread_ticks(cluster) - start_ticks
    report = json.loads((output / "report.json").read_text())
    print("passed", report["passed"], "committed", report["commitRatio"], report["commitLatencyMs"])
    print("stream delay", report.get("streamDelayMs"))
    outcome_count = count_outcomes(metrics)
    print("outcomes/s", outcome_count // SAMPLE_SECONDS, "writes for each outcome:", end="")
    print(*(f" {role} {metrics[role + ' link_writes_total'] / outcome_count:.3f}" for role in "GC"))
    print("cores:", *(f"{kind} {count / 100 / SAMPLE_SECONDS:.2f};" for kind, count in ticks.most_common(9)))


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
