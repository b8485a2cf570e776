package io.leglock.participant.lock;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.IntentRequest;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.ResolvedView;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.protocol.paxos.Witnesses;
import org.jspecify.annotations.Nullable;

/**
 * A venue as a Paxos acceptor: answers CONFIRM, which is ACCEPT at ballot 0, and the ballots of its
 * peers. A venue that has an outcome answers with that instead.
 */
public final class VenueAcceptor {
  private final ResolvedView acknowledgement = new ResolvedView();
  private final LockTable lockTable;
  private final WitnessLink witnessLink;
  private final Metrics metrics;

  public VenueAcceptor(LockTable lockTable, WitnessLink witnessLink, Metrics metrics) {
    this.lockTable = lockTable;
    this.witnessLink = witnessLink;
    this.metrics = metrics;
  }

  /** Returns an answer that is valid until the next call. */
  public GroupMessage answerConfirm(VenueShardState shard, long sequence, long nowNs) {
    Lock lock = shard.openLocks.findLock(sequence);
    if (lock == null) {
      return answerConfirmWithoutLock(shard, sequence, nowNs);
    }
    if (lock.precedesRestart()) {
      metrics.countEvent("confirm_after_restart");
      return createBallotReply(lock);
    }
    if (lock.acceptor.promised().round() > 0 || lock.hasAbortIntent) {
      metrics.countEvent("confirm_fenced");
      return createBallotReply(lock);
    }
    // The shard has accepted COMMIT, and with this venue it is a quorum.
    lockTable.finishLock(lock, Verdict.COMMIT, nowNs);
    return shard.setResolved(acknowledgement, sequence, Verdict.COMMIT);
  }

  public @Nullable GroupMessage answerPrepare(
      VenueShardState shard, Address sender, Prepare prepare) {
    long sequence = prepare.sequence();
    if (shard.finishedGroups.isForgotten(sequence)
        && lockTable.recentAborts.hasAbort(sender.index(), shard.index, sequence)) {
      metrics.countEvent("abort_recalled");
      return shard.createResolved(sequence, Verdict.ABORT);
    }
    return answerBallot(shard, sequence, prepare.ballot(), null);
  }

  /**
   * Ends the lock if the ballot's owner and this venue are a quorum, which saves the owner's
   * report.
   */
  public @Nullable GroupMessage answerAccept(VenueShardState shard, Accept accept, long nowNs) {
    long sequence = accept.sequence();
    Lock lock = shard.openLocks.findLock(sequence);
    if (lock != null
        && lock.venues.length == 2
        && accept.hasOwnerAccepted()
        && !lock.precedesRestart()
        && lock.acceptor.canAccept(accept.ballot())) {
      lockTable.finishLock(lock, accept.value(), nowNs);
      metrics.countEvent(
          accept.value() == Verdict.COMMIT ? "ballot_chose_commit" : "ballot_chose_abort");
    }
    return answerBallot(shard, sequence, accept.ballot(), accept.value());
  }

  /**
   * Answers PREPARE if {@code value} is null, and otherwise ACCEPT.
   *
   * @return null if the venue cannot answer before its replay is complete
   */
  private @Nullable GroupMessage answerBallot(
      VenueShardState shard, long sequence, Ballot ballot, @Nullable Verdict value) {
    Lock lock = shard.openLocks.findLock(sequence);
    if (lock != null) {
      lockTable.updateAcceptor(lock, lock.acceptor.joinBallot(ballot, value));
      return createBallotReply(lock);
    }
    GroupMessage outcome = shard.findOutcomeMessage(sequence);
    if (outcome != null || !shard.replay.isComplete()) {
      return outcome;
    }
    if (shard.replay.precedesRestart(sequence)) {
      // A lost yes vote rules out a tombstone. The reply needs no durable state: it counts only in
      // the full set, whose other members remember every ballot.
      metrics.countEvent("ballot_without_lock");
      return new BallotReply(
          shard.index, sequence, Acceptor.INITIAL.joinBallot(ballot, value), true);
    }
    // This venue has not voted yes and now never will, so the group cannot commit.
    lockTable.addTombstone(shard, sequence);
    return shard.createResolved(sequence, Verdict.ABORT);
  }

  /**
   * Answers as a witness. An intent matters only if its sender lost a disk, so this one is intact.
   */
  public @Nullable IntentReport answerIntentRequest(
      VenueShardState shard, Address sender, IntentRequest request) {
    if (request.hasAbortIntent() && !witnessLink.canWitness(shard, sender)) {
      return null;
    }
    long sequence = request.sequence();
    if (request.hasAbortIntent() && !shard.finishedGroups.hasAbortIntent(sequence)) {
      lockTable.addAbortIntent(shard, sequence);
    }
    return new IntentReport(shard.index, sequence, shard.finishedGroups.hasAbortIntent(sequence));
  }

  private GroupMessage answerConfirmWithoutLock(VenueShardState shard, long sequence, long nowNs) {
    GroupMessage outcome = shard.findOutcomeMessage(sequence);
    if (outcome != null) {
      return outcome;
    }
    VerdictHandler.requireLostVote(shard, sequence);
    metrics.countEvent("confirm_without_lock");
    // The lost lock may have been the only one of its group.
    witnessLink.queryIntent(shard, sequence, Witnesses.DEFAULT, nowNs);
    return new BallotReply(shard.index, sequence, Acceptor.INITIAL, true);
  }

  private static BallotReply createBallotReply(Lock lock) {
    return new BallotReply(lock.shard.index, lock.sequence, lock.acceptor, lock.precedesRestart());
  }
}
