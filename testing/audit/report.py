"""Applies the checks to a recording, and counts what the recording exercised."""

import gc
import itertools
import json
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from checks import TERMINATION_BOUND_S, check_group, list_lock_intervals
from credit_checks import audit_credit
from deployment import SIDE_GATEWAY_NAME
from evidence import GroupEvidence, load_evidence, read_documents, read_restrictions
from mutations import generate_mutants, is_mutation_candidate
from records import FEED_INTERFACES, GroupKey, Json
from restriction_checks import CODE_BY_KIND
from timeline import Timeline, intersect_pairs

MAX_EXAMPLES_PER_RULE = 5
REQUIRED_COUNTS = (
    "commitsAfterLastOutage",
    "gatewayProcessCommits",
    "mechanisms",
    "restrictionReplies",
    "lookedUpRefusals",
    "netLimits",
    "tags",
    "abortAmounts",
    "streamedWhileGatewaysDead",
    "credit",
    "lowerRoleLifts",
)
GATEWAY_NAMES = ("G0", "G1")


def count_outcome_details(groups: list[GroupEvidence], timeline: Timeline) -> Json:
    tags = {"returned": 0, "resubmittedWithAnother": 0}
    amounts = {"availableQuantity": 0, "quotedNetCost": 0}
    streamed_counts = dict.fromkeys(FEED_INTERFACES, 0)
    deaths = [outage for outage in timeline.outages if outage.process in GATEWAY_NAMES and outage.is_restart]
    intervals = [(outage.certain_start_s, outage.certain_end_s) for outage in deaths]
    joint_deaths = intersect_pairs(itertools.combinations(intervals, 2))
    for group in groups:
        replies = [outcome.reply for outcome in group.list_outcomes()]
        tags["returned"] += any(reply.tag for reply in replies)
        tags["resubmittedWithAnother"] += any(
            entry.reply.tag not in (None, entry.sent_tag) for entry in group.list_submissions()
        )
        for name in amounts:
            amounts[name] += any(name in (reply.abort_amount or "") for reply in replies)
        for entry in group.operations:
            if entry.kind == "stream" and any(start_s < entry.end_s < end_s for start_s, end_s in joint_deaths):
                streamed_counts[entry.interface] += 1
    return {"tags": tags, "abortAmounts": amounts, "streamedWhileGatewaysDead": streamed_counts}


def count_coverage(groups: list[GroupEvidence], timeline: Timeline) -> Json:
    counts: Counter[str] = Counter()
    replies: Counter[str] = Counter()
    quorum_loss_replies: Counter[str] = Counter()
    commits_after_recovery = dict.fromkeys(("java", "http", "fix"), 0)
    gateway_commits = {f"{node} {name}": 0 for node in (*GATEWAY_NAMES, SIDE_GATEWAY_NAME) for name in ("http", "fix")}
    certain_outages = [outage for outage in timeline.outages if outage.certain_start_s < outage.certain_end_s]
    recovery_s = max((outage.end_s for outage in certain_outages), default=float("inf"))
    max_lock_s, submitted_times_s = 0.0, []
    # FIX has no reply for a revoked token: the gateway ends the session.
    restriction_replies = {f"{name} {code}": 0 for name in commits_after_recovery for code in CODE_BY_KIND.values()}
    del restriction_replies["fix UNAUTHENTICATED"]
    looked_up_refusals = dict.fromkeys(("java", "http"), 0)
    net_limits = {"committed": 0, "exceeded": 0}
    for group in groups:
        for operation in group.operations:
            if (name := f"{operation.interface} {operation.reply.code}") in restriction_replies:
                restriction_replies[name] += 1
            if operation.reply.looked_up:
                looked_up_refusals[operation.interface] += 1
        if any(submission.net_limit_ticks is not None for submission in group.list_submissions()):
            net_limits["committed"] += bool(group.list_executions())
            net_limits["exceeded"] += any(entry.reply.code == "NET_LIMIT_EXCEEDED" for entry in group.operations)
        counts[next((outcome.reply.status.lower() for outcome in group.list_outcomes()), "neverStarted")] += 1
        counts["ledgerLines"] += len(group.events)
        counts["inDoubt"] += bool(group.list_events("IN_DOUBT"))
        reserved_indexes = {event.leg_index for event in group.list_events("RESERVED") if not event.is_discarded}
        counts["restoredLegs"] += sum(event.leg_index not in reserved_indexes for event in group.list_executions())
        replies.update(f"{entry.interface} {entry.kind} {entry.reply.status}" for entry in group.operations)
        for venue, start_s, end_s in list_lock_intervals(group, timeline):
            counts["locksOverBound"] += end_s - start_s > TERMINATION_BOUND_S
            if end_s - start_s > max_lock_s:
                peers = {leg.venue for leg in group.find_stored_legs() or []}
                max_lock_s = max(max_lock_s, timeline.compute_longest_availability_s(venue, peers, start_s, end_s))
        first = min(group.list_submissions(), key=lambda submission: submission.start_s, default=None)
        if first:
            submitted_times_s.append(first.start_s)
        if first and first.start_s > recovery_s and first.reply.status == "COMMITTED":
            commits_after_recovery[first.interface] += 1
        if first and (name := f"{first.node} {first.interface}") in gateway_commits:
            gateway_commits[name] += first.reply.status == "COMMITTED"
        for start_s, end_s in timeline.certain_quorum_losses:
            if first and start_s < first.start_s < end_s:
                quorum_loss_replies[first.reply.status if first.end_s < end_s else "answeredLater"] += 1
    return {
        "groups": {"total": len(groups), **counts},
        "groupsPerSecond": round(len(submitted_times_s) / (max(submitted_times_s) - min(submitted_times_s))),
        "restarts": Counter(outage.process for outage in timeline.outages if outage.is_restart),
        "maxLockWithQuorumMs": round(max_lock_s * 1000),
        "newGroupsWithoutQuorum": quorum_loss_replies,
        "commitsAfterLastOutage": commits_after_recovery,
        "gatewayProcessCommits": gateway_commits,
        "restrictionReplies": restriction_replies,
        "lookedUpRefusals": looked_up_refusals,
        "netLimits": net_limits,
        "replyCount": replies.total(),
        "replies": dict(sorted(replies.items())),
    }


