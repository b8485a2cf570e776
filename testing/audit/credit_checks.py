"""Checks each credit limit against the executions in the ledgers. Unlike the other rules, these span groups."""

import itertools
import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from datetime import datetime, timezone
from math import inf
from pathlib import Path

from evidence import GroupEvidence, read_documents
from records import (
    CLOCK_MARGIN_S,
    CREDIT_ACCOUNTS,
    FIXED_LIMIT_NAME,
    REFERENCE_TICKS,
    SHARED_CREDIT_ACCOUNTS,
    SHARED_LIMIT_NAME,
    CreditSetting,
    CreditUse,
    GroupKey,
    Leg,
)
from timeline import Interval, Timeline

# How long a submission that ended as UNKNOWN can still wait for credit: the maximum age of a FIX list, plus 2 s.
UNKNOWN_SUBMISSION_MARGIN_S = 7
REACHED_RATIO = 0.95


@dataclass
class Charge:
    """A group can hold up to `estimate_ticks` from `submitted_s` to `settled_s`, and uses `executed_ticks` for good."""

    group_id: str
    submitted_s: float
    decided_s: float
    settled_s: float
    estimate_ticks: int
    executed_ticks: int
    refusals: list[Interval]


@dataclass
class CreditCounter:
    """One limit on one date, and for a per-account limit on one account. `settings` are in chronological order."""

    settings: list[CreditSetting]
    charges: list[Charge] = field(default_factory=list)
    reported_ticks: int | None = None

    def list_possible_limits(self, start_s: float, end_s: float) -> list[int]:
        replaced_times_s = [*(setting.certain_start_s for setting in self.settings[1:]), inf]
        return [
            setting.limit_ticks
            for setting, replaced_s in zip(self.settings, replaced_times_s)
            if setting.start_s < end_s + CLOCK_MARGIN_S and start_s - CLOCK_MARGIN_S < replaced_s
        ]

    def list_commits(self) -> list[tuple[Charge, int, int]]:
        """Returns each executed group in the order of the decisions, the use after it, and the limit at that time."""
        charges = sorted((entry for entry in self.charges if entry.executed_ticks), key=lambda entry: entry.decided_s)
        uses = itertools.accumulate(charge.executed_ticks for charge in charges)
        return [
            (charge, use_ticks, max(self.list_possible_limits(charge.decided_s, charge.decided_s)))
            for charge, use_ticks in zip(charges, uses)
        ]


@dataclass
class CreditResult:
    violations: list[str]
    mutant_count: int
    missed_rules: list[str]
    coverage: dict[str, int]


def compute_estimate_ticks(legs: list[Leg]) -> int:
    return sum(leg.quantity * max(leg.limit_ticks, 0 if leg.side == "BUY" else REFERENCE_TICKS) for leg in legs)


def create_charge(key: GroupKey, group: GroupEvidence) -> Charge:
    submissions, outcomes = group.list_submissions(), group.list_outcomes()
    submitted_s = min(submission.start_s for submission in submissions)
    executed_ticks = sum(fill.quantity * fill.price_ticks for event in group.list_executions() for fill in event.fills)
    estimate_ticks = max(executed_ticks, *(compute_estimate_ticks(entry.sent_legs or []) for entry in submissions))
    decided_s = next((entry.reply.decided_ms / 1000 for entry in outcomes if entry.reply.decided_ms), submitted_s)
    end_times_s = [
        entry.end_s + (UNKNOWN_SUBMISSION_MARGIN_S if entry.reply.status == "UNKNOWN" else 0) for entry in submissions
    ]
    settled_s = min((outcome.end_s for outcome in outcomes), default=max(end_times_s))
    refusals = [
        (entry.start_s, entry.end_s)
        for entry in submissions
        if (entry.reply.status, entry.reply.code) == ("REFUSED", "LIMIT_EXCEEDED")
    ]
    return Charge(key.group_id, submitted_s, decided_s, settled_s, estimate_ticks, executed_ticks, refusals)


def split_charge(key: GroupKey, group: GroupEvidence) -> list[Charge]:
    """A group holds no credit between a refusal and its next submission, so each such submission is a charge."""
    refused = [entry for entry in group.list_submissions() if entry.reply.status == "REFUSED"]
    refused_ids = {id(entry) for entry in refused}
    parts = [GroupEvidence([entry]) for entry in refused]
    parts.append(replace(group, operations=[entry for entry in group.operations if id(entry) not in refused_ids]))
    return [create_charge(key, part) for part in parts if part.list_submissions()]


def load_counters(directory: Path, groups_by_key: dict[GroupKey, GroupEvidence]) -> dict[str, CreditCounter]:
    settings_by_name: dict[str, list[CreditSetting]] = defaultdict(list)
    for document in read_documents(directory, "credit-settings.jsonl"):
        settings_by_name[document["name"]].append(CreditSetting(**document))
    counters: dict[str, CreditCounter] = {}

    def get_counter(account: str, trade_date: str) -> CreditCounter:
        is_shared = account in SHARED_CREDIT_ACCOUNTS
        settings = settings_by_name[SHARED_LIMIT_NAME if is_shared else FIXED_LIMIT_NAME]
        name = f"{SHARED_LIMIT_NAME if is_shared else account} {trade_date}"
        return counters.setdefault(name, CreditCounter(settings))

    for key, group in groups_by_key.items():
        for charge in split_charge(key, group) if key.account in CREDIT_ACCOUNTS else []:
            utc_day = str(datetime.fromtimestamp(charge.decided_s, timezone.utc).date())
            get_counter(key.account, key.trade_date or utc_day).charges.append(charge)
    for document in read_documents(directory, "credit-uses.jsonl"):
        use = CreditUse(**document)
        get_counter(use.account, use.trade_date).reported_ticks = use.used_ticks
    return counters


