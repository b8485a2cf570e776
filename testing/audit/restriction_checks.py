"""Checks one group against the kill switches, limits, revocations, trade dates and closures of controls.py."""

from collections.abc import Iterator

from evidence import GroupEvidence
from records import (
    CLOCK_MARGIN_S,
    CREDIT_ACCOUNTS,
    FINAL_STATUSES,
    LIMITED_LEG_QUANTITY,
    UNSTARTED_CODES,
    Leg,
    Operation,
)

CODE_BY_KIND = {
    "halt": "HALTED",
    "limit": "LIMIT_EXCEEDED",
    "revocation": "UNAUTHENTICATED",
    "close": "TRADE_DATE_CLOSED",
    "drop": "TRADE_DATE_DROPPED",
    "closure": "VENUE_CLOSED",
}
KIND_BY_CODE = {code: kind for kind, code in CODE_BY_KIND.items()} | {"FORBIDDEN": "revocation"}


def exceeds_quantity_limit(legs: list[Leg] | None) -> bool:
    return any(leg.quantity > LIMITED_LEG_QUANTITY for leg in legs or [])


def may_be_forbidden(operation: Operation, group: GroupEvidence) -> bool:
    """FIX gets FORBIDDEN from a revocation until the Logout, and Java if the shard learns of it before the gateway."""
    revocations = [entry for entry in group.restrictions if entry.kind == "revocation"]
    is_concurrent = any(operation.start_s < entry.certain_start_s for entry in revocations)
    return operation.interface == "fix" or (operation.interface == "java" and is_concurrent)


def check_enforcement(group: GroupEvidence) -> Iterator[str]:
    submitted_s = min((submission.start_s for submission in group.list_submissions()), default=0)
    answers = [entry for entry in group.operations if entry.reply.status in ("PENDING", "NOT_FOUND", *FINAL_STATUSES)]
    for restriction in group.restrictions:
        kind, start_s = restriction.kind, restriction.certain_start_s
        if kind == "limit" and not exceeds_quantity_limit(group.find_stored_legs()):
            continue
        # A leader logs the refusal of a retry as an abort, to settle the client's unanswered attempt.
        exempt_codes = UNSTARTED_CODES if kind in ("halt", "limit", "closure") else ()
        begun_times_s = [outcome.end_s for outcome in group.list_outcomes() if outcome.reply.code not in exempt_codes]
        begun_times_s += [event.time_s + CLOCK_MARGIN_S for event in group.events]
        if start_s < submitted_s and any(time_s < restriction.certain_end_s for time_s in begun_times_s):
            yield f"{kind}.group_started"
        late_kinds = {answer.kind for answer in answers if answer.start_s > start_s}
        # The feed, the streams and the drop copy are read with a token that is never revoked.
        if (kind == "drop" and late_kinds) or (kind == "revocation" and late_kinds - {"feed", "stream", "dropcopy"}):
            yield f"{kind}.request_answered"


def check_refusals(group: GroupEvidence) -> Iterator[str]:
    for operation in group.operations:
        if operation.reply.code == "LIMIT_EXCEEDED" and operation.key.account in CREDIT_ACCOUNTS:
            continue  # credit_checks.py needs all the groups of a limit to judge this refusal.
        if kind := KIND_BY_CODE.get(operation.reply.code or ""):
            is_possibly_active = any(
                entry.kind == kind and entry.start_s < operation.end_s and operation.start_s < entry.end_s
                for entry in group.restrictions
            )
            is_within_limit = operation.sent_legs and not exceeds_quantity_limit(operation.sent_legs)
            has_wrong_code = operation.reply.code == "FORBIDDEN" and not may_be_forbidden(operation, group)
            if not is_possibly_active or has_wrong_code or (kind == "limit" and is_within_limit):
                yield f"{kind}.spurious_refusal"


def check_export(group: GroupEvidence) -> Iterator[str]:
    """The P2 rules compare an exported outcome with the replies and the ledgers."""
    export_count = sum(operation.kind == "export" for operation in group.operations)
    if export_count > 1:
        yield "export.duplicate"
    if export_count == 0 and group.is_dropped() and group.has_begun():
        yield "export.missing"


def check_restrictions(group: GroupEvidence) -> set[str]:
    return {*check_enforcement(group), *check_refusals(group), *check_export(group)}
