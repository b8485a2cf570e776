"""Joins a recording and the exported ledgers by group."""

import gzip
import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from http_client import parse_group, parse_key
from records import (
    BACKGROUND_ACCOUNT_COUNT,
    FINAL_STATUSES,
    Fill,
    GroupKey,
    Json,
    Leg,
    Operation,
    Outage,
    Restriction,
    parse_operation,
    parse_ticks,
)
from timeline import Timeline


@dataclass
class LedgerEvent:
    """`is_discarded` marks a line from a disk that a fault later replaced."""

    event: str
    leg_index: int
    order: tuple[str, str, str, int]
    fills: list[Fill]
    time_s: float
    is_discarded: bool
    sequence_number: int

    @property
    def venue(self) -> str:
        return self.order[0]


@dataclass
class GroupEvidence:
    """`restrictions` are those whose subject is the group's account, trade date, token or one of its venues.

    `is_background` marks a group of `leglock load`. Its only operation is an entry of the final feed.
    """

    operations: list[Operation] = field(default_factory=list)
    events: list[LedgerEvent] = field(default_factory=list)
    restrictions: list[Restriction] = field(default_factory=list)
    is_background: bool = False

    def is_dropped(self) -> bool:
        return any(restriction.kind == "drop" for restriction in self.restrictions)

    def has_begun(self) -> bool:
        return bool(self.events) or any(entry.reply.status in ("PENDING", *FINAL_STATUSES) for entry in self.operations)

    def list_outcomes(self) -> list[Operation]:
        return [operation for operation in self.operations if operation.reply.status in FINAL_STATUSES]

    def list_submissions(self) -> list[Operation]:
        return [operation for operation in self.operations if operation.sent_legs]

    def list_events(self, *names: str) -> list[LedgerEvent]:
        return [event for event in self.events if event.event in names]

    def list_executions(self) -> list[LedgerEvent]:
        """No shard replays a dropped trade date, so there a replaced disk may have a leg's only execution."""
        events = self.list_events("EXECUTED")
        executions = [event for event in events if not event.is_discarded]
        if self.is_dropped():
            leg_indexes = {event.leg_index for event in executions}
            executions += {event.leg_index: event for event in events if event.leg_index not in leg_indexes}.values()
        return executions

    def find_stored_legs(self) -> list[Leg] | None:
        """Returns the legs that the cluster reports for this ID, or None if it reports no outcome."""
        return next((outcome.reply.legs for outcome in self.list_outcomes() if outcome.reply.legs), None)


def read_documents(directory: Path, pattern: str) -> Iterator[Json]:
    for path in sorted(directory.glob(pattern)):
        with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
            yield from map(json.loads, lines)


def parse_ledger_event(line: Json, is_discarded: bool) -> LedgerEvent:
    fills = sorted(Fill(line["legIndex"], fill["quantity"], parse_ticks(fill["price"])) for fill in line["fills"])
    order = (line["venue"], line["symbol"], line["side"], line["quantity"])
    time_s = line["hostMicros"] / 1e6
    return LedgerEvent(line["event"], line["legIndex"], order, fills, time_s, is_discarded, line["sequence"])


def read_restrictions(directory: Path) -> list[Restriction]:
    return [Restriction(**document) for document in read_documents(directory, "restrictions.jsonl*")]


def load_evidence(directory: Path) -> tuple[dict[GroupKey, GroupEvidence], Timeline]:
    groups: dict[GroupKey, GroupEvidence] = defaultdict(GroupEvidence)
    for operation in map(parse_operation, read_documents(directory, "history-*.jsonl*")):
        groups[operation.key].operations.append(operation)
    for document in read_documents(directory, "background-feed.jsonl*"):
        key, read_s = parse_key(document), float("inf")
        groups[key].operations.append(Operation(key, "feed", "cli", None, read_s, read_s, None, parse_group(document)))
    for pattern, is_discarded in (("discarded-*.jsonl*", True), ("dropped/*.jsonl", False), ("ledger*.jsonl*", False)):
        for line in read_documents(directory, pattern):
            key = GroupKey(line["account"], line["groupId"], line.get("tradeDate"))
            groups[key].events.append(parse_ledger_event(line, is_discarded))
    restrictions_by_subject: dict[str | None, list[Restriction]] = defaultdict(list)
    for restriction in read_restrictions(directory):
        restrictions_by_subject[restriction.subject].append(restriction)
    for key, group in groups.items():
        group.is_background = int(key.account[1:]) < BACKGROUND_ACCOUNT_COUNT
        token_names = {operation.token_name for operation in group.operations}
        venues = {leg.venue for operation in group.operations for leg in operation.sent_legs or []}
        for subject in {key.account, key.trade_date, *token_names, *venues}:
            group.restrictions += restrictions_by_subject[subject]
    return groups, Timeline([Outage(**document) for document in read_documents(directory, "outages*.jsonl*")])
