"""Times the start of one venue on an empty disk, under load, in a cluster from `preload ... --tls`.

It prints the load's rates, when the venue takes locks and when its ledger is complete. It exits with the code of `reconcile`,
since `check` has no history of the preloaded groups; backfill.yaml is audited. See journal/backfill.md.
"""

from __future__ import annotations

import argparse
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

WARM_UP_S = 15
FAULT_AFTER_S = 20


class Cluster:
    def __init__(self, launcher: str, directory: Path) -> None:
        self.launcher = launcher
        self.directory = directory
        config = (directory / "cluster.yaml").read_text()
        self.port_by_venue = dict(re.findall(r"- name: (V\d+)\n(?:  .*\n)*?  httpPort: (\d+)", config))
        self.tls_context = ssl.create_default_context(cafile=directory / "venue-ca.pem")

    def start_command(self, *arguments: str, output: int | None = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
        return subprocess.Popen([self.launcher, *arguments, "--dir", str(self.directory)], stdin=subprocess.DEVNULL, stdout=output)

    def request_text(self, venue: str, path: str) -> str | None:
        token = (self.directory / f"credentials/{venue}/venue.token").read_text().strip()
        request = urllib.request.Request(
            f"https://127.0.0.1:{self.port_by_venue[venue]}{path}", headers={"Authorization": "Bearer " + token})
        try:
            with urllib.request.urlopen(request, timeout=5, context=self.tls_context) as response:
                return str(response.read().decode())
        except OSError:
            return None

    def is_ready(self, venue: str) -> bool:
        return self.request_text(venue, "/ready") is not None

    def count_remaining_groups(self, venue: str) -> int | None:
        metrics = self.request_text(venue, "/metrics") if self.is_ready(venue) else None
        if metrics is None:
            return None
        return int(sum(map(float, re.findall(r"^leglock_backfill_remaining_groups\S* (\S+)", metrics, re.MULTILINE))))

    def kill_process(self, name: str) -> None:
        pid = int((self.directory / "run" / f"{name}.pid").read_text().split()[0])
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{pid}/fd/0").exists())

    def erase_disk(self, venue: str) -> None:
        shutil.rmtree(self.directory / "data" / venue)

    def start_venue(self, venue: str) -> float:
        """Returns the time at which the venue took locks."""
        command = self.start_command("cluster", "up", "--only", venue)
        start_time = time.time()
        wait_until(lambda: self.request_text(venue, "/metrics") is not None)
        listen_time = time.time()
        ready_time = wait_until(lambda: self.is_ready(venue))
        print(f"{venue} listens after {listen_time - start_time:.1f} s, and takes locks {ready_time - listen_time:.1f} s later", flush=True)
        command.wait()
        return ready_time


def wait_until(condition: Callable[[], bool]) -> float:
    deadline = time.time() + 1800
    while not condition():
        if time.time() > deadline:
            sys.exit("a condition was not met within 1800 s")
        time.sleep(0.1)
    return time.time()


def interrupt_backfill(cluster: Cluster, venue: str) -> None:
    """A lost node, a crash, and a second lost disk, each while the ledger has a gap."""
    cluster.kill_process("C0")
    cluster.kill_process(venue)
    print("ledger export exits with", cluster.start_command("ledger", "export").wait(), flush=True)
    cluster.start_venue(venue)
    cluster.start_command("cluster", "status", output=None).wait()
    cluster.kill_process(venue)
    cluster.erase_disk(venue)
    cluster.start_venue(venue)
    cluster.start_command("cluster", "up", "--only", "C0").wait()


def run_test(options: argparse.Namespace, cluster: Cluster, history: str) -> None:
    if cluster.start_command("cluster", "up").wait() != 0:
        sys.exit("cluster up failed")
    if not options.no_wait:
        wait_until(lambda: all(cluster.count_remaining_groups(venue) == 0 for venue in cluster.port_by_venue))
    start_time = int(time.time()) + 15
    load = cluster.start_command(
        "load", str(Path(__file__).resolve().parents[2] / "scenarios/peak.yaml"), "--history", history,
        "--start-at", str(start_time), "--rate", str(options.rate), "--duration", str(options.duration),
        "--set", f"warmUpSeconds={WARM_UP_S}", "--set", f"cluster.venueCount={len(cluster.port_by_venue)}")
    time.sleep(start_time + FAULT_AFTER_S - time.time())
    cluster.kill_process(options.venue)
    if not options.keep_disk:
        cluster.erase_disk(options.venue)
    ready_time = cluster.start_venue(options.venue)
    if options.interrupt:
        interrupt_backfill(cluster, options.venue)
    end_time = wait_until(lambda: cluster.count_remaining_groups(options.venue) == 0 or (options.no_wait and load.poll() is not None))
    print(f"{cluster.count_remaining_groups(options.venue)} groups remain {end_time - ready_time:.1f} s after that", flush=True)
    print("the load exits with", load.wait(), flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", help="the path of ./leglock")
    parser.add_argument("directory", type=Path, help="the CLUSTER_DIRECTORY of preload")
    parser.add_argument("--venue", default="V00")
    parser.add_argument("--rate", type=int, default=10_000)
    parser.add_argument("--duration", type=int, default=45, help="seconds of load after the warm-up")
    parser.add_argument("--interrupt", action="store_true", help=interrupt_backfill.__doc__)
    parser.add_argument("--no-wait", action="store_true", help="stop when the load ends, even during a backfill, and skip reconcile")
    parser.add_argument("--keep-disk", action="store_true", help="restart on the intact disk, for comparison")
    options = parser.parse_args()
    cluster = Cluster(options.launcher, options.directory.resolve())
    with tempfile.TemporaryDirectory() as history:
        try:
            run_test(options, cluster, history)
            return 0 if options.no_wait else cluster.start_command("reconcile", output=None).wait()
        finally:
            cluster.start_command("cluster", "down").wait()


if __name__ == "__main__":
    sys.exit(main())
