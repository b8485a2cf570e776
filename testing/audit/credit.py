"""Offers more load than the credit limits allow, and records their settings and their final use."""

import asyncio
import json
import random
import time
from contextlib import closing
from datetime import datetime, timedelta, timezone
from multiprocessing.synchronize import Barrier, Event
from pathlib import Path

from controls import RATE_PER_CONTROL, retry_call
from deployment import Deployment
from http_client import HttpClient
from java_client import JavaDriver
from records import (
    FIXED_CREDIT_ACCOUNTS,
    FIXED_LIMIT_NAME,
    SHARED_CREDIT_ACCOUNTS,
    SHARED_LIMIT_NAME,
    TRADER_TOKEN_NAME,
    CreditSetting,
    CreditUse,
    GroupKey,
    RecordWriter,
    format_price,
    parse_ticks,
)
from workload import DRAIN_TIMEOUT_S, QUIESCENCE_DELAY_S, Workload

# About 20 groups. An account and date is offered about 100.
FIXED_LIMIT_TICKS = 20_000_000
SHARED_LIMIT_RAISE_TICKS, SHARED_LIMIT_CUT_TICKS = 70_000_000, 30_000_000
# Another account and date gets load this often, so that some limit is nearly reached during every fault.
COUNTER_INTERVAL_S = 3
ACTIVE_COUNTER_COUNT = 4


class CreditOperator:
    def __init__(self, deployment: Deployment, writer: RecordWriter, seed: int) -> None:
        self._deployment = deployment
        self._writer = writer
        self._random = random.Random(seed)
        today = datetime.now(timezone.utc).date()
        self._today = str(today)
        trade_dates = [str(today + timedelta(offset)) for offset in range(-3, 4)]
        self._counters = [(account, trade_date) for account in FIXED_CREDIT_ACCOUNTS for trade_date in trade_dates]
        self._start_s = time.time()

    async def create_limits(self) -> None:
        fixed_range, shared_range = (
            f"--accounts={accounts[0]}-{accounts[-1]}" for accounts in (FIXED_CREDIT_ACCOUNTS, SHARED_CREDIT_ACCOUNTS)
        )
        await self._set_limit(FIXED_LIMIT_NAME, FIXED_LIMIT_TICKS, fixed_range, "--per-account")
        await self._set_limit(SHARED_LIMIT_NAME, SHARED_LIMIT_RAISE_TICKS, shared_range)

    async def offer_load(self, workload: Workload, stop: asyncio.Future[object]) -> None:
        self._start_s = time.time()
        await asyncio.gather(
            workload.offer_load(2 * RATE_PER_CONTROL, stop, self._assign_fixed_counter),
            workload.offer_load(RATE_PER_CONTROL, stop, self._assign_shared_counter),
            self._cycle_shared_limit(stop),
        )

    async def record_uses(self, token: str, writer: RecordWriter) -> None:
        """The cluster must be quiescent."""
        counters = [*self._counters[: self._count_opened_counters()], (SHARED_CREDIT_ACCOUNTS[0], self._today)]
        with closing(HttpClient(self._deployment.gateway, token, self._deployment.tls)) as client:
            for account, trade_date in counters:
                path = f"/v1/credit?account={account}&tradeDate={trade_date}"
                http_code, body = await client.send_request("GET", path)
                if http_code != 200:
                    raise RuntimeError(f"GET {path} returned {http_code}: {body!r}")
                (use,) = json.loads(body)["limits"]
                writer.write(CreditUse(account, trade_date, parse_ticks(use["usedNotional"])))

    def _count_opened_counters(self) -> int:
        return min(len(self._counters), ACTIVE_COUNTER_COUNT + int((time.time() - self._start_s) / COUNTER_INTERVAL_S))

    def _assign_counter(self, key: GroupKey, account: str, trade_date: str) -> GroupKey:
        is_undated = trade_date == self._today and self._random.random() < 0.5
        return GroupKey(account, key.group_id, None if is_undated else trade_date)

    def _assign_fixed_counter(self, key: GroupKey) -> GroupKey:
        """A fifth of the groups go to any earlier counter, whose use a restart must not have reset."""
        end_index = self._count_opened_counters()
        start_index = 0 if self._random.random() < 0.2 else end_index - ACTIVE_COUNTER_COUNT
        return self._assign_counter(key, *self._counters[self._random.randrange(start_index, end_index)])

    def _assign_shared_counter(self, key: GroupKey) -> GroupKey:
        return self._assign_counter(key, self._random.choice(SHARED_CREDIT_ACCOUNTS), self._today)

    async def _set_limit(self, name: str, limit_ticks: int, *options: str) -> None:
        arguments = ("credit", "set", name, f"--max-notional={format_price(limit_ticks)}", *options)
        start_s = time.time()
        await retry_call(lambda: asyncio.to_thread(self._deployment.run_command, *arguments))
        self._writer.write(CreditSetting(name, limit_ticks, start_s, time.time()))

    async def _cycle_shared_limit(self, stop: asyncio.Future[object]) -> None:
        limit_ticks = SHARED_LIMIT_RAISE_TICKS
        while not stop.done():
            for change_ticks in (-SHARED_LIMIT_CUT_TICKS, SHARED_LIMIT_RAISE_TICKS):
                limit_ticks += change_ticks
                await self._set_limit(SHARED_LIMIT_NAME, limit_ticks)
                await asyncio.wait([stop], timeout=self._random.uniform(1, 5))


async def record_credit(
    deployment: Deployment, directory: Path, seed: int, trader_token: str, start: Barrier, stop: Event, drained: Barrier
) -> None:
    driver = await JavaDriver.start_process(deployment, trader_token)
    with (
        closing(RecordWriter(directory / "credit-settings.jsonl")) as setting_writer,
        closing(RecordWriter(directory / "credit-uses.jsonl")) as use_writer,
        closing(RecordWriter(directory / "history-credit.jsonl")) as history_writer,
    ):
        operator = CreditOperator(deployment, setting_writer, seed)
        await operator.create_limits()
        start.wait()
        with closing(Workload(deployment, driver, history_writer, seed, TRADER_TOKEN_NAME)) as workload:
            await operator.offer_load(workload, asyncio.ensure_future(asyncio.to_thread(stop.wait)))
            await workload.request_all_groups(is_resubmission=True)
        await asyncio.to_thread(drained.wait, DRAIN_TIMEOUT_S)
        await asyncio.sleep(QUIESCENCE_DELAY_S)
        await operator.record_uses(trader_token, use_writer)
    await driver.close()
