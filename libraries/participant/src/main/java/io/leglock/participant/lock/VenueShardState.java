package io.leglock.participant.lock;

import io.leglock.participant.link.Replay;
import io.leglock.participant.link.ShardLink;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.IntentRequest;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.ResolvedView;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.paxos.Ballot;
import org.jspecify.annotations.Nullable;

/** What a venue knows about one coordinator shard and its groups. */
public final class VenueShardState {
  public final int index;
  public final ShardLink link;
  public final Replay replay;
  public final OpenLocks openLocks;
  public final FinishedGroups finishedGroups;
  final RecentExecutions recentExecutions;

  /** The earliest time at which the next watermark is applied. */
  long nextWatermarkNs;

  /** Above the sequence number of every lock that this process has held. */
  long nextLockSequence;

  public VenueShardState(
      int index,
      ShardLink link,
      OpenLocks openLocks,
      Checkpoint.StoredGroups stored,
      long incarnation) {
    this.index = index;
    this.link = link;
    this.openLocks = openLocks;
    this.finishedGroups = stored.finishedGroups();
    this.recentExecutions = stored.recentExecutions();
    this.replay =
        new Replay(
            index,
            incarnation,
            recentExecutions.getReplayStart(finishedGroups.getWatermark()),
            finishedGroups.getMark(),
            finishedGroups.getExceptions().pendingSequences(),
            link);
  }

  public long getLowWatermark() {
    return finishedGroups.getExceptions().computeLowWatermark(finishedGroups.getWatermark());
  }

  public ShardProgress getProgress(Logon logon) {
    long watermark = getLowWatermark();
    // A later leader may have closed a group that the logon of an earlier term lists.
    boolean isCurrentTerm = logon.term() >= link.getTerm();
    for (long sequence : logon.undecidedSequences()) {
      if (finishedGroups.findVerdict(sequence) == Verdict.COMMIT
          || (isCurrentTerm && finishedGroups.isForgotten(sequence))) {
        watermark = Math.max(watermark, sequence + 1);
      }
    }
    for (long sequence : logon.exceptions().pendingSequences()) {
      if (isCurrentTerm && finishedGroups.isForgotten(sequence)) {
        watermark = Math.max(watermark, sequence + 1);
      }
    }
    return new ShardProgress(
        Math.max(nextLockSequence, finishedGroups.getNextSequence()), watermark);
  }

  public void onBallotReply(Address sender, BallotReply reply, long nowNs) {
    Lock lock = openLocks.findLock(reply.sequence());
    if (lock != null && lock.proposer != null) {
      lock.proposer.onBallotReply(sender, reply, nowNs);
    }
  }

  /** Returns whether an open lock still needs a peer's answer to {@code message}. */
  public boolean isPendingRequest(GroupMessage message) {
    Lock lock = openLocks.findLock(message.sequence());
    if (lock == null) {
      return false;
    }
    if (message instanceof Prepare prepare) {
      return prepare.ballot().equals(Ballot.ZERO) || lock.acceptor.canAccept(prepare.ballot());
    }
    return message instanceof Accept || message instanceof IntentRequest;
  }

  /** Returns the message that states the group's outcome, or null if this venue knows none. */
  @Nullable GroupMessage findOutcomeMessage(long sequence) {
    if (finishedGroups.isForgotten(sequence)) {
      // Never ABORT: the group may have committed.
      return createForgotten(sequence);
    }
    Verdict verdict = finishedGroups.findVerdict(sequence);
    return verdict == null ? null : createResolved(sequence, verdict);
  }

  /** Separate, so that its first call deoptimizes no hot method; see journal/jvm-options.md. */
  private GroupMessage createForgotten(long sequence) {
    return new Forgotten(index, sequence);
  }

  public Resolved createResolved(long sequence, Verdict verdict) {
    return setResolved(new ResolvedView(), sequence, verdict).toRecord();
  }

  ResolvedView setResolved(ResolvedView view, long sequence, Verdict verdict) {
    return view.set(index, sequence, verdict, link.getEpoch());
  }
}
