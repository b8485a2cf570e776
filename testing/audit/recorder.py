"""Runs the workloads, the operator's controls, the streams and the outage monitor, each in its own process."""

import asyncio
import gc
import json
import multiprocessing
import re
import resource
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import closing, contextmanager, suppress
from multiprocessing.synchronize import Barrier, Event
from pathlib import Path
from typing import TypeVar

from background import export_background_feed, offer_background_load
from controls import record_controls
from credit import record_credit
from deployment import Deployment, Process
from http_client import CONNECTION_ERRORS, HttpClient
from java_client import JavaDriver
from records import BACKGROUND_ACCOUNT_COUNT, FEED_INTERFACES, TRADER_TOKEN_NAME, Outage, RecordWriter
from streams import record_streams
from workload import Workload

Result = TypeVar("Result")
PROBE_INTERVAL_S = 0.05
PROBE_TIMEOUT_S = 0.4
START_TIMEOUT_S = 120
METRICS_INTERVAL_S = 2
# Clients and ledgers cannot show that these mechanisms ran. The counters prove only that, and no promise.
MECHANISM_METRICS = {
    "queuedStarts": r"groups_queued\w*",
    "repeatedReserves": r"repeated_reserves\w*",
    "ballots": r'events_total\{event="ballot_started"\}',
}


async def is_port_closed(process: Process) -> bool:
    try:
        _, writer = await asyncio.wait_for(asyncio.open_connection(process.host, process.port), PROBE_TIMEOUT_S)
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    writer.close()
    return False


async def monitor_process(deployment: Deployment, process: Process, writer: RecordWriter, stop: Event) -> None:
    client = HttpClient(process, "", deployment.metrics_tls)
    outage, last_success_s = None, time.time()
    while not stop.is_set():
        start_s = time.time()
        try:
            await client.send_request("GET", "/health", timeout_s=PROBE_TIMEOUT_S)
        except CONNECTION_ERRORS as error:
            outage = outage or Outage(process.name, last_success_s, start_s, start_s, float("inf"), False)
            if isinstance(error, ConnectionRefusedError):
                if not outage.is_restart:
                    outage.is_restart, outage.certain_start_s = True, time.time()
                # A starting node can serve its shards for seconds before its HTTP port listens.
                if await is_port_closed(process):
                    outage.certain_end_s = start_s
        else:
            if outage:
                outage.end_s = time.time()
                writer.write(outage)
            outage, last_success_s = None, start_s
        await asyncio.sleep(PROBE_INTERVAL_S)
    if outage:
        raise RuntimeError(f"process {process.name} was unreachable at the end of the recording")


async def sample_mechanisms(client: HttpClient, max_counts: dict[str, int], stop: Event) -> None:
    """A counter restarts with its process, so `max_counts` keeps the highest sample of each."""
    while not stop.is_set():
        with suppress(*CONNECTION_ERRORS):
            _, body = await client.send_request("GET", "/metrics", timeout_s=METRICS_INTERVAL_S)
            for name, pattern in MECHANISM_METRICS.items():
                values = re.findall(rf"^leglock_{pattern} (\S+)", body.decode(), re.MULTILINE)
                max_counts[name] = max(max_counts[name], int(sum(map(float, values))))
        await asyncio.sleep(METRICS_INTERVAL_S)


async def monitor_cluster(deployment: Deployment, output_directory: Path, stop: Event) -> None:
    max_counts = dict.fromkeys(MECHANISM_METRICS, 0)
    with closing(RecordWriter(output_directory / "outages-probed.jsonl")) as writer:
        async with asyncio.TaskGroup() as tasks:
            for process in deployment.processes:
                tasks.create_task(monitor_process(deployment, process, writer, stop))
                tasks.create_task(sample_mechanisms(HttpClient(process, "", deployment.metrics_tls), max_counts, stop))
    (output_directory / "mechanisms.json").write_text(json.dumps(max_counts))


async def record_workload(
    deployment: Deployment,
    path: Path,
    rate: float,
    seed: int,
    feed_interface: str,
    trader_token: str,
    start: Barrier,
    stop: Event,
    drained: Barrier,
) -> None:
    driver = await JavaDriver.start_process(deployment, trader_token)
    start.wait()
    with closing(RecordWriter(path)) as writer:
        stop_task = asyncio.ensure_future(asyncio.to_thread(stop.wait))
        workload = Workload(deployment, driver, writer, seed, TRADER_TOKEN_NAME)
        await workload.run(rate, stop_task, drained, feed_interface)
    await driver.close()


def run_coroutine(function: Callable[..., Coroutine[None, None, Result]], *arguments: object) -> Result:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    gc.set_threshold(100_000)
    return asyncio.run(function(*arguments))


@contextmanager
def record_history(
    deployment: Deployment, output_directory: Path, rate: float, background_rate: float, seed: int
) -> Iterator[None]:
    """Offers `rate` plus `background_rate` groups/s for the duration of the `with` block."""
    context = multiprocessing.get_context("fork")
    workload_count = len(FEED_INTERFACES)
    start, stop = context.Barrier(workload_count + 4, timeout=START_TIMEOUT_S), context.Event()
    trader_token = deployment.create_token(TRADER_TOKEN_NAME, f"A{BACKGROUND_ACCOUNT_COUNT:04d}-A2999")
    risk_token = deployment.create_token("risk", "all", "--role", "risk")
    shared = (trader_token, start, stop, context.Barrier(workload_count + 3))
    calls: list[tuple[object, ...]] = [(monitor_cluster, deployment, output_directory, stop)]
    calls.append((record_controls, deployment, output_directory, seed, risk_token, *shared))
    calls.append((record_credit, deployment, output_directory, seed, *shared))
    calls.append((record_streams, deployment, output_directory, *shared))
    for index, interface in enumerate(FEED_INTERFACES):
        path, workload_seed = output_directory / f"history-{index}.jsonl", seed * workload_count + index
        calls.append((record_workload, deployment, path, rate / workload_count, workload_seed, interface, *shared))
    processes = [context.Process(target=run_coroutine, args=call, daemon=True) for call in calls]
    for process in processes:
        process.start()
    try:
        start.wait()
        with offer_background_load(deployment, output_directory, background_rate):
            yield
    finally:
        stop.set()
        for process in processes:
            process.join()
    if any(process.exitcode for process in processes):
        raise RuntimeError(f"the recording processes exited with codes {[process.exitcode for process in processes]}")
    if background_rate:
        export_background_feed(deployment, output_directory)
