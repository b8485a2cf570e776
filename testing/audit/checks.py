"""The checks of one group. Each yields the names of the rules that the evidence violates."""

from collections.abc import Iterator

from evidence import GroupEvidence, LedgerEvent
from records import CLOCK_MARGIN_S, FEED_INTERFACES, FINAL_STATUSES, UNSTARTED_CODES, Operation, parse_ticks
from restriction_checks import KIND_BY_CODE, check_restrictions
from timeline import Timeline

LOCK_TTL_S = 0.05
TERMINATION_BOUND_S = LOCK_TTL_S + 2
MAX_FIX_LIST_AGE_S = 5
# Covers the delay from the recorder's socket to a gateway, and from BEGIN to a venue.
DELIVERY_MARGIN_S = 1
RELEASE_EVENTS = ("RELEASED", "EXPIRED")
ADMISSION_CODES = ("VENUE_UNAVAILABLE", "HALTED", "LIMIT_EXCEEDED", "DISK_FULL", "TRADE_DATE_CLOSED", "VENUE_CLOSED")
LIQUIDITY_CODES = ("NO_LIQUIDITY", "LIQUIDITY_LOCKED")
OUTCOME_FIELDS = "status code legs fills execution_ids decided_ms tag abort_amount abort_leg_index".split()
LEGAL_EVENT_SEQUENCES = {
    ("REJECTED",),
    ("EXECUTED",),
    ("RESERVED", "EXECUTED"),
    ("RESERVED", "RELEASED"),
    ("RESERVED", "IN_DOUBT", "EXECUTED"),
    ("RESERVED", "IN_DOUBT", "EXPIRED"),
}


def check_atomicity(group: GroupEvidence) -> Iterator[str]:
    executions = group.list_events("EXECUTED")
    if not executions:
        return
    legs = group.find_stored_legs() or []
    executed_indexes = [event.leg_index for event in group.list_executions()]
    if len(set(executed_indexes)) < len(executed_indexes):
        yield "P1.executed_twice"
    if set(executed_indexes) != set(range(len(legs))):
        yield "P1.partial_execution"
    if group.list_events("REJECTED", *RELEASE_EVENTS):
        yield "P1.executed_and_released"
    for event in executions:
        if event.leg_index >= len(legs) or event.order != legs[event.leg_index][:4]:
            yield "P1.wrong_order"
            continue
        leg = legs[event.leg_index]
        if sum(fill.quantity for fill in event.fills) != leg.quantity:
            yield "P1.wrong_quantity"
        sign = 1 if leg.side == "BUY" else -1
        if any(sign * fill.price_ticks > sign * leg.limit_ticks for fill in event.fills):
            yield "P1.limit_exceeded"


def compute_net_cost_ticks(events: list[LedgerEvent]) -> int:
    return sum(
        (1 if event.order[2] == "BUY" else -1) * fill.quantity * fill.price_ticks
        for event in {event.leg_index: event for event in events}.values()
        for fill in event.fills
    )


def check_net_limit(group: GroupEvidence) -> Iterator[str]:
    """Every submission of one ID has the same net limit."""
    limit_ticks = next((submission.net_limit_ticks for submission in group.list_submissions()), None)
    executions = group.list_executions()
    if limit_ticks is not None and executions and compute_net_cost_ticks(executions) > limit_ticks:
        yield "net.limit_exceeded"
    if any(outcome.reply.code == "NET_LIMIT_EXCEEDED" for outcome in group.list_outcomes()):
        if limit_ticks is None or compute_net_cost_ticks(group.list_events("RESERVED")) <= limit_ticks:
            yield "net.spurious_abort"