def count_violations(
    directory: Path, groups_by_key: dict[GroupKey, GroupEvidence], check: Callable[[GroupEvidence], set[str]]
) -> Counter[str]:
    """Writes the evidence of the first violations of each rule to violations.jsonl."""
    violations: Counter[str] = Counter()
    with (directory / "violations.jsonl").open("w") as examples:
        for key, group in groups_by_key.items():
            rules = check(group)
            violations.update(rules)
            if any(violations[rule] <= MAX_EXAMPLES_PER_RULE for rule in rules):
                print(json.dumps({"rules": sorted(rules), "key": key, **vars(group)}, default=vars), file=examples)
    return violations


def check_recording(directory: Path) -> Json:
    """Writes report.json and violations.jsonl."""
    gc.disable()  # The evidence is millions of acyclic objects.
    groups_by_key, timeline = load_evidence(directory)
    groups = [group for group in groups_by_key.values() if not group.is_background]
    violations = count_violations(directory, groups_by_key, lambda group: check_group(group, timeline))
    violations.update("halt.id_changed" for _ in read_documents(directory, "halt-id-changes.jsonl"))
    candidate = next(filter(is_mutation_candidate, groups), None)
    mutants = list(generate_mutants(candidate)) if candidate else []
    missed_rules = [rule for rule, mutant, outages in mutants if rule not in check_group(mutant, Timeline(outages))]
    credit = audit_credit(directory, groups_by_key, timeline)
    violations.update(credit.violations)
    missed_rules += credit.missed_rules
    lift_codes = Counter(attempt["http_code"] for attempt in read_documents(directory, "lift-attempts.jsonl"))
    violations.update(["halt.lifted_by_lower_role"] * lift_codes[200])
    coverage = count_coverage(groups, timeline) | count_outcome_details(groups, timeline)
    coverage["credit"], coverage["lowerRoleLifts"] = credit.coverage, {"forbidden": lift_codes[403]}
    coverage["backgroundGroups"] = Counter(
        entry.reply.status for group in groups_by_key.values() if group.is_background for entry in group.operations
    )
    coverage["mechanisms"] = json.loads((directory / "mechanisms.json").read_text())
    coverage["restrictions"] = Counter(restriction.kind for restriction in read_restrictions(directory))
    unexercised = [f"{kind}.{name}" for kind in REQUIRED_COUNTS for name, count in coverage[kind].items() if not count]
    if not coverage["newGroupsWithoutQuorum"]:
        unexercised.append("newGroupsWithoutQuorum")
    report = {
        "passed": not violations and bool(mutants) and not missed_rules and not unexercised,
        "violations": violations,
        "plantedViolations": {"count": len(mutants) + credit.mutant_count, "missed": missed_rules},
        "unexercised": unexercised,
        **coverage,
    }
    (directory / "report.json").write_text(json.dumps(report, indent=2) + "\n")
    return report
