package io.leglock.simulation.invariant;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.simulation.cluster.ClusterShape;
import io.leglock.simulation.runtime.Violation.Invariant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Checks each ledger event at the moment that it becomes durable. */
public final class LedgerInvariants {
  private record VenueShard(int venue, int shard) {}

  private final History history;
  private final LeaseInvariants leases;

  /** The lowest sequence number that the venue's current process has voted on. */
  private final Map<VenueShard, Long> lowestVotedSequences = new HashMap<>();

  private long limitedCents;

  public LedgerInvariants(History history, LeaseInvariants leases) {
    this.history = history;
    this.leases = leases;
  }

  public void onDurableEvent(LedgerEvent event) {
    GroupHistory group = history.getGroup(event.order().id());
    int venue = event.venue();
    history.bindKey(group, event.shard(), event.sequence());
    boolean wasFinal = group.ledgerStates.containsKey(venue) && !group.hasOpenLock(venue);
    // DISCARDED is no verdict, so a delayed EXECUTION still restores the trade.
    boolean restoresDiscardedLock =
        group.ledgerStates.get(venue) == LockEvent.DISCARDED && event.event() == LockEvent.EXECUTED;
    history.checkGroup(
        !wasFinal || restoresDiscardedLock,
        Invariant.SINGLE_INSTANCE,
        group,
        "a ledger event follows a final one");
    group.ledgerStates.put(venue, event.event());
    switch (event.event()) {
      case RESERVED -> {
        history.checkGroup(
            !history.getAbortAnnouncers(event.shard(), event.sequence()).contains(venue),
            Invariant.DURABLE_THEN_SEND,
            group,
            "reserved at a venue that has answered ABORT");
        history.checkGroup(
            group.reservedFills.put(venue, event.fills()) == null,
            Invariant.SINGLE_INSTANCE,
            group,
            "reserved twice at one venue");
        history.checkGroup(
            coversLegs(group.group, venue, event.fills()),
            Invariant.FILLS,
            group,
            "a lock misses a leg's quantity or limit");
        leases.onReserved(group, venue, event);
        lowestVotedSequences.merge(
            new VenueShard(venue, event.shard()), event.sequence(), Math::min);
      }
      case EXECUTED -> {
        history.checkGroup(
            event.fills().equals(group.reservedFills.get(venue)),
            Invariant.FILLS,
            group,
            "executed with other fills than were locked");
        if (group.executingVenues.add(venue)) {
          checkCredit(group, event.fills());
        }
      }
      case REJECTED, RELEASED, EXPIRED -> group.abortingVenues.add(venue);
      case IN_DOUBT -> {}
      case DISCARDED ->
          history.checkGroup(
              history.mayBeDropped(group),
              Invariant.ATOMICITY,
              group,
              "a lock was discarded although its trade date is not dropped");
    }
    history.checkAtomicity(group);
  }

  private void checkCredit(GroupHistory group, List<Fill> fills) {
    if (group.group.id().account() == ClusterShape.LIMITED_ACCOUNT
        && ClusterShape.LIMITED_DATE.equals(group.group.id().tradeDate())) {
      limitedCents += fills.stream().mapToLong(fill -> fill.quantity() * fill.priceTicks()).sum();
      history.checkGroup(
          limitedCents <= ClusterShape.CREDIT_LIMIT_USD * 100,
          Invariant.CREDIT,
          group,
          "the executed notional exceeds the credit limit");
    }
  }

  public void onVenueStopped(int venue) {
    lowestVotedSequences.keySet().removeIf(key -> key.venue() == venue);
  }

  /**
   * Rewinds the ledger of {@code venue} to {@code remainingEvents}. Lost events still bind the
   * outcome.
   */
  public void onDiskReplaced(int venue, List<LedgerEvent> remainingEvents) {
    history.getGroups().forEach(group -> group.ledgerStates.remove(venue));
    remainingEvents.forEach(
        event -> history.getGroup(event.order().id()).ledgerStates.put(venue, event.event()));
  }

  /** Describes a group with an open lock at one of {@code venues}. */
  public Optional<String> findOpenLock(List<Integer> venues) {
    return history.findGroup(group -> venues.stream().anyMatch(group::hasOpenLock));
  }

  /**
   * Describes a group with an open lock that one of {@code venues} can finish with the shard alone.
   * After a restart a venue is no quorum with the shard, so it cannot choose a COMMIT decision.
   */
  public Optional<String> findOpenLockWithShardQuorum(List<Integer> venues) {
    return history.findGroup(
        group ->
            venues.stream()
                .filter(group::hasOpenLock)
                .anyMatch(venue -> hasRunSinceBegin(venue, group) || !group.needsVenueQuorum()));
  }

  /** Describes a group with an open lock, none of whose venues has restarted since it began. */
  public Optional<String> findOpenLockWithoutRestart() {
    return history.findGroup(
        group ->
            group.venues.stream().anyMatch(group::hasOpenLock)
                && group.venues.stream().allMatch(venue -> hasRunSinceBegin(venue, group)));
  }

  private static boolean coversLegs(Group group, int venue, List<Fill> fills) {
    long[] unfilled =
        group.legs().stream().mapToLong(leg -> leg.venue() == venue ? leg.quantity() : 0).toArray();
    for (Fill fill : fills) {
      Leg leg = group.legs().get(fill.legIndex());
      if (leg.side() == Side.BUY
          ? fill.priceTicks() > leg.limitTicks()
          : fill.priceTicks() < leg.limitTicks()) {
        return false;
      }
      unfilled[fill.legIndex()] -= fill.quantity();
    }
    return Arrays.stream(unfilled).allMatch(quantity -> quantity == 0);
  }

  private boolean hasRunSinceBegin(int venue, GroupHistory group) {
    History.GroupKey key = Objects.requireNonNull(group.key);
    return lowestVotedSequences.getOrDefault(new VenueShard(venue, key.shard()), Long.MAX_VALUE)
        <= key.sequence();
  }
}