def check_abort_amount(group: GroupEvidence) -> Iterator[str]:
    legs = group.find_stored_legs() or []
    for reply in (outcome.reply for outcome in group.list_outcomes() if outcome.reply.abort_amount is not None):
        name, _, value = (reply.abort_amount or "").partition(" ")
        if reply.code == "NET_LIMIT_EXCEEDED":
            if name != "quotedNetCost" or parse_ticks(value) != compute_net_cost_ticks(group.list_events("RESERVED")):
                yield "amount.quoted_cost_differs_from_locks"
        elif name == "availableQuantity" and reply.code in LIQUIDITY_CODES:
            if reply.abort_leg_index is not None and not 0 <= int(value) < legs[reply.abort_leg_index].quantity:
                yield "amount.available_quantity_suffices"
        elif name:
            yield "amount.with_other_reason"


def check_tag(group: GroupEvidence) -> Iterator[str]:
    """The stored tag is that of a submission that can have started the group."""
    outcomes, legs = group.list_outcomes(), group.find_stored_legs()
    begun_times_s = [*(entry.end_s for entry in outcomes), *(event.time_s + CLOCK_MARGIN_S for event in group.events)]
    sent_tags = {
        submission.sent_tag
        for submission in group.list_submissions()
        if submission.sent_legs == legs and submission.reply.status not in ("REFUSED", "REJECTED")
        if submission.start_s < min(begun_times_s, default=0)
    }
    if any(outcome.reply.tag not in (None, *sent_tags) for outcome in outcomes):
        yield "tag.not_of_first_submission"


def check_ledger(group: GroupEvidence) -> Iterator[str]:
    legal_sequences = LEGAL_EVENT_SEQUENCES | ({("RESERVED", "IN_DOUBT", "DISCARDED")} if group.is_dropped() else set())
    if len({event.sequence_number for event in group.events}) > 1:
        yield "P2.begun_twice"
    for leg_index in {event.leg_index for event in group.events}:
        events = [event for event in group.events if event.leg_index == leg_index]
        sequence = tuple(event.event for event in events if not event.is_discarded)
        reservations = [event for event in events if event.event == "RESERVED"]
        if sequence and sequence[-1] in ("RESERVED", "IN_DOUBT"):
            yield "P3.lock_still_open"
        elif sequence and sequence not in legal_sequences:
            yield "ledger.illegal_transition"
        if len({event.time_s for event in reservations}) > 1:
            yield "P2.reserved_twice"
        for event in events:
            # A yes vote follows its fsync, so only a replaced disk can take the reservation away.
            if event.event == "EXECUTED" and not reservations:
                yield "ledger.synced_reservation_lost"
            elif event.event == "EXECUTED" and event.fills != reservations[0].fills:
                yield "ledger.fills_differ_from_lock"


def check_lease(group: GroupEvidence) -> Iterator[str]:
    """COMMIT follows the last reservation, and must be within the TTL of the first."""
    times_s = [event.time_s for event in group.list_events("RESERVED")]
    if times_s and group.list_executions() and max(times_s) - min(times_s) > LOCK_TTL_S + CLOCK_MARGIN_S:
        yield "lease.committed_after_ttl"
    decided_times_ms = [
        outcome.reply.decided_ms for outcome in group.list_outcomes() if outcome.reply.status == "COMMITTED"
    ]
    latest_decided_s = max(filter(None, decided_times_ms), default=0) / 1000
    if times_s and latest_decided_s - min(times_s) > LOCK_TTL_S + CLOCK_MARGIN_S:
        yield "lease.decided_after_ttl"


def check_durability(group: GroupEvidence) -> Iterator[str]:
    outcomes = group.list_outcomes()
    for field_name in OUTCOME_FIELDS:
        values = [value for outcome in outcomes if (value := getattr(outcome.reply, field_name)) is not None]
        if any(value != values[0] for value in values):
            yield f"P2.{field_name}_changed"
    ledger_fills = sorted(fill for event in group.list_executions() for fill in event.fills)
    for outcome in outcomes:
        if (outcome.reply.status == "COMMITTED") != bool(ledger_fills):
            yield "P2.status_differs_from_ledger"
        elif outcome.reply.fills not in (None, ledger_fills):
            yield "P2.fills_differ_from_ledger"


