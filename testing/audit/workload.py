"""Offers load through every interface and records each request with its reply."""

import asyncio
import itertools
import random
import time
import uuid
from collections.abc import Callable
from multiprocessing.synchronize import Barrier

from deployment import Deployment
from fix_client import FixClient
from http_client import HttpClient
from java_client import JavaClient, JavaDriver
from records import (
    ADMIN_TOKEN_NAME,
    BACKGROUND_ACCOUNT_COUNT,
    CLOSABLE_VENUE,
    DEFAULT_START_TIMEOUT_MS,
    FINAL_STATUSES,
    REFERENCE_TICKS,
    GroupKey,
    Leg,
    Operation,
    RecordWriter,
)

Client = HttpClient | FixClient | JavaClient
FeedClient = HttpClient | JavaClient
PRINTABLE_ASCII = [chr(code) for code in range(32, 127)]
MAX_OPEN_REQUESTS_PER_CLIENT = 400
# A recorder that is further behind its schedule skips the overdue groups. A backlog would delay its reading of replies.
MAX_SCHEDULE_LAG_S = 0.1
MAX_RESUBMISSION_COUNT = 4
MAX_FOLLOW_UP_DELAY_S = 30
SHORT_START_TIMEOUT_MS = 100
DRAIN_TIMEOUT_S = 180
QUIESCENCE_DELAY_S = 3
FEED_TIMEOUT_S = 120
# controls.py and credit.py restrict the accounts above these, and only other trade dates are closed.
UNRESTRICTED_ACCOUNT_COUNT = 2900 - BACKGROUND_ACCOUNT_COUNT
OPEN_TRADE_DATE = "2027-01-04"


def generate_legs(generator: random.Random, venue_names: list[str]) -> list[Leg]:
    """60% of legs go to the first venue, and 1% have a limit that no resting order meets."""
    legs = []
    for _ in range(generator.randint(2, 6)):
        venue = venue_names[0] if generator.random() < 0.6 else generator.choice(venue_names[1:])
        side = generator.choice(("BUY", generator.choice(("SELL", "SELL_SHORT", "SELL_SHORT_EXEMPT"))))
        margin_ticks = 25 if generator.random() < 0.99 else -25
        quantity = min(1000, int(10 * generator.paretovariate(1.5)))
        limit_ticks = REFERENCE_TICKS + (margin_ticks if side == "BUY" else -margin_ticks)
        legs.append(Leg(venue, f"S{int(1000 ** generator.random()) - 1:04d}", side, quantity, limit_ticks))
    return legs


def compute_net_limit_ticks(key: GroupKey, legs: list[Leg]) -> int | None:
    """A quarter of the IDs get a net limit near the median cost, which is 1 tick per lot above the reference."""
    if key.group_id[0] not in "0123":
        return None
    return sum(leg.quantity * ((REFERENCE_TICKS if leg.side == "BUY" else -REFERENCE_TICKS) + 1) for leg in legs)


