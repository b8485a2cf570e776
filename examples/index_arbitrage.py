#!/usr/bin/env python3
"""Sells index futures against funds until it holds a number of baskets. It may be killed at any time.

It needs the markets of markets.yaml, the Python client, and a token in LEGLOCK_TOKEN.
"""

import argparse
import os
import sqlite3
import sys
import time
from collections.abc import Iterator
from decimal import Decimal

from leglock import FIRST_CURSOR, Batch, Client, Group, Leg, Outcome, Side, Status

ACCOUNT = "index-arb/basis"
BASKET = [
    ("CME", "ESH7", Side.SELL, 1, "6035.00"),
    ("ARCA", "SPY", Side.BUY, 300, "600.25"),
    ("ARCA", "VOO", Side.BUY, 110, "550.25"),
    ("NASDAQ", "IVV", Side.BUY, 100, "602.25"),
]
MAX_NET_COST_PER_BASKET = Decimal("-1150.00")
RETRY_DELAY_SECONDS = 0.2


class Portfolio:
    """What the outcome stream implies. One transaction stores a batch's effects and its cursor."""

    def __init__(self, path: str) -> None:
        self.database = sqlite3.connect(path)
        self.database.executescript("""
            CREATE TABLE IF NOT EXISTS positions (symbol TEXT PRIMARY KEY, quantity TEXT);
            CREATE TABLE IF NOT EXISTS outcomes (id TEXT PRIMARY KEY);
            CREATE TABLE IF NOT EXISTS stream (key INTEGER PRIMARY KEY, cursor TEXT);""")

    def get_cursor(self) -> str:
        row = self.database.execute("SELECT cursor FROM stream").fetchone()
        return str(row[0]) if row else FIRST_CURSOR

    def get_positions(self) -> dict[str, Decimal]:
        return {symbol: Decimal(quantity) for symbol, quantity in self.database.execute("SELECT * FROM positions")}

    def has_outcome(self, group_id: str) -> bool:
        return self.database.execute("SELECT 1 FROM outcomes WHERE id = ?", [group_id]).fetchone() is not None

    def apply_batch(self, batch: Batch) -> None:
        positions = self.get_positions()
        for outcome in batch.outcomes:
            for leg in outcome.legs:
                positions[leg.symbol] = positions.get(leg.symbol, Decimal(0)) + leg.position_change
        with self.database:
            self.database.executemany("REPLACE INTO positions VALUES (?, ?)",
                                      [(symbol, str(quantity)) for symbol, quantity in positions.items()])
            self.database.executemany("REPLACE INTO outcomes VALUES (?)", [[outcome.id] for outcome in batch.outcomes])
            self.database.execute("REPLACE INTO stream VALUES (0, ?)", [batch.cursor])


def create_group(group_id: str, basket_count: int) -> Group:
    legs = [Leg(venue, symbol, side, basket_count * quantity, price) for venue, symbol, side, quantity, price in BASKET]
    return Group(ACCOUNT, group_id, legs, max_net_cost=basket_count * MAX_NET_COST_PER_BASKET,
                 tag=f"baskets={basket_count}")


def trade_group(client: Client, portfolio: Portfolio, batches: Iterator[Batch], group: Group) -> Outcome | None:
    """Returns once the portfolio includes the outcome of the ID, which is None if it began with other legs."""
    while (result := client.submit_group(group)).outcome is None:
        if result.problem and result.problem.code == "CONFLICT":
            break  # The group that was open at a crash had another size.
        if result.status is Status.REJECTED:
            sys.exit(f"{group.id} was rejected: {result.problem}")
        time.sleep(RETRY_DELAY_SECONDS)
    if outcome := result.outcome:
        print(outcome.id, outcome.tag, outcome.status.value, outcome.reason or outcome.net_cost, flush=True)
    while not portfolio.has_outcome(group.id):
        portfolio.apply_batch(next(batches))
    return outcome


def compute_next_size(outcome: Outcome, basket_count: int) -> int:
    """Returns how many baskets could trade, after a group of `basket_count` had `outcome`."""
    if outcome.available_quantity is not None and outcome.reason_leg_index is not None:
        return int(basket_count * outcome.available_quantity // outcome.legs[outcome.reason_leg_index].quantity)
    # A smaller group takes fewer price levels.
    return basket_count // 2 if outcome.reason_code == "NET_LIMIT_EXCEEDED" else basket_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="+", metavar="HTTP_URL")
    parser.add_argument("--database", required=True, help="the SQLite file with the positions")
    parser.add_argument("--baskets", type=int, default=10)
    parser.add_argument("--max-group-baskets", type=int, default=1000, help="the most baskets in one group")
    parser.add_argument("--ca-file")
    options = parser.parse_args()
    if "LEGLOCK_TOKEN" not in os.environ:
        parser.error("LEGLOCK_TOKEN is not set")
    if options.max_group_baskets < 1:
        parser.error(f"--max-group-baskets is {options.max_group_baskets}: expected 1 or more")
    portfolio = Portfolio(options.database)
    with Client(options.urls, os.environ["LEGLOCK_TOKEN"], options.ca_file) as client:
        batches = client.follow_outcomes(portfolio.get_cursor(), ACCOUNT)
        while not (batch := next(batches)).at_end:
            portfolio.apply_batch(batch)
        portfolio.apply_batch(batch)
        # The next ID is the first without an outcome, so a restart resubmits the group that was open.
        index = 0
        size = options.max_group_baskets
        while (missing_count := options.baskets + int(portfolio.get_positions().get("ESH7", 0))) > 0:
            while portfolio.has_outcome(f"basis-{index}"):
                index += 1
            size = min(size, missing_count)
            outcome = trade_group(client, portfolio, batches, create_group(f"basis-{index}", size))
            if outcome and outcome.status is Status.ABORTED:
                next_size = compute_next_size(outcome, size)
                if not 0 < next_size < size:
                    time.sleep(RETRY_DELAY_SECONDS)
                size = next_size or size
    print("positions:", ", ".join(f"{symbol} {quantity}" for symbol, quantity in sorted(portfolio.get_positions().items())))


if __name__ == "__main__":
    main()
