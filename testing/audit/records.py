"""The records that the clients write and the checks read. Times are Unix seconds."""

import json
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
FINAL_STATUSES = ("COMMITTED", "ABORTED")
# The abort reasons of a group that no venue hears of.
UNSTARTED_CODES = ("START_TIMEOUT", "NOT_ADMITTED")
FEED_INTERFACES = ("http", "java")
REFERENCE_TICKS = 10_000
DEFAULT_START_TIMEOUT_MS = 1000
# Covers the difference between host clocks, where a ledger time is compared with a client time.
CLOCK_MARGIN_S = 0.1
ADMIN_TOKEN_NAME = "admin"
TRADER_TOKEN_NAME = "trader"
# `leglock load` has the accounts below this index, and the audit's own clients have the others.
BACKGROUND_ACCOUNT_COUNT = 1000
LIMITED_LEG_QUANTITY = 20
# Only the load of the control that closes this venue has legs there.
CLOSABLE_VENUE = "V04"
# Each of these accounts has a fixed credit limit of its own.
FIXED_CREDIT_ACCOUNTS = [f"A{index}" for index in range(2900, 2980)]
# These accounts share one credit limit, which is raised and lowered.
SHARED_CREDIT_ACCOUNTS = [f"A{index}" for index in range(2980, 2990)]
CREDIT_ACCOUNTS = {*FIXED_CREDIT_ACCOUNTS, *SHARED_CREDIT_ACCOUNTS}
FIXED_LIMIT_NAME, SHARED_LIMIT_NAME = "each", "desk"


class GroupKey(NamedTuple):
    account: str
    group_id: str
    trade_date: str | None = None


class Leg(NamedTuple):
    venue: str
    symbol: str
    side: str
    quantity: int
    limit_ticks: int


class Fill(NamedTuple):
    leg_index: int
    quantity: int
    price_ticks: int


@dataclass
class Reply:
    """An answer in the Java client's terms. A field is None if the interface did not return it.

    `sent_s` is taken just after a submission was written to its socket, or passed to the Java library.
    `looked_up` is the claim of a refusal that the group had not begun.
    `tag` and `abort_amount` are empty for an outcome without one. An amount is its field's name, a space and its value.
    """

    status: str
    code: str | None = None
    legs: list[Leg] | None = None
    fills: list[Fill] | None = None
    execution_ids: list[str] | None = None
    sent_s: float | None = None
    looked_up: bool | None = None
    decided_ms: int | None = None
    submitted_by: str | None = None
    tag: str | None = None
    abort_amount: str | None = None
    abort_leg_index: int | None = None


@dataclass
class Operation:
    """One request and its reply.

    `kind` is submit, resend (FIX PossResend), status, final_status (of a quiescent cluster), feed, stream, dropcopy
    or export.
    `start_s` precedes the request and its connection setup. `created_s` is the TransactTime of a resend.
    """

    key: GroupKey
    kind: str
    interface: str
    node: str | None
    start_s: float
    end_s: float
    sent_legs: list[Leg] | None
    reply: Reply
    start_timeout_ms: int = DEFAULT_START_TIMEOUT_MS
    created_s: float | None = None
    net_limit_ticks: int | None = None
    token_name: str = ADMIN_TOKEN_NAME
    sent_tag: str = ""


@dataclass
class FeedPage:
    outcomes: list[tuple[GroupKey, Reply]]
    cursor: str
    is_at_end: bool


@dataclass
class Outage:
    """A process was possibly down from `start_s` to `end_s`, and certainly down in the inner interval.

    Only a refused connection or an injected fault is certain: a probe also times out on a slow process.
    """

    process: str
    start_s: float
    certain_start_s: float
    certain_end_s: float
    end_s: float
    is_restart: bool


@dataclass
class Restriction:
    """An operator's change was possibly active from `start_s` to `end_s`, and certainly active in the inner interval.

    `subject` is an account if `kind` is halt or limit, a trade date if it is close or drop, a token name if it is
    revocation, and a venue if it is closure.
    """

    kind: str
    subject: str
    start_s: float
    certain_start_s: float
    certain_end_s: float = float("inf")
    end_s: float = float("inf")


@dataclass
class CreditSetting:
    """A credit limit had `limit_ticks` possibly from `start_s` on, and certainly from `certain_start_s` on."""

    name: str
    limit_ticks: int
    start_s: float
    certain_start_s: float


@dataclass
class CreditUse:
    """What `GET /v1/credit` returned for a quiescent cluster."""

    account: str
    trade_date: str
    used_ticks: int


@dataclass
class LiftAttempt:
    """A `DELETE` of a halt with its current ID, by a role below the one that set it."""

    owner_role: str
    role: str
    time_s: float
    http_code: int


class RecordWriter:
    def __init__(self, path: Path) -> None:
        self._file = path.open("x")

    def write(self, record: Operation | Outage | Restriction | CreditSetting | CreditUse | LiftAttempt) -> None:
        self._file.write(json.dumps(record, default=vars, separators=(",", ":")) + "\n")

    def close(self) -> None:
        self._file.close()


def parse_ticks(price: str) -> int:
    ticks = Decimal(price) * 100
    if ticks != int(ticks):
        raise ValueError(f"price {price} is not a multiple of 0.01")
    return int(ticks)


def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def format_price(ticks: int) -> str:
    return str(Decimal(ticks).scaleb(-2))


def format_abort_amount(fields: Json) -> str:
    names = [name for name in ("availableQuantity", "quotedNetCost") if fields.get(name) is not None]
    return " ".join(f"{name} {Decimal(str(fields[name])).normalize():f}" for name in names)


def parse_legs(rows: list[list[Any]] | None) -> list[Leg] | None:
    return None if rows is None else [Leg(*row) for row in rows]


def parse_reply(document: Json) -> Reply:
    reply = Reply(**document)
    reply.legs = parse_legs(document.get("legs"))
    if reply.fills is not None:
        reply.fills = sorted(Fill(*row) for row in reply.fills)
    return reply


def parse_operation(document: Json) -> Operation:
    operation = Operation(**document)
    operation.key = GroupKey(*document["key"])
    operation.sent_legs = parse_legs(document["sent_legs"])
    operation.reply = parse_reply(document["reply"])
    return operation