def check_submissions(group: GroupEvidence) -> Iterator[str]:
    legs = group.find_stored_legs()
    may_have_started = False
    for submission in group.list_submissions():
        reply, has_stored_legs = submission.reply, submission.sent_legs == legs
        may_have_started |= has_stored_legs and reply.status not in ("REFUSED", "REJECTED")
        if reply.status in FINAL_STATUSES and not has_stored_legs:
            yield "conflict.not_detected"
        if reply.code == "CONFLICT" and (has_stored_legs or not legs):
            yield "conflict.spurious"
    if (legs or group.events) and not may_have_started:
        yield "refusal.group_started"
    token_names = {None, *(submission.token_name for submission in group.list_submissions())}
    if any(outcome.reply.submitted_by not in token_names for outcome in group.list_outcomes()):
        yield "reply.wrong_submitter"


def check_monotonicity(group: GroupEvidence) -> Iterator[str]:
    infinity = float("inf")
    final_s = min((outcome.end_s for outcome in group.list_outcomes()), default=infinity)
    begun_times_s = [operation.end_s for operation in group.operations if operation.reply.status == "PENDING"]
    begun_s = min([final_s, *begun_times_s, *(event.time_s + CLOCK_MARGIN_S for event in group.events)])
    for operation in group.operations:
        status = operation.reply.status
        if status == "PENDING" and operation.start_s > final_s:
            yield "P4.pending_after_final"
        if status == "NOT_FOUND" and operation.start_s > begun_s:
            yield "P4.not_found_after_begin"
        if status in ("REFUSED", "REJECTED") and operation.start_s > begun_s:
            if operation.reply.looked_up:
                yield "refusal.looked_up_after_begin"
            if (operation.kind, status) == ("resend", "REFUSED"):
                yield "fix.resend_refused_after_begin"
            elif operation.reply.code in ADMISSION_CODES:
                yield "P2.known_id_refused"


def check_replies(group: GroupEvidence) -> Iterator[str]:
    for operation in group.operations:
        expected = ("REFUSED",) if operation.sent_legs else ("PENDING", "NOT_FOUND", "REFUSED")
        has_own_rule = operation.reply.code in ("CONFLICT", *KIND_BY_CODE)
        if operation.reply.status not in (*expected, *FINAL_STATUSES, "UNKNOWN") and not has_own_rule:
            yield "reply.undocumented"
        if operation.kind == "final_status" and operation.reply.status not in ("NOT_FOUND", *FINAL_STATUSES):
            yield "recovery.read_unanswered"


def check_feed(group: GroupEvidence) -> Iterator[str]:
    for kind in ("feed", "stream"):
        interfaces = [operation.interface for operation in group.operations if operation.kind == kind]
        if len(set(interfaces)) < len(interfaces):
            yield f"{kind}.duplicate"
        if group.has_begun() and not group.is_dropped() and set(interfaces) != set(FEED_INTERFACES):
            yield f"{kind}.missing"
    if group.list_executions() and not group.is_dropped():
        if not any(operation.kind == "dropcopy" for operation in group.operations):
            yield "feed.missing_from_drop_copy"


def list_lock_intervals(group: GroupEvidence, timeline: Timeline) -> Iterator[tuple[str, float, float]]:
    """Yields each venue, the time of the group's first reservation and the end of that venue's lock."""
    reservations = group.list_events("RESERVED")
    final_events = group.list_events("EXECUTED", *RELEASE_EVENTS)
    end_s_by_venue: dict[str, float] = {}
    for leg_index, reservation in {event.leg_index: event for event in reservations}.items():
        venue = reservation.venue
        end_times_s = [event.time_s for event in final_events if event.leg_index == leg_index]
        if reservation.is_discarded:
            outages = timeline.list_outages(venue, reservation.time_s, float("inf"))
            end_times_s += [outage.certain_start_s for outage in outages if outage.is_restart]
        if end_times_s:
            end_s_by_venue[venue] = max(end_s_by_venue.get(venue, 0), min(end_times_s))
    for venue, end_s in end_s_by_venue.items():
        yield venue, min(event.time_s for event in reservations), end_s


