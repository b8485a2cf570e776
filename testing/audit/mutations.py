"""Plants one violation of each rule in a copy of a recorded group, to show that no check is vacuous."""

from collections.abc import Iterator
from dataclasses import replace

from checks import check_group, compute_net_cost_ticks
from evidence import GroupEvidence, LedgerEvent
from records import CREDIT_ACCOUNTS, Leg, Operation, Outage, Reply, Restriction, format_price
from restriction_checks import CODE_BY_KIND, exceeds_quantity_limit
from timeline import Timeline


def is_mutation_candidate(group: GroupEvidence) -> bool:
    """Selects a committed group on several venues that no fault affected, and that the quantity limit would refuse."""
    if group.is_background or group.restrictions or not exceeds_quantity_limit(group.find_stored_legs()):
        return False
    if group.operations[0].key.account in CREDIT_ACCOUNTS:
        return False
    venues = {event.venue for event in group.list_executions()}
    has_two_events_per_leg = len(group.events) == 2 * len(group.list_executions())
    return len(venues) > 1 and has_two_events_per_leg and not check_group(group, Timeline([]))


def generate_mutants(group: GroupEvidence) -> Iterator[tuple[str, GroupEvidence, list[Outage]]]:
    """Yields the expected rule, the mutated evidence and the outages under which to check it."""
    execution, submission = group.list_executions()[0], group.list_submissions()[0]
    reservation = next(event for event in group.list_events("RESERVED") if event.leg_index == execution.leg_index)
    feed_entry = next(operation for operation in group.operations if operation.kind == "feed")
    outcome, legs, fill = feed_entry.reply, group.find_stored_legs() or [], execution.fills[0]
    later_s = max(operation.end_s for operation in group.operations) + 1
    over_limit_ticks = legs[execution.leg_index].limit_ticks + (1 if execution.order[2] == "BUY" else -1)

    def replace_event(original: LedgerEvent, *replacements: LedgerEvent) -> GroupEvidence:
        index = group.events.index(original)
        return GroupEvidence(group.operations, [*group.events[:index], *replacements, *group.events[index + 1 :]])

    def change_execution(**changes: object) -> GroupEvidence:
        return replace_event(execution, replace(execution, **changes))

    def add_replies(*replies: Reply, kind: str = "status", sent_legs: list[Leg] | None = None) -> GroupEvidence:
        template = replace(feed_entry, kind=kind, start_s=later_s, end_s=later_s, sent_legs=sent_legs)
        return GroupEvidence(group.operations + [replace(template, reply=reply) for reply in replies], group.events)

    def create_outages(*names: str) -> list[Outage]:
        return [Outage(name, 0, 0, later_s + 9, later_s + 9, False) for name in names]

    def set_net_limit(evidence: GroupEvidence, limit_ticks: int) -> GroupEvidence:
        operations = [replace(operation, net_limit_ticks=limit_ticks) for operation in evidence.operations]
        return replace(evidence, operations=operations)

    def add_restriction(evidence: GroupEvidence, kind: str, start_s: float, end_s: float) -> GroupEvidence:
        return replace(evidence, restrictions=[Restriction(kind, "", start_s, start_s, end_s, end_s)])

    operations_without_drop_copy = [entry for entry in group.operations if entry.kind != "dropcopy"]
    stream_entry = next(operation for operation in group.operations if operation.kind == "stream")
    sufficient_amount = f"availableQuantity {legs[0].quantity}"
    late_tag = add_replies(outcome, kind="submit", sent_legs=legs)
    late_tag.operations = [replace(entry, reply=replace(entry.reply, tag="late")) for entry in late_tag.operations]
    late_tag.operations[-1].sent_tag = "late"
    net_cost_ticks = compute_net_cost_ticks(group.list_executions())
    refused = [replace(entry, reply=Reply("REFUSED")) if entry.sent_legs else entry for entry in group.operations]
    reserved_s = min(event.time_s for event in group.events)
    mutants_by_rule = {
        "P1.executed_twice": replace_event(execution, execution, execution),
        "P1.partial_execution": change_execution(is_discarded=True),
        "P1.executed_and_released": change_execution(event="RELEASED"),
        "P1.wrong_order": change_execution(order=(execution.venue, "S9999", *execution.order[2:])),
        "P1.wrong_quantity": change_execution(fills=[*execution.fills, fill]),
        "P1.limit_exceeded": change_execution(fills=[fill._replace(price_ticks=over_limit_ticks)]),
        "P2.status_changed": add_replies(Reply("ABORTED")),
        "P2.code_changed": add_replies(Reply("ABORTED", "LEASE_EXPIRED"), Reply("ABORTED", "LOCK_EXPIRED")),
        "P2.legs_changed": add_replies(replace(outcome, legs=legs[1:])),
        "P2.fills_changed": add_replies(replace(outcome, fills=[fill])),
        "P2.execution_ids_changed": add_replies(*(replace(outcome, execution_ids=[text]) for text in "ab")),
        "P2.decided_ms_changed": add_replies(replace(outcome, decided_ms=1)),
        "P2.tag_changed": add_replies(replace(outcome, tag="other")),
        "P2.abort_amount_changed": add_replies(replace(outcome, abort_amount=sufficient_amount)),
        "P2.abort_leg_index_changed": add_replies(*(replace(outcome, abort_leg_index=index) for index in (0, 1))),
        "tag.not_of_first_submission": late_tag,
        "amount.quoted_cost_differs_from_locks": add_replies(
            Reply("ABORTED", "NET_LIMIT_EXCEEDED", abort_amount=f"quotedNetCost {format_price(net_cost_ticks + 1)}")
        ),
        "amount.available_quantity_suffices": add_replies(
            Reply("ABORTED", "NO_LIQUIDITY", abort_amount=sufficient_amount, abort_leg_index=0)
        ),
        "amount.with_other_reason": add_replies(Reply("ABORTED", "LEASE_EXPIRED", abort_amount=sufficient_amount)),
        "stream.duplicate": replace(group, operations=[*group.operations, stream_entry]),
        "stream.missing": replace(group, operations=[entry for entry in group.operations if entry is not stream_entry]),
        "P2.begun_twice": change_execution(sequence_number=execution.sequence_number + 1),
        "P2.status_differs_from_ledger": GroupEvidence(group.operations, []),
        "P2.fills_differ_from_ledger": change_execution(fills=[fill._replace(price_ticks=1)]),
        "P2.reserved_twice": replace_event(reservation, reservation, replace(reservation, time_s=later_s)),
        "P2.known_id_refused": add_replies(Reply("REFUSED", "HALTED"), kind="submit", sent_legs=legs),
        "P3.lock_still_open": change_execution(event="IN_DOUBT"),
        "P4.pending_after_final": add_replies(Reply("PENDING")),
        "P4.not_found_after_begin": add_replies(Reply("NOT_FOUND")),
        "ledger.illegal_transition": change_execution(event="EXPIRED"),
        "ledger.synced_reservation_lost": replace_event(reservation),
        "ledger.fills_differ_from_lock": replace_event(reservation, replace(reservation, fills=[])),
        "conflict.not_detected": add_replies(outcome, kind="submit", sent_legs=legs[1:]),
        "conflict.spurious": add_replies(Reply("REJECTED", "CONFLICT"), kind="submit", sent_legs=legs),
        "refusal.group_started": GroupEvidence(refused, group.events),
        "refusal.looked_up_after_begin": add_replies(Reply("REFUSED", looked_up=True), kind="submit", sent_legs=legs),
        "fix.resend_refused_after_begin": add_replies(Reply("REFUSED"), kind="resend", sent_legs=legs),
        "reply.undocumented": add_replies(Reply("NO_REPLY")),
        "reply.wrong_submitter": add_replies(replace(outcome, submitted_by="other")),
        "recovery.read_unanswered": add_replies(Reply("UNKNOWN"), kind="final_status"),
        "feed.forbidden_account": replace(group, is_background=True),
        "feed.duplicate": add_replies(outcome, kind="feed"),
        "feed.missing": GroupEvidence([entry for entry in group.operations if entry is not feed_entry], group.events),
        "feed.missing_from_drop_copy": replace(group, operations=operations_without_drop_copy),
        "lease.committed_after_ttl": replace_event(reservation, replace(reservation, time_s=reserved_s - 0.16)),
        "lease.decided_after_ttl": add_replies(replace(outcome, decided_ms=int(reserved_s * 1000) + 200)),
        "timeout.aborted_group_reached_venue": add_replies(Reply("ABORTED", "START_TIMEOUT")),
        "net.limit_exceeded": set_net_limit(group, net_cost_ticks - 1),
        "net.spurious_abort": set_net_limit(add_replies(Reply("ABORTED", "NET_LIMIT_EXCEEDED")), net_cost_ticks),
        "export.missing": add_restriction(group, "drop", later_s, later_s + 9),
        "export.duplicate": add_replies(outcome, outcome, kind="export"),
    }
    for kind, code in CODE_BY_KIND.items():
        mutants_by_rule[f"{kind}.group_started"] = add_restriction(group, kind, 0, later_s)
        late_refusal = add_replies(Reply("REFUSED", code), kind="submit", sent_legs=legs)
        mutants_by_rule[f"{kind}.spurious_refusal"] = add_restriction(late_refusal, kind, later_s - 0.2, later_s - 0.1)
    for kind in ("drop", "revocation"):
        late_read = add_restriction(add_replies(outcome), kind, later_s - 0.1, later_s + 9)
        mutants_by_rule[f"{kind}.request_answered"] = late_read
    for rule, mutant in mutants_by_rule.items():
        yield rule, mutant, []
    for interface, revocation_s in (("fix", later_s), ("http", 0.0), ("java", 0.0)):
        forbidden = GroupEvidence([replace(submission, interface=interface, reply=Reply("REJECTED", "FORBIDDEN"))])
        yield "revocation.spurious_refusal", add_restriction(forbidden, "revocation", revocation_s, later_s + 9), []
    cli_entry = replace(feed_entry, interface="cli")
    for rule, operations, events in (
        ("feed.missing", [], group.events),
        ("feed.duplicate", [cli_entry] * 2, group.events),
        ("P1.partial_execution", [cli_entry], replace_event(execution).events),
    ):
        yield rule, GroupEvidence(operations, events, is_background=True), []
    # Each reservation is 10 ms past its limit. Only FIX has an excuse in an outage, and only until the list is stale.
    for interface, timeout_ms, delay_s, age_s, names in (
        ("java", 100, 0.26, 0, ("C0",)),
        ("http", 1000, 2.01, 0, ("C0",)),
        ("fix", 1000, 2.01, 0, ()),
        ("fix", 1000, 7.01, 0, ("C0",)),
        ("fix", 1000, 0.01, 7, ()),
    ):
        sent_s = reserved_s - delay_s
        reply = replace(outcome, sent_s=sent_s)
        late = Operation(submission.key, "submit", interface, "C0", sent_s, later_s, legs, reply, timeout_ms)
        mutant = GroupEvidence([replace(late, created_s=sent_s - age_s)], group.events)
        yield "timeout.committed_after_start_timeout", mutant, create_outages(*names)
    peer = next(leg.venue for leg in legs if leg.venue != execution.venue)
    # None of these outages excuses a late lock, because each leaves a quorum.
    for names in ((), ("C0", "C1", "C2"), ("C0", peer)):
        yield "P3.lock_overdue", change_execution(time_s=reservation.time_s + 2.1), create_outages(*names)
    for rule in ("P5.reserved_without_quorum", "P5.outcome_without_quorum"):
        yield rule, group, create_outages("C0", "C1")