def check_refusals(counter: CreditCounter) -> Iterator[tuple[str, str]]:
    """A refusal is spurious if the group fits even while every concurrent group holds its whole estimate."""
    holds = sorted((charge.submitted_s, charge.estimate_ticks) for charge in counter.charges)
    releases = sorted((charge.settled_s, charge.estimate_ticks - charge.executed_ticks) for charge in counter.charges)
    held_sums = [0, *itertools.accumulate(ticks for _, ticks in holds)]
    released_sums = [0, *itertools.accumulate(ticks for _, ticks in releases)]
    for charge in counter.charges:
        for start_s, end_s in charge.refusals:
            max_ticks = held_sums[bisect_left(holds, (end_s,))] - released_sums[bisect_left(releases, (start_s,))]
            if max_ticks <= (limit_ticks := min(counter.list_possible_limits(start_s, end_s))):
                yield "credit.spurious_refusal", f"{charge} needed at most {max_ticks} of {limit_ticks} ticks"


def check_counter(counter: CreditCounter) -> Iterator[tuple[str, str]]:
    """Yields each violated rule with its evidence."""
    for charge, use_ticks, limit_ticks in counter.list_commits():
        if use_ticks > limit_ticks:
            yield "credit.limit_exceeded", f"{charge} raised the use to {use_ticks} of {limit_ticks} ticks"
    executed_ticks = sum(charge.executed_ticks for charge in counter.charges)
    if counter.reported_ticks not in (None, executed_ticks):
        yield "credit.use_differs_from_ledger", f"reported {counter.reported_ticks}, executed {executed_ticks} ticks"
    yield from check_refusals(counter)


def generate_mutants(counter: CreditCounter) -> Iterator[tuple[str, CreditCounter]]:
    """Each mutant of a counter with commits is off by one tick."""
    last_charge, use_ticks, _ = counter.list_commits()[-1]
    cut_s, later_s = last_charge.decided_s - 2 * CLOCK_MARGIN_S, max(entry.settled_s for entry in counter.charges) + 1
    sufficient, insufficient = CreditSetting("", use_ticks + 1, 0, 0), CreditSetting("", use_ticks - 1, cut_s, cut_s)
    yield "credit.limit_exceeded", replace(counter, settings=[sufficient, insufficient])
    yield "credit.use_differs_from_ledger", replace(counter, reported_ticks=use_ticks - 1)
    charges = [replace(charge, refusals=[]) for charge in counter.charges]
    charges.append(Charge("", later_s, later_s, later_s + 1, 1, 0, [(later_s, later_s + 1)]))
    yield "credit.spurious_refusal", CreditCounter([sufficient], charges)


def count_coverage(counters: list[CreditCounter], timeline: Timeline) -> dict[str, int]:
    """A commit reaches a limit if it leaves less than 5% of it."""
    outages = [entry for entry in timeline.outages if entry.process.startswith("C")]
    outages = [entry for entry in outages if entry.certain_start_s < entry.certain_end_s]
    coverage = dict.fromkeys(("commits", "refusals", "fixedReached", "sharedReached", "commitsInNodeOutage"), 0)
    for counter in counters:
        commits = counter.list_commits()
        name = "sharedReached" if counter.settings[0].name == SHARED_LIMIT_NAME else "fixedReached"
        coverage[name] += len({limit for _, use_ticks, limit in commits if use_ticks > REACHED_RATIO * limit})
        coverage["commits"] += len(commits)
        coverage["refusals"] += sum(len(charge.refusals) for charge in counter.charges)
        for charge, _, _ in commits:
            coverage["commitsInNodeOutage"] += any(entry.start_s < charge.decided_s < entry.end_s for entry in outages)
    return coverage


def audit_credit(directory: Path, groups_by_key: dict[GroupKey, GroupEvidence], timeline: Timeline) -> CreditResult:
    """Writes credit-violations.jsonl."""
    counters, violations = load_counters(directory, groups_by_key), []
    with (directory / "credit-violations.jsonl").open("w") as examples:
        for name, counter in counters.items():
            for rule, evidence in check_counter(counter):
                violations.append(rule)
                print(json.dumps({"rule": rule, "counter": name, "evidence": evidence}), file=examples)
    candidates = [entry for entry in counters.values() if entry.list_commits() and not any(check_counter(entry))]
    mutants = [mutant for counter in candidates[:1] for mutant in generate_mutants(counter)]
    missed_rules = [rule for rule, mutant in mutants if rule not in dict(check_counter(mutant))]
    return CreditResult(violations, len(mutants), missed_rules, count_coverage(list(counters.values()), timeline))
