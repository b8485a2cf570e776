#!/usr/bin/env python3
"""Audits the outcome archive's ID index through `leglock submit`. See README.md in this directory."""

import argparse
import gc
import gzip
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from multiprocessing import Pool
from pathlib import Path

from records import FINAL_STATUSES, Json

STREAM_COUNT = 4
VENUE_COUNT = 4
CHUNK_GROUP_COUNT = 250_000
RESUBMISSION_RATIO = 0.2
CHUNK_TIMEOUT_S = 600
LOAD_PHASE = "load"
# A merge syncs each MiB, so a temporary file with this many allocated bytes survives a power loss.
MIN_MERGED_BYTES = 2 << 20


def format_group(stream: int, index: int) -> str:
    """Returns two legs on different venues. One group in 101 has a limit that no resting order meets."""
    buy_limit = "100.25" if index % 101 else "99.75"
    return (
        f'{{"id":"s{stream}-{index}","account":"A{index % 2999:04d}","legs":['
        f'{{"venue":"V{index % VENUE_COUNT:02d}","symbol":"S{(index + 250 * stream) % 997:04d}",'
        f'"side":"BUY","quantity":{1 + index % 13},"limitPrice":"{buy_limit}"}},'
        f'{{"venue":"V{(index + 1 + index % 3) % VENUE_COUNT:02d}","symbol":"S{(index + 250 * stream) % 991:04d}",'
        f'"side":"SELL","quantity":{1 + index % 17},"limitPrice":"99.75"}}]}}\n'
    )


def parse_index(group_id: str) -> int:
    return int(group_id.partition("-")[2])


def submit_until_final(arguments: argparse.Namespace, stream: int, indexes: list[int]) -> None:
    """Submits `indexes` again until each has an outcome, and appends every reply to the phase's file."""
    command = [arguments.home / "bin/leglock", "submit", "-", "--dir", arguments.dir]
    deadline_s = time.monotonic() + CHUNK_TIMEOUT_S
    while indexes:
        groups = "".join(format_group(stream, index) for index in indexes).encode()
        result = subprocess.run(command, input=groups, capture_output=True, timeout=CHUNK_TIMEOUT_S)
        with gzip.open(arguments.output / f"{arguments.phase}.{stream}.jsonl.gz", "ab", compresslevel=1) as replies:
            replies.write(result.stdout)
        documents = map(json.loads, result.stdout.splitlines())
        final_indexes = {parse_index(reply["id"]) for reply in documents if reply["status"] in FINAL_STATUSES}
        indexes = [index for index in indexes if index not in final_indexes]
        print(f"{time.time():.0f} stream {stream}: {len(final_indexes)} final, {len(indexes)} remaining", flush=True)
        if indexes and time.monotonic() > deadline_s:
            raise TimeoutError(f"{len(indexes)} groups have no outcome after {CHUNK_TIMEOUT_S} s: {result.stderr!r}")


def submit_stream(arguments: argparse.Namespace, stream: int) -> None:
    """The load phase mixes in stored IDs, so that lookups are concurrent with merges."""
    generator = random.Random(stream)
    group_count = arguments.groups // STREAM_COUNT
    for first_index in range(0, group_count, CHUNK_GROUP_COUNT):
        indexes = list(range(first_index, min(group_count, first_index + CHUNK_GROUP_COUNT)))
        if arguments.phase == LOAD_PHASE and first_index:
            indexes += generator.sample(range(first_index), int(RESUBMISSION_RATIO * len(indexes)))
            generator.shuffle(indexes)
        submit_until_final(arguments, stream, indexes)


def format_fills(fills: Iterable[Json]) -> str:
    return ",".join(sorted(f"{fill['quantity']}@{fill['price']}" for fill in fills))


