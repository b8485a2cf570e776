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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a shard and the ledgers have of one attempt of a group. */
public final class GroupEvidence {
  final SortedMap<Integer, List<LedgerEvent>> eventsByVenue = new TreeMap<>();
  @Nullable FinalGroup stored;

  public GroupId getId() {
    return stored != null ? stored.group().id() : listLastEvents().get(0).order().id();
  }

  /** Returns how the ledgers differ from the stored outcome, or null if they agree. */
  public @Nullable String findDifference(Markets markets) {
    if (stored != null
        && listLockedVenues().isEmpty()
        && listExecutions().equals(Reconciler.listExecutions(stored))) {
      return null;
    }
    return "the shard has %s, and the ledgers have %s"
        .formatted(
            stored == null
                ? "no outcome"
                : stored.outcome().isCommitted() ? "COMMITTED" : "ABORTED",
            listLastEvents().stream()
                .map(event -> event.event() + " at " + markets.formatVenue(event.venue()))
                .toList());
  }

  List<Integer> listLockedVenues() {
    return listLastEvents().stream()
        .filter(event -> event.event() == LockEvent.RESERVED || event.event() == LockEvent.IN_DOUBT)
        .map(LedgerEvent::venue)
        .toList();
  }

  boolean isUndecided() {
    return listLockedVenues().size() == eventsByVenue.size();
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
  boolean hasEveryLeg() {
    return listMissingVenues().isEmpty()
        && listLastEvents().stream().anyMatch(event -> !event.venues().isEmpty());
  }

  /**
   * Returns the group with the legs that the ledgers have. It is committed if any leg has executed.
   */
  FinalGroup rebuildGroup(Markets markets) {
    SortedMap<Integer, Leg> legByIndex = new TreeMap<>();
    List<Fill> venueFills = new ArrayList<>();
    for (List<LedgerEvent> events : eventsByVenue.values()) {
      events.get(0).order().legs().forEach(leg -> legByIndex.put(leg.index(), leg.leg()));
      venueFills.addAll(events.get(0).fills());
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
