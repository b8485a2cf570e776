#!/usr/bin/env python3
"""Times one account's history through each interface, and the bulk reads, while the cluster trades.

The venues V00 to V03 trade, and the stored legs are at V04 and V05, which stay down:

    VENUE_COUNT=6 FIRST_VENUE=4 TRADE_DATES=2027-01-08 experiments/large-archive/preload D 10000000 --fix --tls --shards 6
    experiments/large-archive/measure_reads.py D --rate 5000
"""
import argparse
import contextlib
import http.client
import json
import os
import re
import socket
import ssl
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
ACCOUNT = "A2999"
TRADE_DATE = "2027-01-08"
RARE_OUTCOMES_PER_SHARD = 17
VENUES = ["V00", "V01", "V02", "V03"]
WARM_UP_SECONDS = 20
TIMEOUT_EXIT_CODE = 124


class Cluster:
    def __init__(self, launcher: str, directory: Path) -> None:
        self.launcher = launcher
        self.directory = directory
        self.config = (directory / "cluster.yaml").read_text()
        self.tls = ssl.create_default_context(cafile=directory / "ca.pem")
        self.tls.check_hostname = False

    def build_command(self, *arguments: object) -> list[str]:
        return [self.launcher, *map(str, arguments), "--dir", str(self.directory)]

    def run_command(self, *arguments: object) -> str:
        return subprocess.check_output(self.build_command(*arguments), text=True)

    def get_first_port(self, field: str) -> int:
        return int(re.findall(rf"{field}: (\d+)", self.config)[0])

    def evict_archives(self) -> None:
        """Drops the unmapped pages of the archives' files from the page cache."""
        for path in self.directory.glob("data/C*/archive/**/*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def wait_for_account_index(self) -> None:
        """Returns once no account run has been added or merged for 3 s."""
        start_s = time.monotonic()
        runs: set[Path] | None = None
        while runs != (runs := set(self.directory.glob("data/C*/archive/*.accounts/*"))):
            time.sleep(3)
        index_bytes = sum(run.stat().st_size for run in runs)
        print(f"account index: {len(runs)} runs, {index_bytes} bytes, after {time.monotonic() - start_s:.0f} s more")


def read_http_batches(cluster: Cluster, token: str) -> Iterator[tuple[str, list[str]]]:
    """Yields the cursor and the statuses of each batch."""
    port = cluster.get_first_port("httpPort")
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", port, context=cluster.tls)) as connection:
        batch = {"cursor": "", "atEnd": False}
        while not batch["atEnd"]:
            query = f"?cursor={batch['cursor']}" if batch["cursor"] else ""
            connection.request("GET", "/v1/outcomes" + query, headers={"Authorization": "Bearer " + token})
            response = connection.getresponse()
            body = json.load(response)
            assert response.status == 200, body
            batch = body
            yield body["cursor"], [group["status"] for group in body["groups"]]


def read_drop_copy(cluster: Cluster, token: str, expected_count: int) -> int:
    """Logs on, and returns once the fills of expected_count groups have arrived."""
    now = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())
    body = f"35=A|49={uuid.uuid4().hex}|56=LEGLOCK|57=DROPCOPY|34=1|52={now}|98=0|108=300|141=Y|554={token}|"
    message = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
    with cluster.tls.wrap_socket(socket.create_connection(("127.0.0.1", cluster.get_first_port("fixPort")))) as link:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sendall(message + b"10=%03d\x01" % (sum(message) % 256))
        received = b""
        group_ids: set[bytes] = set()
        while len(group_ids) < expected_count:
            if not (chunk := link.recv(1 << 20)):
                raise ConnectionError(f"the drop copy ended with {received[-300:]!r}")
            received = received[-100:] + chunk
            group_ids.update(re.findall(rb"\x0166=([^\x01]+)\x01", received))
        return len(group_ids)


def time_reads(name: str, repeat_count: int, read: Callable[[], int], prepare: Callable[[], None]) -> None:
    durations_ms = []
    counts = set()
    for _ in range(repeat_count):
        prepare()
        start_s = time.monotonic()
        counts.add(read())
        durations_ms.append(round((time.monotonic() - start_s) * 1000))
    rate = max(counts) * 1000 // max(1, sorted(durations_ms)[repeat_count // 2])
    print(f"{name}: {sorted(counts)} outcomes in {durations_ms} ms, median {rate}/s", flush=True)


