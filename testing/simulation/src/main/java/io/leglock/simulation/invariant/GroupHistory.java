package io.leglock.simulation.invariant;

import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the simulation has observed of one group, from outside the nodes. */
final class GroupHistory {
  static final long NEVER = Long.MAX_VALUE;

  final Group group;
  final Set<Integer> venues = new TreeSet<>();

  final Set<String> submittedTags = new TreeSet<>();

  /** The last event in each venue's current ledger. */
  final Map<Integer, LockEvent> ledgerStates = new TreeMap<>();

  // These three include what was on disks that have since been lost.
  final Map<Integer, List<Fill>> reservedFills = new TreeMap<>();
  final Set<Integer> executingVenues = new TreeSet<>();
  final Set<Integer> abortingVenues = new TreeSet<>();

  /** The true time at which each venue's first yes vote reached {@link #reservingLeader}. */
  final Map<Integer, Long> voteArrivalsNs = new TreeMap<>();

  /** How many outcomes each client has reported for calls that began with a valid token. */
  final Map<Integer, Integer> outcomeCountsByClient = new TreeMap<>();

  History.@Nullable GroupKey key;
  @Nullable Address reservingLeader;
  @Nullable Outcome outcome;

  long firstLockEndNs = NEVER;
  long firstOutcomeReportNs = NEVER;
  long firstPendingReportNs = NEVER;
  long lastStartDeadlineNs;
  int submitCount;
  int unrefusedSubmitCount;
  int originalResultCount;
  boolean isConfirmSent;
  boolean isLeaseExcused;

  GroupHistory(Group group) {
    this.group = group;
    group.legs().forEach(leg -> venues.add(leg.venue()));
  }

  int countOutcomeReports(int client) {
    return outcomeCountsByClient.getOrDefault(client, 0);
  }

  boolean hasOpenLock(int venue) {
    LockEvent state = ledgerStates.get(venue);
    return state == LockEvent.RESERVED || state == LockEvent.IN_DOUBT;
  }

  /** Returns whether the shard has decided COMMIT and cannot reach the outcome by itself. */
  boolean needsVenueQuorum() {
    return isConfirmSent && outcome == null;
  }

  boolean isBroken() {
    return !executingVenues.isEmpty() && !abortingVenues.isEmpty();
  }

  @Override
  public String toString() {
    return "%s %s on venues %s, ledgers %s, %s"
        .formatted(group.id(), key, venues, ledgerStates, outcome);
  }
}
