"""Replaces every coordinator's disk under load, follows the runbook's recovery, and checks each group."""

import asyncio
import json
import shutil
import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass, replace
from pathlib import Path
from urllib.parse import urlencode

from checks import DELIVERY_MARGIN_S, check_atomicity, check_ledger, check_net_limit
from controls import LIMITED_ACCOUNT
from deployment import Deployment, start_local_cluster
from evidence import GroupEvidence, load_evidence
from http_client import HttpClient, format_group
from java_client import JavaDriver
from recorder import run_coroutine
from records import LIMITED_LEG_QUANTITY, GroupKey, Json, Leg, RecordWriter, Reply
from report import count_violations
from workload import QUIESCENCE_DELAY_S, Workload

PHASE_DURATION_S = 5
REVOKED_TOKEN_NAME = "revoked"


@dataclass
class RestoreTimes:
    backup_start_s: float
    loss_s: float
    recovery_s: float


def replace_disks_and_restore(deployment: Deployment, directory: Path, disk: str) -> RestoreTimes:
    node_names, venues = [node.name for node in deployment.coordinators], ",".join(deployment.venue_names)
    time.sleep(PHASE_DURATION_S)
    if disk == "old":
        deployment.kill_processes(node_names)
        for name in node_names:
            shutil.copytree(deployment.directory / "data" / name, directory / "old-disks" / name)
        deployment.run_command("cluster", "up")
        time.sleep(PHASE_DURATION_S)
    deployment.run_command("token", "revoke", REVOKED_TOKEN_NAME)
    deployment.run_command("limit", "set", LIMITED_ACCOUNT, "--max-quantity", str(LIMITED_LEG_QUANTITY))
    backup_start_s = time.time()
    deployment.run_command("backup", str(directory / "backup"))
    time.sleep(PHASE_DURATION_S)
    deployment.kill_processes(node_names)
    loss_s = time.time()
    for name in node_names:
        shutil.rmtree(deployment.directory / "data" / name)
        if disk == "old":
            (directory / "old-disks" / name).rename(deployment.directory / "data" / name)
    try:
        deployment.run_command("cluster", "up")
    except RuntimeError as error:
        if "BEHIND_VENUE" not in str(error):
            raise
    else:
        raise RuntimeError(f"cluster up succeeded although every node has an {disk} disk")
    time.sleep(PHASE_DURATION_S)
    deployment.run_command("cluster", "down", "--only", venues)
    (directory / "findings.jsonl").write_text(deployment.run_command("recover", "--backup", str(directory / "backup")))
    deployment.run_command("cluster", "up")
    deployment.wait_until_ready()
    deployment.run_command("reconcile")
    recovery_s = time.time()
    deployment.run_command("kill-switch", "off")
    time.sleep(PHASE_DURATION_S)
    return RestoreTimes(backup_start_s, loss_s, recovery_s)


async def collect_cursors(deployment: Deployment, stop: asyncio.Future[RestoreTimes]) -> list[tuple[float, str]]:
    """Follows the feed until `stop` completes, and returns each cursor with the time of its reply."""
    cursors = [(0.0, "")]
    with closing(HttpClient(deployment.gateway, deployment.admin_token, deployment.tls)) as client:
        while not stop.done():
            if page := await client.read_feed(cursors[-1][1]):
                cursors.append((time.time(), page.cursor))
            await asyncio.sleep(0.5)
    return cursors


async def check_restored_controls(deployment: Deployment, revoked_token: str, old_cursor: str) -> list[str]:
    """Returns the violated rules. The revocation and the limit precede the backup, and the cursor the loss."""
    rules = []
    legs = [Leg(venue, "S0001", "BUY", LIMITED_LEG_QUANTITY + 1, 1) for venue in deployment.venue_names[:2]]
    group = format_group(GroupKey(LIMITED_ACCOUNT, "over-limit"), legs)
    feed_path = f"/v1/outcomes?{urlencode({'cursor': old_cursor})}"
    for process in deployment.api_processes:
        for rule, token, request, expected_code in (
            ("restore.revocation_lost", revoked_token, ("GET", "/v1/outcomes"), "UNAUTHENTICATED"),
            ("restore.limit_lost", deployment.admin_token, ("POST", "/v1/groups", group), "LIMIT_EXCEEDED"),
            ("restore.old_cursor_accepted", deployment.admin_token, ("GET", feed_path), "INVALID"),
        ):
            with closing(HttpClient(process, token, deployment.tls)) as client:
                if json.loads((await client.send_request(*request))[1]).get("code") != expected_code:
                    rules.append(rule)
    return rules


async def record_restore(
    deployment: Deployment, directory: Path, rate: float, seed: int, disk: str
) -> tuple[RestoreTimes, list[str]]:
    """Also returns the result of `check_restored_controls`."""
    token = deployment.create_token(REVOKED_TOKEN_NAME, "all")
    driver = await JavaDriver.start_process(deployment, deployment.admin_token)
    with closing(RecordWriter(directory / "history-0.jsonl")) as writer:
        with closing(Workload(deployment, driver, writer, seed)) as workload:
            procedure = asyncio.create_task(asyncio.to_thread(replace_disks_and_restore, deployment, directory, disk))
            load = workload.offer_load(rate, procedure)
            cursors, _ = await asyncio.gather(collect_cursors(deployment, procedure), load)
            times = procedure.result()
            for is_resubmission in (True, False):
                await workload.request_all_groups(is_resubmission)
            await asyncio.sleep(QUIESCENCE_DELAY_S)
            await workload.read_whole_feed()
    await driver.close()
    old_cursor = [cursor for read_s, cursor in cursors if read_s < times.loss_s][-1]
    return times, await check_restored_controls(deployment, token, old_cursor)


