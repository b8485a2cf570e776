"""Runs the power-loss test on one machine, and audits it with the checker's default limits.

Under load, it kills every replica of one shard and some venues. After 6.5 s it restarts each of them on one core.
The other processes and the load use the remaining cores. It exits with the code of `leglock check`.
See journal/bugs/slow-restart-late-locks.md.
"""

from __future__ import annotations

import argparse
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

WARM_UP_S = 20
FAULT_AFTER_S = 40.5
OUTAGE_S = 6.5


class Cluster:
    def __init__(self, launcher: str, root: Path, shared_cores: list[int]) -> None:
        self.launcher = launcher
        self.directory = root / "cluster"
        self.shared_cores = shared_cores

    def start_command(self, *arguments: str, cores: list[int] | None = None, **options) -> subprocess.Popen[str]:
        # Every process gets the compiler of a one-core host.
        environment = {
            "LEGLOCK_COORDINATOR_OPTIONS": "-Xms256m -Xmn128m -XX:TieredStopAtLevel=1",
            "LEGLOCK_VENUE_OPTIONS": "-XX:TieredStopAtLevel=1",
        }
        core_list = ",".join(map(str, cores or self.shared_cores))
        return subprocess.Popen(
            ["taskset", "-c", core_list, self.launcher, *arguments, "--dir", str(self.directory)],
            env=os.environ | environment, stdin=subprocess.DEVNULL, text=True, **options)

    def run_command(self, *arguments: str) -> None:
        if self.start_command(*arguments, stdout=subprocess.DEVNULL).wait() != 0:
            raise RuntimeError(f"leglock {' '.join(arguments)} failed")

    def read_port(self, name: str, field: str) -> int:
        text = (self.directory / "cluster.yaml").read_text()
        return int(re.search(rf"- name: {name}\n(?:  .*\n)*?  {field}: (\d+)", text).group(1))

    def request_text(self, name: str, path: str) -> str | None:
        token_file = "admin.token" if name.startswith("C") else f"credentials/{name}/venue.token"
        headers = {"Authorization": "Bearer " + (self.directory / token_file).read_text().strip()}
        context = ssl.create_default_context(cafile=self.directory / ("ca.pem" if name.startswith("C") else "venue-ca.pem"))
        connection = http.client.HTTPSConnection("127.0.0.1", self.read_port(name, "httpPort"), timeout=5, context=context)
        try:
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def kill_process(self, name: str) -> None:
        try:
            pid = int((self.directory / "run" / f"{name}.pid").read_text().split()[0])
            if str(self.directory).encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, signal.SIGKILL)
        except (OSError, IndexError):
            pass

    def restart_process(self, name: str, core: int) -> tuple[float, float]:
        """Returns the Unix times at which `name` listened and was ready."""
        command = self.start_command("cluster", "up", "--only", name, cores=[core], stdout=subprocess.DEVNULL)
        deadline = time.time() + 120
        while time.time() < deadline:
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", self.read_port(name, "port"))) == 0:
                    break
            time.sleep(0.05)
        listen_time = time.time()
        while time.time() < deadline and self.request_text(name, "/ready") is None:
            time.sleep(0.25)
        ready_time = time.time()
        command.wait()
        return listen_time, ready_time


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", help="the path of ./leglock")
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--venues", type=int, default=66)
    parser.add_argument("--shards", type=int, default=30)
    parser.add_argument("--rate", type=int, default=3000)
    parser.add_argument("--killed-venues", type=int, default=8)
    parser.add_argument("--killed-nodes", type=int, default=3, choices=[0, 3], help="3 kills the replicas of one shard")
    return parser.parse_args()


def run_test(options: argparse.Namespace, cluster: Cluster, root: Path, restart_cores: list[int]) -> int:
    scenario = root / "scenario.yaml"
    scenario.write_text(json.dumps({
        "extends": str(Path(options.launcher).resolve().parent / "scenarios/peak.yaml"),
        "durationSeconds": 60, "warmUpSeconds": WARM_UP_S,
        "cluster": {"venueCount": options.venues, "nodeCount": options.nodes, "laneCount": 1, "shardCount": options.shards},
        "venues": {"throttle": {"hotSessionCount": options.shards, "coldSessionCount": options.shards}},
        "workload": {"rate": options.rate, "hotLegShare": 1 / options.venues}}))
    cluster.run_command("cluster", "up", "--scenario", str(scenario), "--tls")
    last_shard = re.findall(r" nodes:\s*\[?((?:[\s,-]*C?\d+)+)", (cluster.directory / "cluster.yaml").read_text())[-1]
    venues = [f"V{index:02d}" for index in range(options.venues - options.killed_venues, options.venues)]
    names = venues + [f"C{index}" for index in re.findall(r"\d+", last_shard)][:options.killed_nodes]

    start_time = int(time.time()) + 10
    load = cluster.start_command("load", str(scenario), "--history", str(root / "history"), "--start-at", str(start_time))
    time.sleep(start_time + FAULT_AFTER_S - time.time())
    fault_time = time.time()
    for name in names:
        cluster.kill_process(name)
    active_time = time.time()
    time.sleep(OUTAGE_S)
    heal_time = time.time()
    with ThreadPoolExecutor(len(names)) as executor:
        times = dict(zip(names, executor.map(cluster.restart_process, names, restart_cores)))
    load.wait()
    time.sleep(5)

    faults = [{"kind": "KILL", "targets": [name], "peers": [], "oneWay": False, "detail": "",
               "startMicros": int(fault_time * 1e6), "activeMicros": int(active_time * 1e6),
               "healMicros": int(heal_time * 1e6), "endMicros": int(times[name][1] * 1e6)} for name in names]
    (root / "faults.json").write_text(json.dumps({"format": "leglock-faults", "version": 1, "content": faults}))
    print_times(cluster, times, heal_time)
    return cluster.start_command("check", "--history", str(root / "history"), "--faults", str(root / "faults.json")).wait()


def print_times(cluster: Cluster, times: dict[str, tuple[float, float]], heal_time: float) -> None:
    """Prints the seconds from the restart until each process listened, ended its last restored lock and was ready."""
    restored_locks = set()
    end_times: dict[str, list[float]] = {name: [] for name in times}
    for line in cluster.start_command("ledger", "export", stdout=subprocess.PIPE).stdout:
        event = json.loads(line)
        key, event_time = (event["venue"], event["groupId"]), event["hostMicros"] / 1e6
        if event["event"] == "RESERVED" and event_time < heal_time and event["venue"] in times:
            restored_locks.add(key)
        elif event["event"] != "IN_DOUBT" and event_time > heal_time and key in restored_locks:
            end_times[event["venue"]].append(round(event_time - heal_time, 1))
    for name, (listen_time, ready_time) in times.items():
        print(f"{name}: listens {listen_time - heal_time:.1f}, ready {ready_time - heal_time:.1f}, "
              f"restored locks end {sorted(end_times[name])}", flush=True)


def main() -> int:
    options = parse_options()
    cores = sorted(os.sched_getaffinity(0))
    restart_count = options.killed_venues + options.killed_nodes
    if len(cores) <= restart_count:
        sys.exit(f"{len(cores)} cores are too few for {restart_count} restarts: lower --killed-venues")
    root = Path(tempfile.mkdtemp(prefix="power-loss-"))
    cluster = Cluster(options.launcher, root, cores[restart_count:])
    try:
        return run_test(options, cluster, root, cores[:restart_count])
    finally:
        for pid_file in cluster.directory.glob("run/*.pid"):
            cluster.kill_process(pid_file.stem)
        time.sleep(1)
        shutil.rmtree(root, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
