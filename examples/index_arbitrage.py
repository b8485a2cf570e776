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

from leglock import FIRST_CURSOR, Batch, Client, Group, Leg, Side, Status

ACCOUNT = "index-arb/basis"
LEGS = [
    Leg("CME", "ESH7", Side.SELL, 1, "6035.00"),
    Leg("ARCA", "SPY", Side.BUY, 300, "600.25"),
    Leg("ARCA", "VOO", Side.BUY, 110, "550.25"),
    Leg("NASDAQ", "IVV", Side.BUY, 100, "602.25"),
]
MAX_NET_COST = "-1150.00"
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


def trade_basket(client: Client, portfolio: Portfolio, batches: Iterator[Batch], group_id: str) -> None:
    """Returns once the portfolio includes the outcome of `group_id`."""
    while (result := client.submit_group(Group(ACCOUNT, group_id, LEGS, max_net_cost=MAX_NET_COST))).outcome is None:
        if result.status is Status.REJECTED:
            sys.exit(f"{group_id} was rejected: {result.problem}")
        time.sleep(RETRY_DELAY_SECONDS)
    print(group_id, result.status.value, result.outcome.reason or result.outcome.net_cost, flush=True)
    while not portfolio.has_outcome(group_id):
        portfolio.apply_batch(next(batches))
    if result.status is Status.ABORTED:
        time.sleep(RETRY_DELAY_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="+", metavar="HTTP_URL")
    parser.add_argument("--database", required=True, help="the SQLite file with the positions")
    parser.add_argument("--baskets", type=int, default=10)
    parser.add_argument("--ca-file")
    options = parser.parse_args()
    if "LEGLOCK_TOKEN" not in os.environ:
        parser.error("LEGLOCK_TOKEN is not set")
    portfolio = Portfolio(options.database)
    with Client(options.urls, os.environ["LEGLOCK_TOKEN"], options.ca_file) as client:
        batches = client.follow_outcomes(portfolio.get_cursor(), ACCOUNT)
        while not (batch := next(batches)).at_end:
            portfolio.apply_batch(batch)
        portfolio.apply_batch(batch)
        # The next ID is the first without an outcome, so a restart resubmits the group that was open.
        index = 0
        while -portfolio.get_positions().get("ESH7", Decimal(0)) < options.baskets:
            while portfolio.has_outcome(f"basis-{index}"):
                index += 1
            trade_basket(client, portfolio, batches, f"basis-{index}")
    print("positions:", ", ".join(f"{symbol} {quantity}" for symbol, quantity in sorted(portfolio.get_positions().items())))


if __name__ == "__main__":
    main()