def check_restored_group(group: GroupEvidence, times: RestoreTimes) -> Iterator[str]:
    """An abort after the backup may lose its reason and legs. If no venue recorded it, its ID may start again."""
    earlier = [outcome for outcome in group.list_outcomes() if outcome.end_s < times.loss_s]
    later = replace(group, operations=[entry for entry in group.operations if entry.start_s > times.loss_s])
    yield from check_atomicity(later)
    yield from check_net_limit(group)
    yield from check_ledger(group)
    is_backed_up = any(outcome.end_s < times.backup_start_s for outcome in earlier)
    is_in_ledger = any(event.time_s < times.loss_s for event in group.events)
    if (is_backed_up or is_in_ledger) and any(entry.reply.status == "NOT_FOUND" for entry in later.operations):
        yield "restore.id_forgotten"
    stopped_s = times.loss_s + DELIVERY_MARGIN_S
    if any(stopped_s < event.time_s < times.recovery_s for event in group.list_events("RESERVED")):
        yield "restore.reserved_before_resumption"
    feed_count = sum(operation.kind == "feed" for operation in group.operations)
    if feed_count != 1 and (is_backed_up or later.has_begun()):
        yield "restore.not_once_in_feed"
    replies = [outcome.reply for outcome in group.list_outcomes()]
    if is_backed_up and len({(reply.status, reply.code) for reply in replies}) > 1:
        yield "restore.backed_up_outcome_changed"
    for field_name in ("tag", "abort_amount"):
        if is_backed_up and len({getattr(reply, field_name) for reply in replies} - {None}) > 1:
            yield f"restore.backed_up_{field_name}_changed"
    ledger_fills = sorted(fill for event in group.list_executions() for fill in event.fills)
    for outcome in group.list_outcomes():
        reply = outcome.reply
        if is_in_ledger or reply.status == "COMMITTED" or outcome.start_s > times.loss_s:
            if (reply.status == "COMMITTED") != bool(ledger_fills) or reply.fills not in (None, ledger_fills):
                yield "restore.outcome_differs_from_ledger"


def generate_restore_mutants(group: GroupEvidence, times: RestoreTimes) -> Iterator[tuple[str, GroupEvidence]]:
    """`group` was committed before the backup."""
    feed_entry = group.operations[-1]
    for rule, reply in (
        ("restore.id_forgotten", Reply("NOT_FOUND")),
        ("restore.not_once_in_feed", feed_entry.reply),
        ("restore.backed_up_outcome_changed", Reply("ABORTED", "REASON_LOST")),
        ("restore.backed_up_tag_changed", replace(feed_entry.reply, tag="other")),
        ("restore.backed_up_abort_amount_changed", replace(feed_entry.reply, abort_amount="availableQuantity 1")),
        ("restore.outcome_differs_from_ledger", replace(feed_entry.reply, fills=[])),
    ):
        yield rule, replace(group, operations=[*group.operations, replace(feed_entry, reply=reply)])
    yield "P1.executed_twice", replace(group, events=group.events * 2)
    late_events = [replace(event, time_s=times.recovery_s - 1) for event in group.events]
    yield "restore.reserved_before_resumption", replace(group, events=late_events)


def audit_restore(home: Path, directory: Path, rate: float, seed: int, disk: str) -> Json:
    with start_local_cluster(home, directory / "cluster", "--venues", "4") as (deployment, _):
        times, control_rules = run_coroutine(record_restore, deployment, directory, rate, seed, disk)
    (directory / "ledger.jsonl").write_text(deployment.run_command("ledger", "export"))
    groups, _ = load_evidence(directory)
    violations = count_violations(directory, groups, lambda group: set(check_restored_group(group, times)))
    violations.update(control_rules)
    phase_ends_s = {"beforeBackup": times.backup_start_s, "afterBackup": times.recovery_s, "afterRebuild": float("inf")}
    commits_by_phase: dict[str, list[GroupEvidence]] = {phase: [] for phase in phase_ends_s}
    for group in groups.values():
        if group.list_executions() and (outcomes := group.list_outcomes()):
            phase = next(phase for phase, end_s in phase_ends_s.items() if outcomes[0].end_s < end_s)
            commits_by_phase[phase].append(group)
    candidates = commits_by_phase["beforeBackup"][:1]
    mutants = [mutant for group in candidates for mutant in generate_restore_mutants(group, times)]
    missed_rules = [rule for rule, mutant in mutants if rule not in check_restored_group(mutant, times)]
    return {
        "passed": not violations and not missed_rules and all(commits_by_phase.values()),
        "violations": violations,
        "plantedViolations": {"count": len(mutants), "missed": missed_rules},
        "groupCount": len(groups),
        "commits": {phase: len(commits) for phase, commits in commits_by_phase.items()},
        "times": vars(times),
    }
