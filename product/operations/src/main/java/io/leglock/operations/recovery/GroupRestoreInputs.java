package io.leglock.operations.recovery;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.RecoveryReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a shard and the ledgers have of one instance of a group. */
final class GroupRestoreInputs {
  final SortedMap<Integer, List<LedgerEvent>> eventsByVenue = new TreeMap<>();
  @Nullable FinalGroup stored;

  /**
   * The instance as in {@link RecoveryReply#openGroups}, if the shard has it without an outcome.
   */
  @Nullable FinalGroup logged;

  /** The backup's outcome, if it may lack legs and is therefore not written yet. */
  @Nullable FinalGroup backupGroup;

  private final long sequence;
  private final GroupId id;

  GroupRestoreInputs(long sequence, GroupId id) {
    this.sequence = sequence;
    this.id = id;
  }

  GroupId getId() {
    return id;
  }

  long getSequence() {
    return sequence;
  }

  /** Returns how the ledgers differ from the stored outcome, or null if they agree. */
  @Nullable String findDifference(Markets markets) {
    boolean isPartial = stored != null && stored.outcome().isCommitted() && lacksLegs(stored);
    if (stored != null
        && !isPartial
        && listLockedVenues().isEmpty()
        && listExecutions().equals(Reconciler.listExecutions(stored))) {
      return null;
    }
    return "the shard has %s%s, and the ledgers have %s"
        .formatted(
            stored == null
                ? "no outcome"
                : stored.outcome().isCommitted() ? "COMMITTED" : "ABORTED",
            isPartial ? " but lacks some legs" : "",
            listLastEvents().stream()
                .map(event -> event.event() + " at " + markets.formatVenue(event.venue()))
                .toList());
  }

  /** A group that was rebuilt from restored executions is marked as partial even if it is whole. */
  private boolean lacksLegs(FinalGroup group) {
    int legCount = group.group().legs().size();
    return legCount < Group.MIN_LEG_COUNT
        || group.getSubmitter().toSubmittedLegIndex(legCount - 1) >= legCount
        || !group.group().listVenues().containsAll(listMissingVenues());
  }

  List<Integer> listLockedVenues() {
    return listLastEvents().stream()
        .filter(event -> event.event() == LockEvent.RESERVED || event.event() == LockEvent.IN_DOUBT)
        .map(LedgerEvent::venue)
        .toList();
  }

  boolean isUndecided() {
    return !eventsByVenue.isEmpty() && listLockedVenues().size() == eventsByVenue.size();
  }

  /** Returns whether a venue has ended its part without executing it. */
  boolean hasAbortedLeg() {
    return listLastEvents().stream()
        .map(LedgerEvent::event)
        .anyMatch(
            event ->
                event == LockEvent.REJECTED
                    || event == LockEvent.RELEASED
                    || event == LockEvent.EXPIRED);
  }

  /** Returns the last event of a one-venue group whose lock is open, and otherwise null. */
  @Nullable LedgerEvent findOneVenueLock() {
    return isUndecided() && listLastEvents().get(0).venues().size() == 1
        ? listLastEvents().get(0)
        : null;
  }

  /** Returns the group's venues whose ledgers have no event of it. */
  List<Integer> listMissingVenues() {
    return Stream.concat(
            listLastEvents().stream().flatMap(event -> event.venues().stream()),
            stored == null ? Stream.empty() : stored.group().listVenues().stream())
        .distinct()
        .filter(venue -> !eventsByVenue.containsKey(venue))
        .toList();
  }

  /** An execution that a shard restored to a ledger does not list the group's venues. */
  private boolean hasEveryLeg() {
    return listMissingVenues().isEmpty()
        && listLastEvents().stream().anyMatch(event -> !event.venues().isEmpty());
  }

  /**
   * Returns the group with all that the shard and the ledgers have of it. It is committed if any
   * leg has executed.
   */
  FinalGroup rebuildGroup(Markets markets) {
    FinalGroup rebuilt = rebuildFromLedgers(markets);
    FinalGroup known = stored == null || stored.isRebuilt() ? logged : stored;
    if (known == null || !hasOrdersOf(known.group())) {
      return rebuilt;
    }
    Outcome outcome = rebuilt.outcome();
    if (outcome.isCommitted()
        && Reconciler.listExecutions(known).containsAll(Reconciler.listExecutions(rebuilt))) {
      return known;
    }
    if (outcome.isCommitted() && rebuilt.group().legs().size() < known.group().legs().size()) {
      // No input has the other legs' fills, and a replay must not send those legs without them.
      return rebuilt;
    }
    long decidedAtMs = Objects.requireNonNull(outcome.provenance()).decidedAtMs();
    return new FinalGroup(
        known.sequence(),
        known.group(),
        outcome.withProvenance(new Provenance(decidedAtMs, known.getSubmitter())));
  }

  /** After a rollback, an instance with other legs can have the same ID and sequence number. */
  private boolean hasOrdersOf(Group group) {
    return group.listVenues().containsAll(listMissingVenues())
        && listLastEvents().stream()
            .allMatch(event -> event.order().equals(group.toVenueOrder(event.venue())));
  }

  private FinalGroup rebuildFromLedgers(Markets markets) {
    SortedMap<Integer, Leg> legByIndex = new TreeMap<>();
    List<Fill> venueFills = new ArrayList<>();
    for (List<LedgerEvent> events : eventsByVenue.values()) {
      events.get(0).order().legs().forEach(leg -> legByIndex.put(leg.index(), leg.leg()));
      events.stream()
          .map(LedgerEvent::fills)
          .filter(fills -> !fills.isEmpty())
          .findFirst()
          .ifPresent(venueFills::addAll);
    }
    List<Leg> legs = List.copyOf(legByIndex.values());
    List<Fill> fills = new ArrayList<>();
    for (Fill fill : venueFills) {
      int index = legByIndex.headMap(fill.legIndex()).size();
      fills.add(
          new Fill(index, fill.quantity(), fill.priceTicks(), markets.getUnits(legs.get(index))));
    }
    fills.sort(Comparator.comparingInt(Fill::legIndex));
    Outcome outcome =
        listExecutions().isEmpty()
            ? Outcome.ofAbort(AbortReason.of(AbortCode.REASON_LOST))
            : Outcome.ofCommit(fills);
    int legMask = legByIndex.keySet().stream().mapToInt(index -> 1 << index).sum();
    LedgerEvent last =
        Collections.min(listLastEvents(), Comparator.comparingLong(LedgerEvent::hostMicros));
    return new FinalGroup(
        last.sequence(),
        new Group(getId(), legs),
        outcome.withProvenance(
            new Provenance(
                last.hostMicros() / 1_000,
                hasEveryLeg() ? Submitter.UNKNOWN : Submitter.ofPartialGroup(legMask))));
  }

  private List<Reconciler.VenueExecution> listExecutions() {
    return eventsByVenue.values().stream()
        .flatMap(List::stream)
        .filter(event -> event.event() == LockEvent.EXECUTED)
        .map(event -> Reconciler.VenueExecution.of(event.order(), event.fills()))
        .toList();
  }

  private List<LedgerEvent> listLastEvents() {
    return eventsByVenue.values().stream().map(events -> events.get(events.size() - 1)).toList();
  }
}
