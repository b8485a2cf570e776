"""Changes kill switches, limits, tokens, trade dates and a venue's state during a recording, each under load."""

import asyncio
import itertools
import json
import random
import re
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from datetime import date, timedelta
from multiprocessing.synchronize import Barrier, Event
from pathlib import Path
from typing import TypeVar

from deployment import Deployment
from drop_copy import follow_drop_copy
from evidence import read_documents
from http_client import CONNECTION_ERRORS, HttpClient, parse_group, parse_key
from java_client import JavaDriver
from records import (
    CLOSABLE_VENUE,
    LIMITED_LEG_QUANTITY,
    GroupKey,
    Json,
    Leg,
    LiftAttempt,
    Operation,
    RecordWriter,
    Restriction,
)
from workload import DRAIN_TIMEOUT_S, FEED_TIMEOUT_S, Workload

Result = TypeVar("Result")
HALTED_ACCOUNT, LIMITED_ACCOUNT = "A2998", "A2999"
KILL_SWITCH_PATH = f"/v1/kill-switch?account={HALTED_ACCOUNT}"
RATE_PER_CONTROL = 20
RETRY_TIMEOUT_S = 120
# In the past, so that no closed date is one of those around the UTC day, which credit.py uses.
FIRST_CLOSED_DATE = date(2020, 1, 1)
ROLES = ("trader", "risk", "admin")


async def retry_call(call: Callable[[], Awaitable[Result]]) -> Result:
    """Repeats `call` after a failure, as the manual tells an operator to."""
    deadline_s = time.monotonic() + RETRY_TIMEOUT_S
    while True:
        try:
            return await call()
        except (RuntimeError, *CONNECTION_ERRORS) as error:
            if time.monotonic() > deadline_s:
                raise
            print(f"{time.time():.3f} retrying after {error!r}", file=sys.stderr)
            await asyncio.sleep(0.5)