class Workload:
    def __init__(
        self,
        deployment: Deployment,
        driver: JavaDriver,
        writer: RecordWriter,
        seed: int,
        token_name: str = ADMIN_TOKEN_NAME,
    ) -> None:
        nodes, token, tls = deployment.api_processes, driver.token, deployment.tls
        self.legs_by_key: dict[GroupKey, list[Leg]] = {}
        self._token_name = token_name
        self._venue_names = [name for name in deployment.venue_names if name != CLOSABLE_VENUE]
        self._writer = writer
        self._random = random.Random(seed)
        self._fix_clients = [FixClient(node, token, tls) for node in nodes]
        self._feed_clients: list[FeedClient] = [HttpClient(node, token, tls) for node in nodes]
        self._feed_clients += [JavaClient(driver, node.name) for node in deployment.coordinators]
        self._clients: list[Client] = [*self._feed_clients, *self._fix_clients]
        self._open_request_counts = dict.fromkeys(self._clients, 0)
        self._is_quiescent = False

    async def run(self, rate: float, stop: asyncio.Future[object], drained: Barrier, feed_interface: str) -> None:
        """Offers `rate` groups/s until `stop` completes, then reads every ID once more."""
        feed_task = asyncio.create_task(self._follow_feed(feed_interface))
        await self.offer_load(rate, stop)
        # The feed has the groups of every workload, so it ends only after the last submission of any.
        await asyncio.to_thread(drained.wait, DRAIN_TIMEOUT_S)
        await asyncio.sleep(QUIESCENCE_DELAY_S)
        self._is_quiescent = True
        await self.request_all_groups(is_resubmission=False)
        await asyncio.wait_for(feed_task, FEED_TIMEOUT_S)
        self.close()

    async def offer_load(
        self,
        rate: float,
        stop: asyncio.Future[object],
        change_key: Callable[[GroupKey], GroupKey] = lambda key: key,
        change_legs: Callable[[list[Leg]], list[Leg]] = lambda legs: legs,
    ) -> None:
        """Returns when `stop` has completed and every request has its reply."""
        async with asyncio.TaskGroup() as tasks:
            next_start_s = time.time()
            while not stop.done():
                key = change_key(self._generate_key())
                self.legs_by_key[key] = change_legs(generate_legs(self._random, self._venue_names))
                tasks.create_task(self._exercise_group(key, stop))
                next_start_s += self._random.expovariate(rate)
                if next_start_s > time.time():
                    await asyncio.sleep(next_start_s - time.time())
                while time.time() - next_start_s > MAX_SCHEDULE_LAG_S and not stop.done():
                    next_start_s = time.time()
                    await asyncio.sleep(0)

    async def request_all_groups(self, is_resubmission: bool) -> None:
        """Resubmits or reads each group of this workload once."""
        entries = iter(list(self.legs_by_key.items()))

        async def request_remaining_groups() -> None:
            for key, legs in entries:
                async with asyncio.timeout(DRAIN_TIMEOUT_S):
                    while await self._send_request(key, legs if is_resubmission else None, None) == "NOT_SENT":
                        await asyncio.sleep(0.02)

        await asyncio.gather(*(request_remaining_groups() for _ in range(64)))

    async def read_whole_feed(self) -> None:
        """The cluster must be quiescent."""
        self._is_quiescent = True
        await asyncio.wait_for(self._follow_feed("http"), FEED_TIMEOUT_S)

    def close(self) -> None:
        for client in self._fix_clients:
            client.close()

    def _generate_key(self) -> GroupKey:
        suffix = "".join(self._random.choices(PRINTABLE_ASCII, k=self._random.choice((0, 0, 0, 3, 28))))
        account = f"A{BACKGROUND_ACCOUNT_COUNT + int(UNRESTRICTED_ACCOUNT_COUNT ** self._random.random()) - 1:04d}"
        return GroupKey(account, f"{uuid.uuid4()}{suffix}", self._random.choice((None, None, OPEN_TRADE_DATE)))

    def _generate_tag(self) -> str:
        """Each submission has its own tag, or none, so an outcome's tag identifies the one that started the group."""
        return "".join(self._random.choices(PRINTABLE_ASCII, k=self._random.choice((0, 8, 8, 8, 128))))

    async def _exercise_group(self, key: GroupKey, stop: asyncio.Future[object]) -> None:
        legs = self.legs_by_key[key]
        conflicting_legs = [*legs[:-1], legs[-1]._replace(quantity=legs[-1].quantity + 1)]
        created_s = time.time()

        async def send_follow_up(delay_s: float) -> None:
            await asyncio.wait([stop], timeout=delay_s)
            await self._send_request(key, self._random.choice((None, None, legs, conflicting_legs)), created_s)

        async with asyncio.TaskGroup() as tasks:
            if self._random.random() < 0.5:
                tasks.create_task(send_follow_up(self._random.choice((0, self._random.uniform(0, 0.04)))))
            status = await self._send_request(key, legs, None)
            for attempt_index in range(MAX_RESUBMISSION_COUNT):
                # A group that is abandoned after a refusal tests that the refusal started nothing.
                if status in FINAL_STATUSES or (status == "REFUSED" and self._random.random() < 0.7):
                    break
                await asyncio.sleep(self._random.uniform(0, 0.2 * 2**attempt_index))
                status = await self._send_request(key, legs, created_s)
            await self._send_request(key, None, None)
            if self._random.random() < 0.3:
                await send_follow_up(self._random.uniform(0, MAX_FOLLOW_UP_DELAY_S))

    async def _send_request(self, key: GroupKey, legs: list[Leg] | None, created_s: float | None) -> str:
        """Submits `legs`, or reads the status if they are None. `created_s` marks a resubmission."""
        client = self._random.choice(self._clients)
        if self._open_request_counts[client] >= MAX_OPEN_REQUESTS_PER_CLIENT:
            return "NOT_SENT"
        self._open_request_counts[client] += 1
        start_s, timeout_ms = time.time(), DEFAULT_START_TIMEOUT_MS
        net_limit_ticks = compute_net_limit_ticks(key, self.legs_by_key[key])
        tag = self._generate_tag() if legs else ""
        if legs is None:
            kind, reply = "final_status" if self._is_quiescent else "status", await client.get_status(key)
        elif isinstance(client, FixClient):
            kind = "resend" if created_s else "submit"
            reply = await client.submit_group(key, legs, created_s, net_limit_ticks, tag)
        else:
            if self._random.random() < 0.1:
                timeout_ms = SHORT_START_TIMEOUT_MS
            kind, reply = "submit", await client.submit_group(key, legs, timeout_ms, net_limit_ticks, tag)
        self._open_request_counts[client] -= 1
        if reply.status != "NOT_SENT":
            operation = Operation(
                key, kind, client.interface, client.node, start_s, time.time(), legs, reply, timeout_ms, created_s
            )
            operation.net_limit_ticks, operation.token_name, operation.sent_tag = net_limit_ticks, self._token_name, tag
            self._writer.write(operation)
        return reply.status

    async def _follow_feed(self, interface: str) -> None:
        """Follows one cursor through all nodes in turn, until the end of a quiescent cluster's feed."""
        cursor = ""
        for client in itertools.cycle(client for client in self._feed_clients if client.interface == interface):
            was_quiescent, start_s = self._is_quiescent, time.time()
            page = await client.read_feed(cursor)
            if page:
                cursor, end_s = page.cursor, time.time()
                for key, reply in page.outcomes:
                    self._writer.write(Operation(key, "feed", interface, client.node, start_s, end_s, None, reply))
                if page.is_at_end and was_quiescent:
                    return
            if not page or page.is_at_end:
                await asyncio.sleep(0.02)
