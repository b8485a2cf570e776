package io.leglock.participant.lock;

import io.leglock.participant.ParticipantSettings;
import io.leglock.participant.ledger.KnownTerms;
import io.leglock.participant.ledger.LedgerWriter;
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
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import io.leglock.protocol.paxos.Ballot;
import org.jspecify.annotations.Nullable;

/** What a venue knows about one coordinator shard and its groups. */
public final class VenueShardState {
  /** Bounds what the gaps of all shards add to each checkpoint. */
  private static final long MAX_GAP_VERDICT_BYTES = 32L << 20;

  /** Only a start on an old disk that has a gap adds another. */
  private static final int MAX_GAP_COUNT = 16;

  public final int index;
  public final ShardLink link;
  public final Replay replay;
  public final OpenLocks openLocks;
  public final FinishedGroups finishedGroups;
  final RecentExecutions recentExecutions;
  final Backfill backfill;
  private final int shardCount;

  /** The earliest time at which the next watermark is applied. */
  long nextWatermarkNs;

  /** Above the sequence number of every lock that this process has held. */
  long nextLockSequence;

  KnownTerms knownTerms;

  public VenueShardState(
      int index,
      int shardCount,
      ShardLink link,
      Checkpoint.StoredGroups stored,
      long incarnation,
      ParticipantSettings settings) {
    this.index = index;
    this.link = link;
    this.shardCount = shardCount;
    this.openLocks = new OpenLocks(shardCount);
    this.finishedGroups = stored.finishedGroups();
    this.knownTerms = stored.knownTerms();
    this.recentExecutions = stored.recentExecutions();
    this.replay =
        new Replay(
            link,
            new ReplayRequest(
                index,
                incarnation,
                recentExecutions.getReplayStart(finishedGroups.getWatermark()),
                ReplayRequest.FIRST_PAGE,
                finishedGroups.getMark(),
                finishedGroups.getExceptions().pendingSequences(),
                settings.pageGroupCount()),
            settings.minReplayPageCount());
    this.backfill =
        new Backfill(
            index, link, finishedGroups, openLocks, incarnation, settings.pageGroupCount());
  }

  /**
   * Returns whether the rest of the replay can become a gap below the watermark of {@code logon}.
   */
  boolean canOpenGap(Logon logon) {
    return replay.canDeferPages(logon)
        && logon.watermark() > finishedGroups.getWatermark()
        && finishedGroups.listGaps().size() < MAX_GAP_COUNT
        && canKeepVerdicts();
  }

  boolean canKeepVerdicts() {
    return finishedGroups.getSizeBytes() <= MAX_GAP_VERDICT_BYTES / shardCount;
  }

  /** Returns whether the ledger has the group's execution, if the shard has closed it as such. */
  boolean isReplayed(long sequence) {
    return replay.isComplete() && !finishedGroups.isInGap(sequence);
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
    return new ShardProgress(getNextSequence(), watermark);
  }

  public TermStart findAssigningTerm() {
    return knownTerms.findAssigningTerm(getNextSequence());
  }

  /** Stores the term of a logon, ahead of every sequence number that its leader sends. */
  public void recordTerm(TermStart start, LedgerWriter ledger) {
    KnownTerms newTerms = knownTerms.addLogon(start, getNextSequence());
    if (!newTerms.equals(knownTerms)) {
      knownTerms = newTerms;
      ledger.appendKnownTerms(index, newTerms);
    }
  }

  private long getNextSequence() {
    return Math.max(nextLockSequence, finishedGroups.getNextSequence());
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
