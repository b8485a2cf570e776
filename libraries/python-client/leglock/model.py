"""Groups, outcomes and errors, and their JSON forms."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from enum import Enum
from typing import Any

Json = dict[str, Any]

# A float is not accepted, because it cannot hold most prices exactly.
Number = Decimal | int | str


class Side(Enum):
    BUY = "BUY"
    SELL = "SELL"
    SELL_SHORT = "SELL_SHORT"
    SELL_SHORT_EXEMPT = "SELL_SHORT_EXEMPT"


class Status(Enum):
    COMMITTED = "COMMITTED"
    ABORTED = "ABORTED"
    REFUSED = "REFUSED"
    REJECTED = "REJECTED"
    UNKNOWN = "UNKNOWN"
    PENDING = "PENDING"
    NOT_FOUND = "NOT_FOUND"


def format_number(field: str, value: Number) -> str:
    if isinstance(value, float):
        raise TypeError(f"{field} is the float {value!r}: expected a Decimal, an int or a str, which are exact")
    return format(value, "f") if isinstance(value, Decimal) else str(value)


def parse_optional_decimal(text: Number | None) -> Decimal | None:
    return None if text is None else Decimal(text)


@dataclass(frozen=True)
class Leg:
    venue: str
    symbol: str
    side: Side
    quantity: Number
    limit_price: Number

    def to_json(self) -> Json:
        return {"venue": self.venue, "symbol": self.symbol, "side": Side(self.side).value,
                "quantity": format_number("quantity", self.quantity),
                "limitPrice": format_number("limit_price", self.limit_price)}


@dataclass(frozen=True)
class Group:
    account: str
    id: str
    legs: Sequence[Leg]
    trade_date: date | None = None
    max_net_cost: Number | None = None
    tag: str = ""

    def to_json(self) -> Json:
        document: Json = {"account": self.account, "id": self.id, "legs": [leg.to_json() for leg in self.legs]}
        if self.trade_date is not None:
            document["tradeDate"] = self.trade_date.isoformat()
        if self.max_net_cost is not None:
            document["maxNetCost"] = format_number("max_net_cost", self.max_net_cost)
        if self.tag:
            document["tag"] = self.tag
        return document


@dataclass(frozen=True)
class Fill:
    quantity: Decimal
    price: Decimal


@dataclass(frozen=True)
class FilledLeg:
    """A leg of an outcome. It has no fills if the group aborted."""

    venue: str
    symbol: str
    side: Side
    quantity: Decimal
    limit_price: Decimal | None
    fills: tuple[Fill, ...]

    @staticmethod
    def from_json(leg: Json) -> "FilledLeg":
        return FilledLeg(leg["venue"], leg["symbol"], Side(leg["side"]), Decimal(leg["quantity"]),
                         parse_optional_decimal(leg.get("limitPrice")),
                         tuple(Fill(Decimal(fill["quantity"]), Decimal(fill["price"])) for fill in leg["fills"]))

    @property
    def position_change(self) -> Decimal:
        """The filled quantity, which is negative for a sale."""
        quantity = sum((fill.quantity for fill in self.fills), Decimal(0))
        return quantity if self.side is Side.BUY else -quantity


@dataclass(frozen=True)
class Outcome:
    """A final result, whose status is COMMITTED or ABORTED.

    `available_quantity` is what the leg at `reason_leg_index` could have locked, if its venue said. `quoted_net_cost`
    is the cost that exceeded `max_net_cost`. `tag` is that of the submission which began the group.
    """

    account: str
    id: str
    trade_date: date | None
    status: Status
    legs: tuple[FilledLeg, ...]
    net_cost: Decimal | None
    reason: str | None
    reason_code: str | None
    reason_leg_index: int | None
    decided_at: datetime | None
    submitted_by: str | None
    available_quantity: Decimal | None
    quoted_net_cost: Decimal | None
    tag: str

    @staticmethod
    def from_json(group: Json) -> "Outcome":
        trade_date, decided_at = group.get("tradeDate"), group.get("decidedAt")
        return Outcome(
            group["account"], group["id"], date.fromisoformat(trade_date) if trade_date else None,
            Status(group["status"]), tuple(FilledLeg.from_json(leg) for leg in group["legs"]),
            parse_optional_decimal(group.get("netCost")), group["reason"], group.get("reasonCode"),
            group.get("reasonLegIndex"),
            datetime.fromisoformat(decided_at.replace("Z", "+00:00")) if decided_at else None, group.get("submittedBy"),
            parse_optional_decimal(group.get("availableQuantity")), parse_optional_decimal(group.get("quotedNetCost")),
            group.get("tag", ""))


@dataclass(frozen=True)
class Problem:
    """An error. `http_status` is None if no gateway answered.

    Unless `looked_up` is true, an earlier submission of a refused ID may have traded.
    """

    http_status: int | None
    code: str
    detail: str
    looked_up: bool = False
    retry_after_seconds: float = 0

    @staticmethod
    def from_json(problem: Json) -> "Problem":
        return Problem(problem["status"], problem["code"], problem["detail"], problem.get("lookedUp", False),
                       problem.get("retryAfterMs", 0) / 1000)

    @property
    def is_transient(self) -> bool:
        return self.http_status is None or self.http_status == 429 or self.http_status >= 500


@dataclass(frozen=True)
class Result:
    """It has an `outcome` if the status is COMMITTED or ABORTED, and else a `problem` unless it is PENDING."""

    status: Status
    outcome: Outcome | None = None
    problem: Problem | None = None

    @staticmethod
    def from_json(group: Json) -> "Result":
        status = Status(group["status"])
        return Result(status, None if status is Status.PENDING else Outcome.from_json(group))


@dataclass(frozen=True)
class Batch:
    """A part of the feed. Store `cursor` together with what you derive from `outcomes`.

    `at_end` means that the stream has delivered every outcome that was reported before it connected.
    """

    cursor: str
    at_end: bool
    outcomes: tuple[Outcome, ...]

    @staticmethod
    def from_json(page: Json) -> "Batch":
        return Batch(page["cursor"], page["atEnd"], tuple(Outcome.from_json(group) for group in page["groups"]))


class RequestError(Exception):
    """A read or a stream has failed."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(f"{problem.code}: {problem.detail}")
        self.problem = problem
