#!/usr/bin/env python3
"""Times `backup`, `reconcile`, `ledger export` and `recover` on a preloaded cluster, while it trades.

    VENUE_COUNT=6 experiments/large-archive/preload D 10000000 --tls
    experiments/large-archive/measure_backup.py D --rate 5000

The first run writes the venues' ledgers. The step `recover` deletes the nodes' data and restores it.
"""
import argparse
import contextlib
import os
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
WARM_UP_SECONDS = 20


class Cluster:
    def __init__(self, launcher: str, directory: Path) -> None:
        self.launcher = launcher
        self.directory = directory

    def build_command(self, *arguments: object) -> list[str]:
        return [self.launcher, *map(str, arguments), "--dir", str(self.directory)]

    def run_command(self, *arguments: object) -> None:
        subprocess.run(self.build_command(*arguments), stdout=subprocess.DEVNULL, check=True)

    def time_command(self, *arguments: object) -> None:
        start_s, start_times = time.monotonic(), os.times()
        result = subprocess.run(self.build_command(*arguments), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        cpu_seconds = sum(os.times()[2:4]) - sum(start_times[2:4])
        name = " ".join(str(argument) for argument in arguments if not isinstance(argument, Path))
        print(f"{name}: {time.monotonic() - start_s:.1f} s, {cpu_seconds:.1f} CPU s, exit code {result.returncode}",
              *result.stderr.splitlines()[-1:], flush=True)

    def write_ledgers(self) -> None:
        # A venue's first start writes its identity file. Without a node, it records nothing.
        venues = re.findall(r"name: (V\d+)", (self.directory / "cluster.yaml").read_text())
        self.run_command("cluster", "up", "--only", ",".join(venues))
        self.run_command("cluster", "down")
        for venue in venues:
            shutil.rmtree(self.directory / "data" / venue / "ledger")
        settings = subprocess.run([self.launcher, "--help"], capture_output=True, text=True,
                                  env=os.environ | {"LEGLOCK_OPTIONS": "-XshowSettings:properties"}).stderr
        home = re.findall(r"leglock.home = (.*)", settings)[0]
        subprocess.run(["java", "-XX:+UseSerialGC", "-Xmx2g", "-cp", f"{home}/lib/*",
                        Path(__file__).with_name("WriteLedgers.java"), self.directory], check=True)

    def list_names(self, prefix: str) -> list[str]:
        return sorted(path.name for path in self.directory.glob(f"data/{prefix}[0-9]*"))


def measure_disk(file: Path) -> None:
    """Prints the limit of a backup: one sequential write and its sync."""
    block = os.urandom(1 << 20)
    start_s = time.monotonic()
    with file.open("wb") as out:
        for _ in range(1024):
            out.write(block)
        os.fsync(out.fileno())
    print(f"disk: {1024 * len(block) / 1e6 / (time.monotonic() - start_s):.0f} MB/s", flush=True)
    file.unlink()


def measure_recovery(cluster: Cluster, backup: Path) -> None:
    nodes = cluster.list_names("C")
    cluster.run_command("cluster", "down")
    for node in nodes:
        shutil.rmtree(cluster.directory / "data" / node)
    # Without a venue the cluster does not become ready.
    subprocess.run(cluster.build_command("cluster", "up", "--only", ",".join(nodes)), stdout=subprocess.DEVNULL)
    cluster.time_command("recover", "--backup", backup)
    cluster.run_command("cluster", "up")
    cluster.time_command("reconcile")
    cluster.run_command("kill-switch", "off")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--launcher", default=str(ROOT / "leglock"))
    parser.add_argument("--rate", type=int, default=0, help="groups/s to trade meanwhile")
    parser.add_argument("--duration", type=int, default=60, help="seconds of trading, which must outlast the steps")
    parser.add_argument("--steps", nargs="*", default=["backup", "increment", "verify", "reconcile", "export"],
                        choices=["disk", "backup", "increment", "verify", "reconcile", "export", "recover"])
    options = parser.parse_args()
    cluster = Cluster(options.launcher, options.directory.resolve())
    if not cluster.list_names("V"):
        cluster.write_ledgers()
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=cluster.directory.parent)))
        backup = scratch / "backup"
        stack.callback(cluster.run_command, "cluster", "down")
        cluster.run_command("cluster", "up")
        load = None
        if options.rate:
            load = stack.enter_context(subprocess.Popen(cluster.build_command(
                "load", ROOT / "scenarios/peak.yaml", "--history", scratch / "history", "--rate", options.rate,
                "--duration", options.duration, "--set", f"warmUpSeconds={WARM_UP_SECONDS}",
                "--set", f"cluster.venueCount={len(cluster.list_names('V'))}")))
            time.sleep(WARM_UP_SECONDS + 10)
        for step in options.steps:
            if step == "disk":
                measure_disk(scratch / "disk")
            elif step in ("backup", "increment"):
                if step == "backup":
                    shutil.rmtree(backup, ignore_errors=True)
                cluster.time_command("backup", backup)
            elif step == "verify":
                cluster.time_command("backup", "--verify", backup)
            elif step == "reconcile":
                cluster.time_command("reconcile")
            elif step == "export":
                cluster.time_command("ledger", "export")
            else:
                measure_recovery(cluster, backup)
        if load and load.poll() is not None:
            print("warning: the load ended before the steps; raise --duration")


if __name__ == "__main__":
    main()
