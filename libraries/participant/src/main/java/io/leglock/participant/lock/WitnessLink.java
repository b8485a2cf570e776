package io.leglock.participant.lock;

import io.leglock.participant.link.Outbox;
import io.leglock.participant.link.PeerPacer;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.IntentRequest;
import io.leglock.protocol.message.commit.WitnessQuery;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Witnesses;
import java.util.stream.IntStream;

/**
 * Resolves the groups that have no other venue. Such a venue runs no ballot: it would be a quorum
 * alone, and its ABORT would be lost with its disk. It declares an abort intent instead, and
 * releases the lock once its witness or the shard has stored that. See journal/witness.md.
 */
public final class WitnessLink {
  private final int venue;
  private final LockTable lockTable;
  private final Outbox outbox;
  private final PeerPacer peerPacer;
  private final Metrics metrics;
  private int defaultWitness = Witnesses.NONE;
  private boolean isAddedWitness;
  private int venueCount;

  public WitnessLink(
      int venue, LockTable lockTable, Outbox outbox, PeerPacer peerPacer, Metrics metrics) {
    this.venue = venue;
    this.lockTable = lockTable;
    this.outbox = outbox;
    this.peerPacer = peerPacer;
    this.metrics = metrics;
  }

  public void updateCatalog(Catalog catalog) {
    venueCount = catalog.venueCount();
    defaultWitness = Witnesses.findWitness(venue, venueCount);
    isAddedWitness = venue == 1 && catalog.manifest().initialVenueCount() == 1;
  }

  /**
   * Venue 0 can return on a disk whose config has no witness. So a witness that was added later
   * serves it only once {@code shard} has logged that, which it does before any replay page.
   */
  boolean canWitness(VenueShardState shard, Address sender) {
    return !isAddedWitness
        || sender.index() != 0
        || shard.replay.hasFirstPage()
        || shard.finishedGroups.getWatermark() > 0;
  }

  /** States a new limit to the venues whose witness this is, since they admit locks by it. */
  public void poll(long nowNs) {
    if (peerPacer.takeLimitChange()) {
      IntStream.range(0, venueCount)
          .filter(peer -> Witnesses.findWitness(peer, venueCount) == venue)
          .forEach(peer -> peerPacer.getSession(peer).sendHeartbeat(nowNs));
    }
  }

  public boolean hasWitness() {
    return defaultWitness != Witnesses.NONE;
  }

  /** Sends the requests whose answers end {@code lock}. The caller repeats it until they do. */
  void requestOutcome(Lock lock, boolean isRetry, long nowNs) {
    VenueShardState shard = lock.shard;
    if (lock.precedesRestart()) {
      // An earlier process may have executed the group, so this one declares no intent.
      shard.link.send(lock.createInquiry(), isRetry);
      queryIntent(shard, lock.sequence, Witnesses.DEFAULT, nowNs);
      return;
    }
    lock.hasAbortIntent = true;
    shard.link.send(new IntentReport(shard.index, lock.sequence, true), isRetry);
    int witness = Witnesses.resolveWitness(lock.witness, venue, venueCount);
    if (witness != Witnesses.NONE
        && (!isRetry || peerPacer.getSession(witness).admitRetransmission(nowNs))) {
      outbox.send(Address.ofVenue(witness), new IntentRequest(shard.index, lock.sequence, true));
    }
  }

  /** A process that may have voted on the group has no report to make. */
  public void onQuery(VenueShardState shard, WitnessQuery query, long nowNs) {
    if (shard.replay.precedesRestart(query.sequence())
        && shard.findOutcomeMessage(query.sequence()) == null) {
      queryIntent(shard, query.sequence(), query.witness(), nowNs);
    }
  }

  /** Finds out for the shard whether an earlier process may have released the group. */
  void queryIntent(VenueShardState shard, long sequence, int groupWitness, long nowNs) {
    int witness = Witnesses.resolveWitness(groupWitness, venue, venueCount);
    if (witness == Witnesses.NONE) {
      shard.link.send(
          new IntentReport(shard.index, sequence, false, Witnesses.NONE), /* isRetry= */ true);
    } else if (!peerPacer.getSession(witness).isBacklogged(nowNs)) {
      outbox.send(Address.ofVenue(witness), new IntentRequest(shard.index, sequence, false));
    }
  }

  /**
   * Only the process that declared an intent releases on it. A delayed intent can arrive between
   * two queries, so after a restart reports may differ, and the first in the shard's log wins.
   */
  public void onReport(VenueShardState shard, Address sender, IntentReport report, long nowNs) {
    Lock lock = shard.openLocks.findLock(report.sequence());
    if (lock != null && lock.hasAbortIntent && report.hasAbortIntent()) {
      metrics.countEvent("lock_released_by_witness");
      lockTable.finishLock(lock, Verdict.ABORT, nowNs);
    } else if (shard.findOutcomeMessage(report.sequence()) == null) {
      metrics.countEvent(report.hasAbortIntent() ? "intent_recovered" : "intent_absent");
      int witness = sender.index() == defaultWitness ? Witnesses.DEFAULT : sender.index();
      shard.link.send(
          new IntentReport(shard.index, report.sequence(), report.hasAbortIntent(), witness),
          /* isRetry= */ true);
    }
  }
}
