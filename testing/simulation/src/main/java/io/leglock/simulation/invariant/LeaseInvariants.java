package io.leglock.simulation.invariant;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.Violation.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** Checks on true time that COMMIT is decided within the TTL of every lock. */
public final class LeaseInvariants {
  /** A ledger gives an entry the time of one that is at most this much older. */
  private static final long LEDGER_RESOLUTION_NS = 51 * Scheduler.MICROSECOND_NS;

  /** A venue keeps a sample for 1 s on the leader's clock, which can run at half speed. */
  private static final long MAX_SAMPLE_AGE_NS = 2 * Scheduler.SECOND_NS;

  private final History history;
  private final LongSupplier trueTimeNs;
  private final int clusterTtlMs;

  /** The true time at which a leader first gave each wall-clock time to a log entry. */
  private final Map<Long, Long> trueTimesNsByEntryMs = new HashMap<>();

  private final Set<Grant> configuredGrants = new HashSet<>();
  private long excusedUntilNs;

  private record Grant(int venue, int ttlMs) {}

  public LeaseInvariants(History history, LongSupplier trueTimeNs, int clusterTtlMs) {
    this.history = history;
    this.trueTimeNs = trueTimeNs;
    this.clusterTtlMs = clusterTtlMs;
  }

  /** Returns {@code unixTimeMs}, which a coordinator node has just read. */
  public long recordClockReading(long unixTimeMs) {
    trueTimesNsByEntryMs.putIfAbsent(unixTimeMs, trueTimeNs.getAsLong());
    return unixTimeMs;
  }

  /** Excuses the groups that overlap a slow leader's clock or a fast venue's, beyond the bound. */
  public void onUnboundedDrift() {
    excusedUntilNs = GroupHistory.NEVER;
    history
        .getGroups()
        .forEach(group -> group.isLeaseExcused |= !group.isConfirmSent && group.outcome == null);
  }

  public void onClocksHealed() {
    excusedUntilNs = Math.min(excusedUntilNs, trueTimeNs.getAsLong() + MAX_SAMPLE_AGE_NS);
  }

  public void onTtlConfigured(int venue, int ttlMs) {
    configuredGrants.add(new Grant(venue, ttlMs));
  }

  void onReserved(GroupHistory group, int venue, LedgerEvent event) {
    history.checkGroup(
        event.grantedTtlMs() == LeaseTerms.CLUSTER_TTL
            || configuredGrants.contains(new Grant(venue, event.grantedTtlMs())),
        Invariant.LEASE,
        group,
        "a lock has a TTL that its venue was never configured to grant");
    long ttlNs =
        LeaseTerms.resolveTtlMs(event.grantedTtlMs(), clusterTtlMs) * Scheduler.MILLISECOND_NS;
    long startNs = event.hostMicros() * Scheduler.MICROSECOND_NS + LEDGER_RESOLUTION_NS;
    group.isLeaseExcused |= startNs < excusedUntilNs;
    group.firstLockEndNs = Math.min(group.firstLockEndNs, startNs + ttlNs);
  }

  void onYesVoteDelivered(GroupHistory group, int venue) {
    group.voteArrivalsNs.putIfAbsent(venue, trueTimeNs.getAsLong());
  }

  void onConfirm(GroupHistory group) {
    history.checkGroup(
        group.voteArrivalsNs.keySet().equals(group.venues)
            && group.voteArrivalsNs.values().stream().allMatch(ns -> isWithinEveryTtl(group, ns)),
        Invariant.LEASE,
        group,
        "CONFIRM without every yes vote within the TTL of every lock");
  }

  /** Checks the {@code decidedAt} of each committed group. */
  public void checkDecisionTimes() {
    for (GroupHistory group : history.getGroups()) {
      Provenance provenance =
          group.outcome != null && group.outcome.isCommitted() ? group.outcome.provenance() : null;
      if (provenance != null) {
        history.checkGroup(
            isWithinEveryTtl(
                group,
                trueTimesNsByEntryMs.getOrDefault(provenance.decidedAtMs(), GroupHistory.NEVER)),
            Invariant.LEASE,
            group,
            "COMMIT was decided after the TTL of a lock");
      }
    }
  }

  private static boolean isWithinEveryTtl(GroupHistory group, long timeNs) {
    return group.isLeaseExcused || timeNs < group.firstLockEndNs;
  }
}