class ControlOperator:
    def __init__(
        self, deployment: Deployment, directory: Path, writer: RecordWriter, seed: int, stop: asyncio.Future[object]
    ) -> None:
        self.restrictions: list[Restriction] = []
        self.lift_attempts: list[LiftAttempt] = []
        self._tokens_by_role = {"admin": deployment.admin_token}
        self._deployment = deployment
        self._export_directory = directory / "exports"
        self._halt_id_changes_file = directory / "halt-id-changes.jsonl"
        self._writer = writer
        self._random = random.Random(seed)
        self._stop = stop
        self._trade_dates: list[str] = []
        self._token_names = (f"audit-{index}" for index in itertools.count())

    async def run_controls(self, driver: JavaDriver, tokens_by_role: dict[str, str]) -> None:
        def move_last_leg(legs: list[Leg]) -> list[Leg]:
            return [*legs[:-1], legs[-1]._replace(venue=CLOSABLE_VENUE)]

        def assign_trade_date(key: GroupKey) -> GroupKey:
            return key._replace(trade_date=self._random.choice([*self._trade_dates[-3:], *self._trade_dates[-1:] * 3]))

        self._tokens_by_role |= tokens_by_role
        self._add_trade_date()
        with closing(Workload(self._deployment, driver, self._writer, self._random.getrandbits(32))) as workload:
            async with asyncio.TaskGroup() as tasks:
                for run_cycle in (self._cycle_halts, self._cycle_limits, self._cycle_tokens, self._cycle_trade_dates):
                    tasks.create_task(run_cycle())
                tasks.create_task(self._cycle_closures())
                tasks.create_task(workload.offer_load(RATE_PER_CONTROL, self._stop, change_legs=move_last_leg))
                for change_key in (
                    lambda key: key._replace(account=HALTED_ACCOUNT),
                    lambda key: key._replace(account=LIMITED_ACCOUNT),
                    assign_trade_date,
                ):
                    tasks.create_task(workload.offer_load(RATE_PER_CONTROL, self._stop, change_key))
            await workload.request_all_groups(is_resubmission=True)

    async def _wait_randomly(self, max_delay_s: float) -> bool:
        """Returns whether the recording continues."""
        await asyncio.wait([self._stop], timeout=self._random.uniform(0.3, 1) * max_delay_s)
        return not self._stop.done()

    async def _run_command(self, *arguments: str) -> str:
        return await retry_call(lambda: asyncio.to_thread(self._deployment.run_command, *arguments))

    async def _impose_restriction(self, kind: str, subject: str, change: Awaitable[object]) -> Restriction:
        start_s = time.time()
        await change
        self.restrictions.append(Restriction(kind, subject, start_s, time.time()))
        return self.restrictions[-1]

    async def _lift_restriction(self, restriction: Restriction, change: Awaitable[object]) -> None:
        restriction.certain_end_s = time.time()
        await change
        restriction.end_s = time.time()

    async def _request_kill_switch(self, role: str, method: str, query: str) -> tuple[int, bytes]:
        process = self._random.choice(self._deployment.api_processes)
        with closing(HttpClient(process, self._tokens_by_role[role], self._deployment.tls)) as client:
            return await client.send_request(method, KILL_SWITCH_PATH + query)

    async def _call_kill_switch(self, role: str, method: str, query: str = "") -> Json:
        http_code, body = await self._request_kill_switch(role, method, query)
        if http_code != 200:
            raise RuntimeError(f"{method} {KILL_SWITCH_PATH}{query} as {role} returned {http_code}: {body!r}")
        return json.loads(body)

    async def _attempt_lower_lifts(self, owner_role: str, halt_id: int) -> None:
        for role in ROLES[: ROLES.index(owner_role)]:
            with suppress(*CONNECTION_ERRORS):
                http_code, _ = await self._request_kill_switch(role, "DELETE", f"&haltId={halt_id}")
                self.lift_attempts.append(LiftAttempt(owner_role, role, time.time(), http_code))

    async def _cycle_halts(self) -> None:
        halt_ids: list[int] = []

        async def halt_account() -> None:
            halt_ids.append((await self._call_kill_switch(role, "PUT"))["haltId"])

        async def lift_halt() -> None:
            try:
                await self._call_kill_switch(role, "DELETE", f"&haltId={halt_ids[-1]}")
            except RuntimeError as error:
                # The report fails for a changed ID. The recording continues, so that the other rules get a verdict.
                if match := re.search(r"stays on\D+(\d+)", str(error)):
                    with self._halt_id_changes_file.open("a") as changes:
                        print(json.dumps({"returnedId": halt_ids[-1], "error": str(error)}), file=changes)
                    halt_ids[-1] = int(match[1])
                raise

        while await self._wait_randomly(2):
            role = self._random.choice(ROLES)
            restriction = await self._impose_restriction("halt", HALTED_ACCOUNT, retry_call(halt_account))
            if len(halt_ids) > 1:
                # A resent DELETE of the previous halt must leave this one on.
                with suppress(RuntimeError, *CONNECTION_ERRORS):
                    await self._call_kill_switch("admin", "DELETE", f"&haltId={halt_ids[-2]}")
            await self._wait_randomly(2)
            await self._attempt_lower_lifts(role, halt_ids[-1])
            await self._wait_randomly(2)
            await self._lift_restriction(restriction, retry_call(lift_halt))

    async def _cycle_limits(self) -> None:
        async def set_limit(quantity: int) -> None:
            await self._run_command("limit", "set", LIMITED_ACCOUNT, "--max-quantity", str(quantity))

        while await self._wait_randomly(3):
            restriction = await self._impose_restriction("limit", LIMITED_ACCOUNT, set_limit(LIMITED_LEG_QUANTITY))
            await self._wait_randomly(10)
            await self._lift_restriction(restriction, set_limit(1_000_000))

    async def _cycle_closures(self) -> None:
        while await self._wait_randomly(8):
            closure = self._run_command("venue", "close", CLOSABLE_VENUE)
            restriction = await self._impose_restriction("closure", CLOSABLE_VENUE, closure)
            await self._wait_randomly(10)
            await self._lift_restriction(restriction, self._run_command("venue", "open", CLOSABLE_VENUE))

    async def _create_token(self) -> tuple[str, str]:
        """Each attempt has a new name, because a failed command may have committed its token."""
        name = next(self._token_names)
        return name, await asyncio.to_thread(self._deployment.create_token, name, "all")

    async def _revoke_token(self, name: str) -> None:
        await self._wait_randomly(5)
        await self._impose_restriction("revocation", name, self._run_command("token", "revoke", name))
        await self._wait_randomly(15)

    async def _cycle_tokens(self) -> None:
        while not self._stop.done():
            name, token = await retry_call(self._create_token)
            driver = await retry_call(lambda: JavaDriver.start_process(self._deployment, token))
            seed = self._random.getrandbits(32)
            with closing(Workload(self._deployment, driver, self._writer, seed, name)) as workload:
                revocation = asyncio.create_task(self._revoke_token(name))
                await asyncio.gather(revocation, workload.offer_load(RATE_PER_CONTROL, revocation))
            await driver.close()

    def _add_trade_date(self) -> None:
        self._trade_dates.append(str(FIRST_CLOSED_DATE + timedelta(len(self._trade_dates))))

    async def _cycle_trade_dates(self) -> None:
        directory = str(self._export_directory)
        while await self._wait_randomly(12):
            trade_date = self._trade_dates[-1]
            await self._impose_restriction("close", trade_date, self._run_command("trade-date", "close", trade_date))
            start_s = time.time()
            await self._run_command("trade-date", "export", trade_date, "--output", directory)
            for document in read_documents(self._export_directory, f"{trade_date}.outcomes.jsonl"):
                key, reply = parse_key(document), parse_group(document)
                self._writer.write(Operation(key, "export", "cli", None, start_s, time.time(), None, reply))
            drop = self._run_command("trade-date", "drop", trade_date, "--export", directory)
            await self._impose_restriction("drop", trade_date, drop)
            self._add_trade_date()


async def record_controls(
    deployment: Deployment,
    directory: Path,
    seed: int,
    risk_token: str,
    trader_token: str,
    start: Barrier,
    stop: Event,
    drained: Barrier,
) -> None:
    driver = await JavaDriver.start_process(deployment, deployment.admin_token)
    start.wait()
    with closing(RecordWriter(directory / "history-controls.jsonl")) as writer:
        stop_task = asyncio.ensure_future(asyncio.to_thread(stop.wait))
        operator = ControlOperator(deployment, directory, writer, seed, stop_task)
        all_drained = asyncio.Event()
        drop_copy = asyncio.create_task(follow_drop_copy(deployment, trader_token, writer, all_drained))
        await operator.run_controls(driver, {"trader": trader_token, "risk": risk_token})
        await asyncio.to_thread(drained.wait, DRAIN_TIMEOUT_S)
        all_drained.set()
        await asyncio.wait_for(drop_copy, FEED_TIMEOUT_S)
    with closing(RecordWriter(directory / "restrictions.jsonl")) as writer:
        for restriction in operator.restrictions:
            writer.write(restriction)
    with closing(RecordWriter(directory / "lift-attempts.jsonl")) as writer:
        for attempt in operator.lift_attempts:
            writer.write(attempt)
    await driver.close()
