"""Follows the pushed feed through a recording: one HTTP event stream and one Java subscription."""

import asyncio
import itertools
import json
import sys
import time
from collections.abc import AsyncIterator
from contextlib import closing, suppress
from multiprocessing.synchronize import Barrier, Event
from pathlib import Path

from deployment import Deployment, Process
from http_client import CONNECTION_ERRORS, parse_page
from java_client import JavaDriver, parse_batch
from records import FeedPage, Operation, RecordWriter
from workload import DRAIN_TIMEOUT_S, FEED_TIMEOUT_S

# A stream has an event at least once a second.
SILENCE_TIMEOUT_S = 2
CHUNK_TIMEOUT_S = 10
FALLBACK_DURATION_S = 2
POLL_INTERVAL_S = 0.02
# This long without an outcome ends the recording of a drained cluster's stream. A later one counts as missing.
FINAL_IDLE_S = 8

# The gateway's name, if it is known, the time at which the stream was opened, and the batch.
Delivery = tuple[str | None, float, FeedPage]


async def read_event_texts(reader: asyncio.StreamReader) -> AsyncIterator[str]:
    """Splits a chunked response body into events."""
    pending = b""
    while chunk_size := int(await asyncio.wait_for(reader.readuntil(b"\r\n"), SILENCE_TIMEOUT_S), 16):
        chunk = await asyncio.wait_for(reader.readexactly(chunk_size + 2), CHUNK_TIMEOUT_S)
        *events, pending = (pending + chunk[:-2]).split(b"\n\n")
        for event in events:
            yield event.decode()


async def read_events(deployment: Deployment, process: Process, token: str, cursor: str) -> AsyncIterator[FeedPage]:
    """Returns at an error response, and raises one of CONNECTION_ERRORS if the gateway disconnects or is silent."""
    async with asyncio.timeout(SILENCE_TIMEOUT_S):
        reader, writer = await asyncio.open_connection(process.host, process.http_port, ssl=deployment.tls)
    try:
        headers = [f"Host: {process.host}", f"Authorization: Bearer {token}"]
        headers += [f"Last-Event-ID: {cursor}"] if cursor else []
        writer.write("\r\n".join(["GET /v1/outcomes/stream HTTP/1.1", *headers, "", ""]).encode())
        if (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), SILENCE_TIMEOUT_S)).split()[1] != b"200":
            return
        async for text in read_event_texts(reader):
            fields = dict(line.split(": ", 1) for line in text.strip("\n").split("\n"))
            if "event" not in fields:
                page = parse_page(json.loads(fields["data"]))
                if fields["id"] != page.cursor:
                    raise ValueError(f"the event's id {fields['id']} is not its cursor {page.cursor}")
                yield page
    finally:
        writer.transport.abort()


async def follow_event_stream(deployment: Deployment, token: str) -> AsyncIterator[Delivery]:
    """Stays at the first gateway until it fails, so that its death ends a live stream. The others take turns."""
    cursor, (preferred, *fallbacks) = "", deployment.api_processes
    for fallback in itertools.cycle(fallbacks):
        for process in (preferred, fallback):
            start_s = time.time()
            with suppress(*CONNECTION_ERRORS):
                async for page in read_events(deployment, process, token, cursor):
                    cursor = page.cursor
                    yield process.name, start_s, page
                    if process is fallback and time.time() - start_s > FALLBACK_DURATION_S:
                        break
            await asyncio.sleep(POLL_INTERVAL_S)


async def follow_subscription(driver: JavaDriver) -> AsyncIterator[Delivery]:
    """Subscribes once. The library must resume by itself."""
    start_s = time.time()
    await driver.call_method("subscribe")
    while True:
        for event in (await driver.call_method("poll"))["events"]:
            if "error" in event:
                raise RuntimeError(f"the Java subscription ended: {event['error']}")
            yield None, start_s, parse_batch(event)
        # The listener of an idle cluster gets no batch.
        yield None, start_s, FeedPage([], "", False)
        await asyncio.sleep(POLL_INTERVAL_S)


async def record_stream(
    interface: str, deliveries: AsyncIterator[Delivery], writer: RecordWriter, drained: asyncio.Event
) -> None:
    active_s = time.time()
    async for node, start_s, page in deliveries:
        end_s = time.time()
        for key, reply in page.outcomes:
            writer.write(Operation(key, "stream", interface, node, start_s, end_s, None, reply))
        if page.outcomes or not drained.is_set():
            active_s = end_s
        elif end_s - active_s > FINAL_IDLE_S:
            return


async def record_streams(
    deployment: Deployment, directory: Path, trader_token: str, start: Barrier, stop: Event, drained: Barrier
) -> None:
    driver = await JavaDriver.start_process(deployment, trader_token)
    start.wait()
    all_drained = asyncio.Event()
    streams = {"http": follow_event_stream(deployment, trader_token), "java": follow_subscription(driver)}
    with closing(RecordWriter(directory / "history-streams.jsonl")) as writer:
        recording = asyncio.gather(*(record_stream(*entry, writer, all_drained) for entry in streams.items()))
        recording.add_done_callback(lambda _: print(f"{time.time():.3f} streams ended: {recording}", file=sys.stderr))
        await asyncio.to_thread(stop.wait)
        await asyncio.to_thread(drained.wait, DRAIN_TIMEOUT_S)
        all_drained.set()
        await asyncio.wait_for(recording, FEED_TIMEOUT_S)
    await driver.close()
