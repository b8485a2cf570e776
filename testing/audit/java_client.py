"""Calls the Java client through a JavaDriver.java subprocess."""

import asyncio
import itertools
import json
import os
from pathlib import Path

from deployment import Deployment
from records import DEFAULT_START_TIMEOUT_MS, FeedPage, GroupKey, Json, Leg, Reply, parse_reply

MAX_LINE_BYTES = 1 << 28
# A feed page has up to about 2 MB, and the event loop reads the pipe once per iteration.
PIPE_BYTES = 1 << 20
CALL_TIMEOUT_S = 60


def parse_batch(batch: Json) -> FeedPage:
    outcomes = [(GroupKey(*key), parse_reply(reply)) for key, reply in batch["outcomes"]]
    return FeedPage(outcomes, batch["cursor"], batch["atEnd"])


class JavaDriver:
    def __init__(self, process: asyncio.subprocess.Process, token: str) -> None:
        assert process.stdin and process.stdout
        self.token = token
        self._process = process
        self._stdin = process.stdin
        self._request_ids = itertools.count()
        self._results: dict[int, asyncio.Future[Json]] = {}
        self._reader_task = asyncio.create_task(self._read_results(process.stdout))

    @classmethod
    async def start_process(cls, deployment: Deployment, token: str) -> "JavaDriver":
        java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
        options = ["-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED", "-cp", f"{deployment.home}/lib/*"]
        source = Path(__file__).with_name("JavaDriver.java")
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            java, *options, source, stdin=pipe, stdout=pipe, limit=MAX_LINE_BYTES, pipesize=PIPE_BYTES
        )
        driver = cls(process, token)
        seeds = [(node.host, node.port) for node in deployment.coordinators]
        ca_file = str(deployment.ca_file) if deployment.tls else None
        driver._write_line({"seeds": seeds, "token": token, "caFile": ca_file})
        if error := (await driver.call_method("connect")).get("error"):
            await driver.close()
            raise ConnectionError(f"the Java client did not connect to the seeds {seeds}: {error}")
        return driver

    async def call_method(self, method: str, **arguments: object) -> Json:
        request_id = next(self._request_ids)
        result = self._results[request_id] = asyncio.get_running_loop().create_future()
        self._write_line({"requestId": request_id, "method": method, **arguments})
        # The client documents that every future completes, so a timeout fails the audit.
        async with asyncio.timeout(CALL_TIMEOUT_S):
            return await result

    async def close(self) -> None:
        self._stdin.close()
        await self._process.wait()
        await self._reader_task

    def _write_line(self, document: Json) -> None:
        self._stdin.write(json.dumps(document).encode() + b"\n")

    async def _read_results(self, stdout: asyncio.StreamReader) -> None:
        async for line in stdout:
            response = json.loads(line)
            self._results.pop(response["requestId"]).set_result(response["result"])


class JavaClient:
    """Reads statuses at `node`. The library routes submissions and feed reads itself."""

    interface = "java"

    def __init__(self, driver: JavaDriver, node: str) -> None:
        self.node = node
        self._driver = driver

    async def submit_group(
        self,
        key: GroupKey,
        legs: list[Leg],
        timeout_ms: int = DEFAULT_START_TIMEOUT_MS,
        net_limit_ticks: int | None = None,
        tag: str = "",
    ) -> Reply:
        options = {"timeoutMs": timeout_ms, "netLimitTicks": net_limit_ticks, "tag": tag}
        return parse_reply(await self._driver.call_method("submit", key=key, legs=legs, **options))

    async def get_status(self, key: GroupKey) -> Reply:
        return parse_reply(await self._driver.call_method("status", key=key, node=int(self.node[1:])))

    async def read_feed(self, cursor: str) -> FeedPage | None:
        page = await self._driver.call_method("feed", cursor=cursor)
        return None if "error" in page else parse_batch(page)