def measure_history(cluster: Cluster, token_file: Path, repeat_count: int, interfaces: list[str]) -> None:
    token = token_file.read_text().strip()
    start_s = time.monotonic()
    batches = list(read_http_batches(cluster, token))
    print(f"first read, over HTTP: {len(batches)} batches in {(time.monotonic() - start_s) * 1000:.0f} ms", flush=True)
    statuses = [status for _, batch in batches for status in batch]
    shard_count = len({path.name.split(".")[0] for path in cluster.directory.glob("data/C0/archive/*.groups")})
    assert len(statuses) == RARE_OUTCOMES_PER_SHARD * shard_count, len(statuses)
    settings = subprocess.run([cluster.launcher, "--help"], capture_output=True, text=True,
                              env=os.environ | {"LEGLOCK_OPTIONS": "-XshowSettings:properties"}).stderr
    home = re.findall(r"leglock.home = (.*)", settings)[0]
    java_command = ["java", "-XX:+UseSerialGC", "-cp", f"{home}/lib/*", str(Path(__file__).with_name("ReadHistory.java")),
                    str(cluster.directory), str(token_file)]
    with subprocess.Popen(java_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as java:
        def read_with_java(line: str) -> int:
            assert java.stdin and java.stdout
            print(line, file=java.stdin)
            return int(java.stdout.readline())

        assert java.stdout and java.stdout.readline() == "connected\n"
        readers: dict[str, Callable[[], int]] = {
            "java": lambda: read_with_java("pages:"),
            "stream": lambda: read_with_java("stream:" + batches[0][0]),
            "http": lambda: sum(len(batch) for _, batch in read_http_batches(cluster, token)),
            "fix": lambda: read_drop_copy(cluster, token, statuses.count("COMMITTED")),
            "cli": lambda: cluster.run_command("feed", "--token-file", token_file).count("\n"),
        }
        for name in interfaces:
            time_reads(name, repeat_count, readers[name], lambda: None)
        if "java" in interfaces:
            time_reads("java, cold", min(3, repeat_count), readers["java"], cluster.evict_archives)


def count_feed_lines(cluster: Cluster, timeout_s: int) -> int:
    with subprocess.Popen(["timeout", str(timeout_s), *cluster.build_command("feed")], stdout=subprocess.PIPE) as feed:
        line_count = int(subprocess.check_output(["wc", "-l"], stdin=feed.stdout))
    assert feed.returncode in (0, TIMEOUT_EXIT_CODE)
    return line_count


def export_trade_date(cluster: Cluster, output_directory: Path) -> int:
    return int(json.loads(cluster.run_command("trade-date", "export", TRADE_DATE, "--output", output_directory))["outcomeCount"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--launcher", default=str(ROOT / "leglock"))
    parser.add_argument("--rate", type=int, default=0, help="groups/s to trade meanwhile")
    parser.add_argument("--duration", type=int, default=90, help="seconds of trading, which must outlast the reads")
    parser.add_argument("--repeats", type=int, default=7, help="reads of the history through each interface")
    parser.add_argument("--interfaces", nargs="*", default=["java", "stream", "http", "fix", "cli"])
    parser.add_argument("--bulk", nargs="*", default=["feed", "cold-feed", "export"])
    parser.add_argument("--feed-timeout", type=int, default=3600, help="seconds after which a feed is cut short")
    options = parser.parse_args()
    cluster = Cluster(options.launcher, options.directory.resolve())
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=cluster.directory.parent)))
        nodes = [path.name for path in cluster.directory.glob("data/C*")]
        stack.callback(cluster.run_command, "cluster", "down")
        cluster.run_command("cluster", "up", "--only", ",".join(nodes + VENUES))
        cluster.run_command("cluster", "waive", "V04", "V05")
        cluster.wait_for_account_index()
        token_file = scratch / "token"
        token_file.write_text(cluster.run_command("token", "create", uuid.uuid4().hex, "--accounts", ACCOUNT))
        cluster.run_command("trade-date", "close", TRADE_DATE)
        load = None
        if options.rate:
            load = stack.enter_context(subprocess.Popen(cluster.build_command(
                "load", Path(options.launcher).with_name("scenarios") / "peak.yaml", "--history", scratch / "history", "--rate", options.rate,
                "--duration", options.duration, "--set", f"warmUpSeconds={WARM_UP_SECONDS}",
                "--set", f"cluster.venueCount={len(VENUES)}", "--set", "workload.accountCount=2999")))
            time.sleep(WARM_UP_SECONDS + 8)
        if options.repeats:
            measure_history(cluster, token_file, options.repeats, options.interfaces)
        bulk_readers: dict[str, Callable[[], int]] = {
            "feed": lambda: count_feed_lines(cluster, options.feed_timeout),
            "cold-feed": lambda: count_feed_lines(cluster, options.feed_timeout),
            "export": lambda: export_trade_date(cluster, scratch),
        }
        for name in options.bulk:
            time_reads(name, 1, bulk_readers[name], cluster.evict_archives if name == "cold-feed" else lambda: None)
        if load and load.poll() is not None:
            print("warning: the load ended before the reads; raise --duration")


if __name__ == "__main__":
    main()
