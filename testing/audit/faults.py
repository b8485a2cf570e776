"""The fault sequence of a cluster on this machine. It uses only signals, files, commands and `POST /v1/faults`."""

import json
import random
import shutil
import signal
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from deployment import SIDE_GATEWAY_NAME, Deployment, LocalGateway
from records import CLOSABLE_VENUE, Json, Outage, RecordWriter

# Longer than TTL + 2 s, so that P3 must hold before the process returns.
OUTAGE_DURATION_S = 2.5
STOP_TIMEOUT_S = 5
REPLICA_COUNT = 3
# The default spareTimeoutSeconds, plus the time that the cluster gets to recover from any fault.
TAKEOVER_TIMEOUT_S = 60 + 120
# Covers the messages that had passed the filter when a partition began.
PARTITION_MARGIN_S = 0.2
PARTITION_FILTERS = ("blockInbound", "blockOutbound")


def is_process_stopped(pid: int) -> bool:
    """Returns whether every thread of `pid` is in state T."""
    for thread_directory in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            if "\nState:\tT" not in (thread_directory / "status").read_text():
                return False
    return True


class FaultInjector:
    def __init__(self, deployment: Deployment, gateway: LocalGateway, output_directory: Path, seed: int) -> None:
        self._deployment = deployment
        self._gateway = gateway
        self._output_directory = output_directory
        self._random = random.Random(seed)
        self._nodes = [node.name for node in deployment.coordinators][:REPLICA_COUNT]
        self._outage_writer = RecordWriter(output_directory / "outages-injected.jsonl")
        self.discarded_directories: list[Path] = []

    def replace_leader_by_spare(self) -> None:
        """The later faults apply to the new members. The former leader runs again, as the spare."""
        leader, spare = self._find_leader(), self._deployment.coordinators[REPLICA_COUNT].name
        print(f"{time.time():.3f} kill {leader} until {spare} has replaced it", file=sys.stderr)
        self._deployment.kill_processes([leader])
        time.sleep(OUTAGE_DURATION_S)
        self._nodes = sorted({*self._nodes, spare} - {leader})
        deadline_s = time.monotonic() + TAKEOVER_TIMEOUT_S
        while any(shard["state"] != "HEALTHY" for shard in self._deployment.fetch_status()["shards"]):
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"{spare} did not replace {leader} within {TAKEOVER_TIMEOUT_S} s")
            time.sleep(2)
        self._start_processes([leader])
        self._deployment.wait_until_ready()

    def inject_faults(self, part: slice) -> None:
        """Injects `part` of the shuffled faults, and waits for a healthy cluster after each."""
        nodes, venues = self._nodes, self._deployment.venue_names
        gateways = [gateway.name for gateway in self._deployment.gateways]
        open_venues = [name for name in venues if name != CLOSABLE_VENUE]
        hot_venue, cold_venue = venues[0], self._random.choice(open_venues[1:])
        quorum_losses = [
            ("kill two coordinators", lambda: self._crash_processes(self._random.sample(nodes, 2))),
            ("kill all coordinators", lambda: self._crash_processes(nodes)),
            ("isolate each coordinator", lambda: self._isolate_processes(nodes)),
            ("drop each coordinator's output", lambda: self._isolate_processes(nodes, ("blockOutbound",))),
            ("pause two coordinators", lambda: self._pause_processes(self._random.sample(nodes, 2), 4)),
        ]
        other_faults = [
            ("kill a leader", lambda: self._crash_processes([self._find_leader()])),
            ("kill the hot venue", lambda: self._crash_processes([hot_venue])),
            ("kill a leader and a venue", lambda: self._crash_processes([self._find_leader(), cold_venue])),
            ("kill every process", lambda: self._crash_processes([*nodes, *venues, *gateways, SIDE_GATEWAY_NAME], 0)),
            ("kill the side gateway", lambda: self._crash_processes([SIDE_GATEWAY_NAME], 0)),
            ("pause the side gateway", lambda: self._pause_processes([SIDE_GATEWAY_NAME])),
            ("kill a leader and a gateway", lambda: self._crash_processes([self._find_leader(), gateways[0]])),
            ("pause both gateways", lambda: self._pause_processes(gateways)),
            ("isolate a leader", lambda: self._isolate_processes([self._find_leader()])),
            ("isolate the hot venue", lambda: self._isolate_processes([hot_venue])),
            ("drop a leader's input", lambda: self._isolate_processes([self._find_leader()], ("blockInbound",))),
            ("drop a leader's output", lambda: self._isolate_processes([self._find_leader()], ("blockOutbound",))),
            ("drop the hot venue's input", lambda: self._isolate_processes([hot_venue], ("blockInbound",))),
            ("drop the hot venue's output", lambda: self._isolate_processes([hot_venue], ("blockOutbound",))),
            ("isolate a leader and a venue", lambda: self._isolate_processes([self._find_leader(), cold_venue])),
            ("step the venue clocks", self._step_clocks),
            ("pause a leader", lambda: self._pause_processes([self._find_leader()])),
            ("pause the hot venue", lambda: self._pause_processes([hot_venue])),
            ("pause random processes for 20 to 300 ms", lambda: self._inject_short_pauses(nodes + venues)),
            ("old disk at a leader", lambda: self._roll_back_disk(self._find_leader(), [])),
            ("empty disk at a leader", lambda: self._erase_disk(self._find_leader())),
            ("old disk at a replica, with one dead and one lagging", self._roll_back_only_current_replica),
            ("old disk at the hot venue, and kill all coordinators", lambda: self._roll_back_disk(hot_venue, nodes)),
            ("empty disk at a venue", lambda: self._erase_disk(self._random.choice(open_venues))),
        ]
        self._random.shuffle(quorum_losses)
        self._random.shuffle(other_faults)
        # Each of up to five parts gets a quorum loss, which P5 and the ballots need.
        faults = (quorum_losses + other_faults)[part]
        # Each part gets this one too, which the streams need.
        faults.append(("kill both gateways", lambda: self._crash_processes(gateways)))
        self._random.shuffle(faults)
        for description, inject_fault in faults:
            time.sleep(1.5)
            print(f"{time.time():.3f} {description}", file=sys.stderr)
            inject_fault()
            self._deployment.wait_until_ready()
        self._outage_writer.close()
        time.sleep(5)

    def _send_request(self, name: str, path: str, document: Json | None = None) -> bytes:
        """Sends a POST with `document`, or a GET without one. An error status raises HTTPError."""
        process = next(process for process in self._deployment.processes if process.name == name)
        token_file = f"credentials/{name}/venue.token" if name in self._deployment.venue_names else "admin.token"
        headers = {"Authorization": f"Bearer {(self._deployment.directory / token_file).read_text().strip()}"}
        body = None if document is None else json.dumps(document).encode()
        request = Request(f"https://{process.host}:{process.http_port}{path}", body, headers)
        opener = build_opener(ProxyHandler({}), HTTPSHandler(context=self._deployment.metrics_tls))
        with opener.open(request, timeout=10) as response:
            return response.read()

    def _find_leader(self) -> str:
        """Returns the node that leads the most shards."""
        shards = json.loads(self._send_request(self._nodes[0], "/v1/node"))["shards"]
        counts = Counter(f"C{shard['leaderNode']}" for shard in shards)
        if not counts.keys() & self._nodes:
            raise RuntimeError(f"node {self._nodes[0]} reports no leader: {counts}")
        return max(self._random.sample(self._nodes, len(self._nodes)), key=lambda name: counts[name])

    def _wait_until_stopped(self, names: list[str]) -> None:
        """SIGSTOP is asynchronous: on a busy machine, threads keep running for milliseconds after `kill` returns."""
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        for name in names:
            while not is_process_stopped(self._deployment.read_pid(name)):
                if time.monotonic() > deadline_s:
                    raise TimeoutError(f"process {name} did not stop within {STOP_TIMEOUT_S} s of SIGSTOP")
                time.sleep(0.001)

    def _start_processes(self, names: list[str]) -> None:
        if server_names := [name for name in names if name != SIDE_GATEWAY_NAME]:
            self._deployment.run_command("cluster", "up", "--only", ",".join(server_names))
        if SIDE_GATEWAY_NAME in names:
            self._gateway.start_process()

    def _crash_processes(self, names: list[str], duration_s: float = OUTAGE_DURATION_S) -> None:
        self._deployment.kill_processes(names)
        time.sleep(duration_s)
        self._start_processes(names)

    def _pause_processes(self, names: list[str], duration_s: float = OUTAGE_DURATION_S) -> None:
        self._deployment.send_signal(names, signal.SIGSTOP)
        start_s = time.time()
        self._wait_until_stopped(names)
        certain_start_s = time.time()
        time.sleep(duration_s)
        end_s = time.time()
        for name in names:
            self._outage_writer.write(Outage(name, start_s, certain_start_s, end_s, end_s, False))
        self._deployment.send_signal(names, signal.SIGCONT)

    def _inject_short_pauses(self, names: list[str]) -> None:
        for _ in range(20):
            self._pause_processes(self._random.sample(names, 2), self._random.uniform(0.02, 0.3))
            time.sleep(self._random.uniform(0, 0.4))

    def _isolate_processes(self, names: list[str], filters: tuple[str, ...] = PARTITION_FILTERS) -> None:
        """Applies `filters` between each of `names` and every other server. Clients still reach all."""

        def block_peers(peers: list[str]) -> None:
            for name in names:
                others = [peer for peer in peers if peer != name]
                self._send_request(name, "/v1/faults", dict.fromkeys(filters, others))

        start_s = time.time()
        block_peers(self._nodes + self._deployment.venue_names)
        certain_start_s = time.time() + PARTITION_MARGIN_S
        time.sleep(OUTAGE_DURATION_S)
        certain_end_s = time.time()
        block_peers([])
        for name in names:
            self._outage_writer.write(Outage(name, start_s, certain_start_s, certain_end_s, time.time(), False))

    def _step_clocks(self) -> None:
        for venue in self._deployment.venue_names * 5:
            self._send_request(venue, "/v1/faults", {"clockStepMs": self._random.randint(-5000, 5000)})
            time.sleep(0.1)

    def _copy_disk(self, name: str) -> Path:
        self._deployment.send_signal([name], signal.SIGSTOP)
        self._wait_until_stopped([name])
        backup_directory = self._output_directory / "backup"
        shutil.copytree(self._deployment.directory / "data" / name, backup_directory)
        self._deployment.send_signal([name], signal.SIGCONT)
        return backup_directory

    def _replace_disk(self, name: str, backup_directory: Path | None) -> None:
        """Keeps a venue's discarded disk as a cluster directory, which `ledger export` can read."""
        data_directory = self._deployment.directory / "data" / name
        if name in self._nodes:
            shutil.rmtree(data_directory)
        else:
            discarded_directory = self._output_directory / f"discarded-{len(self.discarded_directories)}"
            (discarded_directory / "data").mkdir(parents=True)
            shutil.copy(self._deployment.directory / "cluster.yaml", discarded_directory)
            data_directory.rename(discarded_directory / "data" / name)
            self.discarded_directories.append(discarded_directory)
        if backup_directory:
            backup_directory.rename(data_directory)

    def _erase_disk(self, name: str) -> None:
        self._deployment.kill_processes([name])
        self._replace_disk(name, None)
        self._start_processes([name])

    def _roll_back_disk(self, name: str, other_killed_names: list[str]) -> None:
        backup_directory = self._copy_disk(name)
        time.sleep(2)
        self._deployment.kill_processes([name, *other_killed_names])
        self._replace_disk(name, backup_directory)
        self._start_processes([name, *other_killed_names])

    def _roll_back_only_current_replica(self) -> None:
        """Leaves a running majority that lacks the latest outcomes. The shards must wait."""
        leader = self._find_leader()
        lagging_node, restored_node = (node for node in self._nodes if node != leader)
        backup_directory = self._copy_disk(restored_node)
        self._deployment.send_signal([lagging_node], signal.SIGSTOP)
        time.sleep(2)
        # Killing the paused node discards the appends in its socket buffers.
        self._deployment.kill_processes(self._nodes)
        self._replace_disk(restored_node, backup_directory)
        self._start_processes([lagging_node, restored_node])
        time.sleep(1)
        self._start_processes([leader])
