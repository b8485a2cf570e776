"""Finds a cluster's processes and credentials through the command line."""

import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from records import CLOSABLE_VENUE, Json

COMMAND_TIMEOUT_S = 120
# The gateway that runs beside C0 with its credentials. The config does not list it.
SIDE_GATEWAY_NAME = "X0"
SCENARIO_FILE = Path(__file__).with_name("scenario.yaml")


@dataclass(frozen=True)
class Process:
    """`port` is the first binary protocol port, or the HTTP port of the side gateway, which has none."""

    name: str
    host: str
    port: int
    http_port: int
    fix_port: int | None


def build_home() -> Path:
    """Builds this source tree with its launcher, and returns the directory of that distribution."""
    launcher = Path(__file__).resolve().parents[2] / "leglock"
    environment = os.environ | {"LEGLOCK_OPTIONS": "-XshowSettings:properties"}
    result = subprocess.run([launcher, "--help"], env=environment, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{launcher} exited with code {result.returncode}: {result.stderr}")
    return Path(re.findall(r"leglock\.home = (.+)", result.stderr)[0])


def build_command(home: Path, cluster_directory: Path, *arguments: str) -> list[str]:
    return [str(home / "bin/leglock"), *arguments, "--dir", str(cluster_directory)]


def run_command(home: Path, cluster_directory: Path, *arguments: str, exit_codes: tuple[int, ...] = (0,)) -> str:
    command = build_command(home, cluster_directory, *arguments)
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
    if result.returncode not in exit_codes:
        raise RuntimeError(f"{command} exited with code {result.returncode}: {result.stdout[-2000:]}{result.stderr}")
    return result.stdout


def parse_process(document: Json) -> Process:
    host, _, port = document["endpoint"].rpartition(":")
    return Process(document["name"], host, int(port), urlsplit(document["httpUrl"]).port, document.get("fixPort"))


def parse_gateway(address: str) -> Process:
    host, http_port, fix_port = address.rsplit(":", 2)
    return Process(SIDE_GATEWAY_NAME, host, int(http_port), int(http_port), int(fix_port))


class Deployment:
    """A healthy cluster, its side `gateway`, and the distribution in `home` that controls them."""

    def __init__(self, home: Path, directory: Path, gateway: Process) -> None:
        self.home = home
        self.directory = directory
        self.gateway = gateway
        self.ca_file = directory / "ca.pem"
        self.admin_token = (directory / "admin.token").read_text().strip()
        documents = self.wait_until_ready()["processes"]
        self.processes = [parse_process(document) for document in documents] + [gateway]
        self.coordinators = [process for process in self.processes if process.name.startswith("C")]
        self.gateways = [process for process in self.processes if process.name.startswith("G")]
        self.api_processes = [*self.gateways, *self.coordinators, gateway]
        self.venue_names = [process.name for process in self.processes if process.name.startswith("V")]
        if any(node.fix_port is None for node in self.coordinators):
            raise ValueError(f"the cluster in {directory} was created without --fix")
        has_tls = documents[0]["httpUrl"].startswith("https")
        self.tls = ssl.create_default_context(cafile=self.ca_file) if has_tls else None
        self.metrics_tls = ssl.create_default_context(cafile=self.ca_file) if has_tls else None
        if self.metrics_tls:
            self.metrics_tls.load_verify_locations(directory / "venue-ca.pem")

    def run_command(self, *arguments: str) -> str:
        return run_command(self.home, self.directory, *arguments)

    def create_token(self, name: str, accounts: str, *options: str) -> str:
        return self.run_command("token", "create", name, "--accounts", accounts, *options).strip()

    def fetch_status(self, *options: str) -> Json:
        """Exit code 1 is an alert, such as the low commit ratio after a fault."""
        arguments = ("cluster", "status", "--json", *options)
        status: Json = json.loads(run_command(self.home, self.directory, *arguments, exit_codes=(0, 1)))
        return status

    def wait_until_ready(self) -> Json:
        """Returns the cluster status."""
        status = self.fetch_status("--wait")
        entries = status["processes"] + status["shards"]
        entries = [entry for entry in entries if (entry.get("name"), entry["state"]) != (CLOSABLE_VENUE, "CLOSED")]
        if unready := [entry for entry in entries if entry["state"] not in ("READY", "HEALTHY")]:
            raise TimeoutError(f"not READY or HEALTHY after `cluster status --wait`: {unready}")
        return status

    def read_pid(self, name: str) -> int:
        return int((self.directory / f"run/{name}.pid").read_text().split()[0])

    def send_signal(self, names: list[str], signal_number: int) -> None:
        for name in names:
            os.kill(self.read_pid(name), signal_number)

    def kill_processes(self, names: list[str]) -> None:
        self.send_signal(names, signal.SIGKILL)
        time.sleep(0.3)


class LocalGateway:
    """Runs `leglock gateway` on two free loopback ports."""

    def __init__(self, home: Path, directory: Path) -> None:
        host = "127.0.0.1"
        # A bound socket that does not listen keeps its port from outgoing connections while the gateway is down.
        self._port_reservations = [socket.socket(), socket.socket()]
        for reservation in self._port_reservations:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind((host, 0))
        http_port, fix_port = (reservation.getsockname()[1] for reservation in self._port_reservations)
        self.process = Process(SIDE_GATEWAY_NAME, host, http_port, http_port, fix_port)
        self._directory = directory
        self._command = [str(home / "bin/leglock"), "gateway", f"--http-port={http_port}", f"--fix-port={fix_port}"]
        self._child: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        """Returns once the HTTP port listens. The log and the PID file are beside those of `cluster up`."""
        self._kill_process()
        log_path = self._directory / f"logs/{SIDE_GATEWAY_NAME}.log"
        with log_path.open("a") as log:
            self._child = subprocess.Popen([*self._command, f"--dir={self._directory}"], stdout=log, stderr=log)
        (self._directory / f"run/{SIDE_GATEWAY_NAME}.pid").write_text(str(self._child.pid))
        deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
        while self._child.poll() is None and time.monotonic() < deadline_s:
            with socket.socket() as probe:
                if probe.connect_ex((self.process.host, self.process.http_port)) == 0:
                    return
            time.sleep(0.05)
        raise RuntimeError(f"the gateway does not listen on port {self.process.http_port}: see {log_path}")

    def close(self) -> None:
        self._kill_process()
        for reservation in self._port_reservations:
            reservation.close()

    def _kill_process(self) -> None:
        if self._child:
            self._child.kill()
            self._child.wait()


@contextmanager
def start_local_cluster(home: Path, directory: Path, *options: str) -> Iterator[tuple[Deployment, LocalGateway]]:
    if "--markets" not in options:
        options += ("--scenario", str(SCENARIO_FILE))
    try:
        run_command(home, directory, "cluster", "up", "--tls", "--fix", "--gateways", "2", *options)
        with closing(LocalGateway(home, directory)) as gateway:
            gateway.start_process()
            yield Deployment(home, directory, gateway.process), gateway
    finally:
        run_command(home, directory, "cluster", "down")