def check_termination(group: GroupEvidence, timeline: Timeline) -> Iterator[str]:
    for venue, start_s, end_s in list_lock_intervals(group, timeline):
        if end_s - start_s > TERMINATION_BOUND_S:
            peers = {leg.venue for leg in group.find_stored_legs() or []}
            if timeline.compute_longest_availability_s(venue, peers, start_s, end_s) > TERMINATION_BOUND_S:
                yield "P3.lock_overdue"


def check_quorum_loss(group: GroupEvidence, timeline: Timeline) -> Iterator[str]:
    submitted_s = min((submission.start_s for submission in group.list_submissions()), default=0)
    for start_s, end_s in timeline.certain_quorum_losses:
        if start_s < submitted_s < end_s:
            if any(event.time_s < end_s - CLOCK_MARGIN_S for event in group.events):
                yield "P5.reserved_without_quorum"
            if any(outcome.end_s < end_s for outcome in group.list_outcomes()):
                yield "P5.outcome_without_quorum"


def compute_reservation_deadline_s(submission: Operation, timeline: Timeline) -> float:
    """Returns the latest time at which `submission` can cause the first reservation of a committed group."""
    sent_s, timeout_s = submission.reply.sent_s or submission.start_s, submission.start_timeout_ms / 1000
    if submission.interface == "java":
        # The library fixes the deadline within `submit`, and a committed group's votes take less than the TTL.
        return sent_s + timeout_s + LOCK_TTL_S + CLOCK_MARGIN_S
    if submission.interface == "http":
        # The gateway subtracts its own stalls, so no outage extends the timeout.
        return sent_s + timeout_s + DELIVERY_MARGIN_S
    # FIX starts the timeout when it reads the list. An outage delays that, until the list is stale.
    outages = timeline.list_outages(submission.node, sent_s, sent_s + DELIVERY_MARGIN_S)
    read_s = max([sent_s, *(outage.end_s for outage in outages)])
    return min(read_s, (submission.created_s or sent_s) + MAX_FIX_LIST_AGE_S) + timeout_s + DELIVERY_MARGIN_S


def check_start_timeout(group: GroupEvidence, timeline: Timeline) -> Iterator[str]:
    if group.events and any(outcome.reply.code in UNSTARTED_CODES for outcome in group.list_outcomes()):
        yield "timeout.aborted_group_reached_venue"
    reservations = group.list_events("RESERVED")
    if not reservations or not group.list_executions():
        return
    reserved_s, legs = min(event.time_s for event in reservations), group.find_stored_legs()
    if not any(
        submission.start_s - CLOCK_MARGIN_S < reserved_s < compute_reservation_deadline_s(submission, timeline)
        for submission in group.list_submissions()
        if submission.sent_legs == legs and submission.reply.status not in ("REFUSED", "REJECTED")
    ):
        yield "timeout.committed_after_start_timeout"


def check_background_feed(group: GroupEvidence) -> Iterator[str]:
    interfaces = [operation.interface for operation in group.operations]
    if interfaces.count("cli") != 1:
        yield "feed.duplicate" if "cli" in interfaces else "feed.missing"
    if set(interfaces) - {"cli"}:
        yield "feed.forbidden_account"


def check_group(group: GroupEvidence, timeline: Timeline) -> set[str]:
    ledger_rules = {
        *check_atomicity(group),
        *check_ledger(group),
        *check_lease(group),
        *check_durability(group),
        *check_termination(group, timeline),
    }
    if group.is_background:
        return {*ledger_rules, *check_background_feed(group)}
    return {
        *ledger_rules,
        *check_net_limit(group),
        *check_abort_amount(group),
        *check_tag(group),
        *check_restrictions(group),
        *check_submissions(group),
        *check_monotonicity(group),
        *check_replies(group),
        *check_feed(group),
        *check_quorum_loss(group, timeline),
        *check_start_timeout(group, timeline),
    }