def check_stream(arguments: argparse.Namespace, stream: int) -> tuple[Counter[str], Counter[str]]:
    """Returns the violations by rule, and the counts of replies and ledger events."""
    violations: Counter[str] = Counter()
    counts: Counter[str] = Counter()
    outcomes: dict[int, tuple[str, ...]] = {}
    for path in sorted(arguments.output.glob(f"*.{stream}.jsonl.gz")):
        phase, answered_indexes = path.name.partition(".")[0], set()
        with gzip.open(path, "rt") as lines:
            for reply in map(json.loads, lines):
                counts[f"{phase} {reply['status']}"] += 1
                if reply["status"] in FINAL_STATUSES:
                    index = parse_index(reply["id"])
                    fills = (format_fills(leg.get("fills", [])) for leg in reply["legs"])
                    outcome = (reply["status"], str(reply["reason"]), *fills)
                    violations["outcome_changed"] += outcomes.setdefault(index, outcome) != outcome
                    answered_indexes.add(index)
        violations["outcome_missing"] += len(set(range(arguments.groups // STREAM_COUNT)) - answered_indexes)
    violations["stream_missing"] += not outcomes

    sequences: dict[int, tuple[int, int]] = {}
    reserved_legs: set[tuple[int, int]] = set()
    executions: dict[tuple[int, int], list[str]] = defaultdict(list)
    id_prefix = f'"s{stream}-'
    with arguments.ledger.open() as lines:
        for event in (json.loads(line) for line in lines if id_prefix in line):
            counts[f"ledger {event['event']}"] += 1
            index, sequence = parse_index(event["groupId"]), (event["shard"], event["sequence"])
            leg = (index, event["legIndex"])
            violations["second_sequence_number"] += sequences.setdefault(index, sequence) != sequence
            if event["event"] == "RESERVED":
                violations["reserved_twice"] += leg in reserved_legs
                reserved_legs.add(leg)
            elif event["event"] == "EXECUTED":
                violations["executed_twice"] += leg in executions
                executions[leg].append(format_fills(event["fills"]))
    violations["ledger_group_without_outcome"] += len(sequences.keys() - outcomes.keys())
    for index, (status, _, *leg_fills) in outcomes.items():
        counts[f"groups {status}"] += 1
        for leg_index, expected_fills in enumerate(leg_fills):
            expected_executions = [expected_fills] if status == "COMMITTED" else []
            violations["ledger_differs_from_outcome"] += executions.get((index, leg_index), []) != expected_executions
    return violations, counts


def pause_at_merge(data_directory: Path, pid: int, min_group_count: int) -> None:
    """Sends SIGSTOP to `pid` once a merge of at least `min_group_count` groups has synced part of its output."""
    while True:
        for path in data_directory.glob("archive/*.index/*.tmp"):
            first_position, end_position = map(int, path.name.partition(".")[0].split("-"))
            # Only the output of a merge starts at the same position as a stored run.
            if end_position - first_position >= min_group_count and any(path.parent.glob(f"{first_position}-*.run")):
                try:
                    if path.stat().st_blocks * 512 >= MIN_MERGED_BYTES:
                        os.kill(pid, signal.SIGSTOP)
                        print(f"paused at {path}")
                        return
                except FileNotFoundError:
                    continue
        time.sleep(0.002)


def read_deleted_run_sizes(pid: int, min_group_count: int) -> dict[str, int]:
    """Returns the size of each deleted run of at least `min_group_count` groups that `pid` holds open."""
    sizes = {}
    for descriptor in os.scandir(f"/proc/{pid}/fd"):
        with suppress(FileNotFoundError):
            target = os.readlink(descriptor)
            match = re.search(r"/(\d+)-(\d+)\.run \(deleted\)$", target)
            if match and int(match[2]) - int(match[1]) >= min_group_count:
                sizes[target] = descriptor.stat().st_size
    return sizes


def pause_after_merge(pid: int, min_group_count: int, min_freed_bytes: int) -> None:
    """Sends SIGSTOP to `pid` while it holds deleted runs open, once it has freed `min_freed_bytes` of them."""
    initial_sizes: dict[str, int] = {}
    while True:
        sizes = read_deleted_run_sizes(pid, min_group_count)
        initial_sizes = sizes | initial_sizes if sizes else {}
        if sizes and sum(initial_sizes.values()) - sum(sizes.values()) >= min_freed_bytes:
            os.kill(pid, signal.SIGSTOP)
            print(f"paused with {read_deleted_run_sizes(pid, min_group_count)}, initially {initial_sizes}")
            return
        time.sleep(0.002)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    submit = commands.add_parser("submit", help="submit every ID until it has an outcome, and record the replies")
    check = commands.add_parser("check", help="compare the replies of all phases with each other and the ledgers")
    pause = commands.add_parser("pause-at-merge", help="stop a coordinator node in a merge, before a power loss")
    pause_after = commands.add_parser("pause-after-merge", help="stop a node while it frees the inputs of a merge")
    for command in (submit, check):
        command.add_argument("--output", type=Path, required=True, help="the directory of the replies")
        command.add_argument("--groups", type=int, required=True, help="the number of IDs")
    submit.add_argument("--home", type=Path, required=True, help="an unpacked distribution")
    submit.add_argument("--dir", type=Path, required=True, help="a cluster directory with admin.token")
    submit.add_argument("--phase", default=LOAD_PHASE, help="names the reply files; one name for each pass")
    check.add_argument("--ledger", type=Path, required=True, help="the output of `ledger export` for all venues")
    for command in (pause, pause_after):
        command.add_argument("--dir", type=Path, required=True, help="the node's cluster directory")
        command.add_argument("--name", required=True, help="the node, such as C0")
    pause_after.add_argument("--min-groups", type=int, default=0, help="ignore inputs of fewer groups")
    pause_after.add_argument("--freed-bytes", type=int, default=0, help="first wait until this many bytes are freed")
    pause.add_argument("--min-groups", type=int, default=0, help="ignore merges of fewer groups")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command in ("pause-at-merge", "pause-after-merge"):
        pid = int((arguments.dir / f"run/{arguments.name}.pid").read_text())
        if arguments.command == "pause-at-merge":
            pause_at_merge(arguments.dir / "data" / arguments.name, pid, arguments.min_groups)
        else:
            pause_after_merge(pid, arguments.min_groups, arguments.freed_bytes)
        return 0
    gc.disable()  # The evidence is millions of acyclic objects.
    tasks = [(arguments, stream) for stream in range(STREAM_COUNT)]
    with Pool(STREAM_COUNT) as pool:
        if arguments.command == "submit":
            arguments.output.mkdir(parents=True, exist_ok=True)
            pool.starmap(submit_stream, tasks)
            return 0
        results = pool.starmap(check_stream, tasks)
    violations, counts = (sum(counters, Counter[str]()) for counters in zip(*results))
    print(json.dumps({"passed": not violations, "violations": violations, "counts": counts}, indent=2, sort_keys=True))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
