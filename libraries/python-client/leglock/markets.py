"""Venues, instruments and limits, and their JSON forms."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from enum import Enum

from leglock.model import Json


def parse_optional_decimal(text: str | None) -> Decimal | None:
    return None if text is None else Decimal(text)


class VenueState(Enum):
    OPEN = "OPEN"
    DEGRADED = "DEGRADED"
    UNAVAILABLE = "UNAVAILABLE"
    CLOSED = "CLOSED"
    SUSPENDED = "SUSPENDED"
    RETIRED = "RETIRED"


class TradingStatus(Enum):
    ACTIVE = "ACTIVE"
    SUSPENDED = "SUSPENDED"
    RETIRED = "RETIRED"


@dataclass(frozen=True)
class Venue:
    name: str
    state: VenueState
    opens_at: datetime | None

    @staticmethod
    def from_json(document: Json) -> "Venue":
        opens_at = document.get("opensAt")
        return Venue(document["name"], VenueState(document["state"]),
                     None if opens_at is None else datetime.fromisoformat(opens_at.replace("Z", "+00:00")))


@dataclass(frozen=True)
class Instrument:
    """`attributes` has the optional fields of a markets file, such as securityId."""

    symbol: str
    status: TradingStatus
    currency: str
    tick_size: Decimal
    lot_size: Decimal
    multiplier: Decimal
    reference_price: Decimal
    price_collar: Decimal | None
    attributes: Mapping[str, str]

    @staticmethod
    def from_json(document: Json) -> "Instrument":
        fields = dict(document)
        return Instrument(
            fields.pop("symbol"), TradingStatus(fields.pop("status")), fields.pop("currency"),
            Decimal(fields.pop("tickSize")), Decimal(fields.pop("lotSize")), Decimal(fields.pop("multiplier")),
            Decimal(fields.pop("referencePrice")), parse_optional_decimal(fields.pop("priceCollar", None)), fields)


@dataclass(frozen=True)
class Limits:
    """None means no limit. A currency that is absent from `max_notional` has the limit 0."""

    account: str
    status: TradingStatus
    max_quantity: Decimal | None
    max_notional: Mapping[str, Decimal] | None
    price_collar_percent: Decimal | None
    max_groups_per_second: int | None

    @staticmethod
    def from_json(document: Json) -> "Limits":
        notionals = document["maxNotional"]
        return Limits(
            document["account"], TradingStatus(document["status"]), parse_optional_decimal(document["maxQuantity"]),
            None if notionals is None else {currency: Decimal(amount) for currency, amount in notionals.items()},
            parse_optional_decimal(document["priceCollarPercent"]), document["maxGroupsPerSecond"])


@dataclass(frozen=True)
class CreditUse:
    """`account` is None for a limit that a set of accounts shares."""

    name: str
    account: str | None
    trade_date: date
    currency: str
    max_notional: Decimal
    used_notional: Decimal

    @staticmethod
    def from_json(document: Json) -> "CreditUse":
        return CreditUse(document["name"], document.get("account"), date.fromisoformat(document["tradeDate"]),
                         document["currency"], Decimal(document["maxNotional"]), Decimal(document["usedNotional"]))
