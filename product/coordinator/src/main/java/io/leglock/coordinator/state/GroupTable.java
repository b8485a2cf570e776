package io.leglock.coordinator.state;

import io.leglock.coordinator.state.OpenGroup.Phase;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.GroupOutline;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.storage.archive.ArchivedGroup;
import io.leglock.storage.archive.ShardArchive;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The groups of a {@link ShardState}: the open ones, and the way of each into the archive. */
public final class GroupTable {
  /** The rows of this many commands stay in the first-level cache until they are applied. */
  static final int PREFETCH_COUNT = 48;

  private final long[] prefetchedSequences = new long[PREFETCH_COUNT];
  private final ShardState state;
  private final ShardArchive archive;
  private final Metrics metrics;
  private final DecisionClock clock;
  private final SequenceTable<OpenGroup> openGroups;
  private final GroupOutline outline = new GroupOutline();

  /** The archive's record of the latest outcome. */
  private final Encoder record = new Encoder();

  private final Encodable recordWriter =
      out -> out.writeRaw(record.getBuffer(), 0, record.getLength());
  private GroupListener listener = GroupListener.NONE;
  private long limitedFillBytes;
  private boolean hasDivergedArchive;

  @SuppressWarnings("unused") // Keeps the JIT compiler from removing the prefetching loads.
  private int loadedSum;

  long nextSequence;
  long outcomeCount;
  SequenceGaps gaps = new SequenceGaps();
  CompletedGroups completedGroups = new CompletedGroups();
  long[] replayEndByVenue = new long[0];

  /**
   * The most other groups that had no outcome when one began or got its outcome. A short gap counts
   * as such groups.
   */
  long maxPendingCount;

  GroupTable(ShardState state, ShardArchive archive, int ringSize, Metrics metrics) {
    this.state = state;
    this.archive = archive;
    this.metrics = metrics;
    this.clock = state.clock;
    this.openGroups = new SequenceTable<>(ringSize, OpenGroup::new);
  }

  public void setListener(GroupListener listener) {
    this.listener = listener;
  }

  /** Loads the rows of the commands from {@code start}, in loops whose cache misses overlap. */
  void prefetchRows(EntryView entry, int start) {
    int count = Math.min(PREFETCH_COUNT, entry.getCommandCount() - start);
    long beginSequence = nextSequence;
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += openGroups.guessRow(entry.getSequence(start + index)).prefetchFields();
    }
    for (int index = 0; index < count; index++) {
      long sequence = entry.getSequence(start + index);
      sum += openGroups.guessRow(sequence).prefetchBytes();
      prefetchedSequences[index] = sequence < 0 ? beginSequence++ : sequence;
    }
    for (int index = start; index < start + count && state.credit.getCounterCount() > 0; index++) {
      if (entry.getKind(index) == EntryView.Kind.CHARGE_CREDIT) {
        sum +=
            state.credit.prefetchCounter(
                entry.getBuffer(), entry.getOffset(index), entry.getLength(index));
      }
    }
    loadedSum = sum;
    listener.prefetchGroups(prefetchedSequences, count);
  }

  void beginGroup(EntryView entry, int index) {
    maxPendingCount = Math.max(maxPendingCount, gaps.countGroupsBelow(nextSequence) - outcomeCount);
    OpenGroup open = openGroups.addRow(nextSequence).reset(nextSequence++, entry.getTerm());
    open.setGroup(entry.getBuffer(), entry.getOffset(index), entry.getLength(index));
    if (entry.getSubmitterOffset(index) >= 0) {
      open.setSubmitter(
          entry.getBuffer(), entry.getSubmitterOffset(index), entry.getSubmitterLength(index));
    } else {
      setSubmitter(open, OpenGroup.UNKNOWN_SUBMITTER);
    }
    listener.onBegun(open);
  }

  /** Adds a group of a snapshot or a recovery. */
  OpenGroup addGroup(
      long sequence, Encoded<Group> group, Encoded<Submitter> submitter, int beginTerm) {
    OpenGroup open = openGroups.addRow(sequence).reset(sequence, beginTerm);
    open.setGroup(group.getBuffer(), group.getOffset(), group.getLength());
    setSubmitter(open, submitter);
    return open;
  }

  private static void setSubmitter(OpenGroup open, Encoded<Submitter> submitter) {
    open.setSubmitter(submitter.getBuffer(), submitter.getOffset(), submitter.getLength());
  }

  void skipSequences(long count) {
    if (count >= SequenceGaps.MIN_LENGTH) {
      metrics.countEvent("sequences_skipped");
    }
    gaps.addGap(nextSequence, count);
    nextSequence += count;
  }

  void chargeCredit(EntryView entry, int index) {
    OpenGroup open = findInPhase(entry.getSequence(index), Phase.BEGUN);
    if (open != null) {
      state.credit.chargeGroup(
          open, entry.getBuffer(), entry.getOffset(index), entry.getLength(index));
    }
  }

  void decideCommit(EntryView entry, int index) {
    OpenGroup open = findInPhase(entry.getSequence(index), Phase.BEGUN);
    if (open == null) {
      return;
    }
    // Only the leader that sent the RESERVEs knows that it has sent no early RELEASE.
    if (entry.getTerm() != open.getBeginTerm()) {
      abortGroup(open, AbortReason.of(AbortCode.LEADER_CHANGED));
      return;
    }
    open.setPhase(Phase.COMMIT_DECIDED);
    setCommitOutcome(open, entry.getBuffer(), entry.getOffset(index), entry.getLength(index));
    open.setDecidedAtMs(clock.entryTimeMs);
    listener.onCommitDecided(open);
  }

  void setCommitOutcome(OpenGroup open, byte[] source, int offset, int length) {
    open.setCommitOutcome(source, offset, length);
    limitedFillBytes += RowBytes.countLimitedBytes(length);
  }

  void decideAbort(long sequence, AbortReason reason) {
    OpenGroup undecided = findInPhase(sequence, Phase.BEGUN);
    if (undecided != null) {
      abortGroup(undecided, reason);
    }
  }

  void recordOutcome(long sequence, @Nullable AbortReason abortReason) {
    OpenGroup open = findInPhase(sequence, Phase.COMMIT_DECIDED);
    if (open == null) {
      return;
    }
    if (abortReason != null) {
      metrics.countEvent("commit_decision_overruled");
      abortGroup(open, abortReason);
      return;
    }
    open.setPhase(Phase.COMMITTED);
    archiveOutcome(open, open.readId(outline), null);
    for (int legIndex = outline.readVenues() - 1; legIndex >= 0; legIndex--) {
      extendReplay(outline.getVenue(legIndex));
    }
  }

  void settleGroup(long sequence) {
    OpenGroup open = findInPhase(sequence, Phase.COMMITTED);
    if (open != null) {
      closeGroup(open);
    }
  }

  void joinBallot(long sequence, Ballot ballot, @Nullable Verdict value) {
    OpenGroup open = findInPhase(sequence, Phase.COMMIT_DECIDED);
    if (open != null) {
      open.setAcceptor(open.getAcceptor().joinBallot(ballot, value));
    }
  }

  private void abortGroup(OpenGroup open, AbortReason reason) {
    state.credit.refundGroup(open);
    if (state.verifications.precedesColdStart(open.getSequence())) {
      state.verifications.addAbortedGroup(open.getSequence(), open.getGroup().listVenues());
    }
    archiveOutcome(open, open.readId(outline), reason);
    closeGroup(open);
  }

  /**
   * Writes an {@link ArchivedGroup} without decoding its parts. An entry of release 0.1.0 gives the
   * bytes that it gave then, which other replicas may have stored.
   */
  private void archiveOutcome(OpenGroup open, GroupKey id, @Nullable AbortReason abortReason) {
    if (abortReason != null || open.getDecidedAtMs() == CommandBatch.NO_TIME) {
      open.setDecidedAtMs(clock.entryTimeMs);
    }
    long decisionLagMs = clock.addDecision(open.getDecidedAtMs());
    int outcomeOffset = open.copyGroup(record.clear().writeLong(open.getSequence())).getLength();
    if (clock.hasEntryTime()) {
      open.copySubmitter(Provenance.writeHeader(record, open.getDecidedAtMs()));
    }
    if (abortReason == null) {
      open.copyCommitOutcome(record);
    } else {
      Outcome.writeHeader(record, abortReason, 0);
    }
    int outcomeLength = record.getLength() - outcomeOffset;
    if (clock.hasEntryTime()) {
      ArchivedGroup.writeKeys(record, outcomeCount - open.getSequence(), decisionLagMs);
    }
    appendRecord(id, state.verifications.precedesColdStart(open.getSequence()));
    maxPendingCount =
        Math.max(maxPendingCount, gaps.countGroupsBelow(nextSequence) - 1 - outcomeCount);
    outcomeCount++;
    listener.onOutcome(open, abortReason, record.getBuffer(), outcomeOffset, outcomeLength);
  }

  private void appendRecord(GroupKey id, boolean mayDiverge) {
    long recordIndex = state.getControls().tradeDates.addOutcome(id.epochDay(), outcomeCount);
    hasDivergedArchive |= mayDiverge && archive.contradictsIndex(id, recordIndex);
    archive.appendIfAbsent(id, recordIndex, recordWriter);
  }

  private void extendReplay(int venue) {
    if (venue >= replayEndByVenue.length) {
      replayEndByVenue = Arrays.copyOf(replayEndByVenue, venue + 1);
    }
    replayEndByVenue[venue] = outcomeCount;
  }

  private void closeGroup(OpenGroup open) {
    listener.onClosed(open);
    removeGroup(open);
  }

  void removeGroup(OpenGroup open) {
    limitedFillBytes -= RowBytes.countLimitedBytes(open.getOutcomeBytes());
    open.releaseBytes();
    openGroups.removeRow(open.getSequence());
  }

  /**
   * Archives a lost outcome. An open group with its sequence number has the terms that no ledger
   * has.
   */
  void restoreOutcome(FinalGroup lost) {
    long sequence = lost.sequence();
    Group group = lost.group();
    OpenGroup open = findOpenGroup(sequence);
    if (open != null && open.getId().equals(group.id())) {
      group = open.getGroup().legs().equals(group.legs()) ? open.getGroup() : group;
      state.credit.refundGroup(open);
      removeGroup(open);
    }
    if (sequence >= nextSequence) {
      gaps.addGap(nextSequence, sequence - nextSequence);
      nextSequence = sequence + 1;
    }
    maxPendingCount = Math.max(maxPendingCount, gaps.countGroupsBelow(sequence) - outcomeCount);
    Provenance provenance = getProvenance(lost);
    record
        .clear()
        .write(new FinalGroup(sequence, group, lost.outcome().withProvenance(provenance)));
    ArchivedGroup.writeKeys(
        record, outcomeCount - sequence, clock.addDecision(provenance.decidedAtMs()));
    appendRecord(group.id(), /* mayDiverge= */ true);
    outcomeCount++;
    group.listVenues().forEach(this::extendReplay);
  }

  /** Also closes the group, whose open copy would have the incomplete legs. */
  void completeGroup(FinalGroup group) {
    completedGroups.putGroup(group);
    OpenGroup open = findOpenGroup(group.sequence());
    if (open != null) {
      removeGroup(open);
    }
    group.group().listVenues().forEach(this::extendReplay);
  }

  /** Makes the next leader send the fills. A closed group's lock would be released. */
  void reopenCommittedGroup(FinalGroup committed) {
    if (findOpenGroup(committed.sequence()) == null) {
      Encoded<Submitter> submitter = Encoded.of(getProvenance(committed).submitter());
      OpenGroup open = addGroup(committed.sequence(), Encoded.of(committed.group()), submitter, 0);
      open.setPhase(Phase.COMMITTED);
      Encoder outcome = new Encoder().write(Outcome.ofCommit(committed.outcome().fills()));
      setCommitOutcome(open, outcome.getBuffer(), 0, outcome.getLength());
    }
  }

  private static Provenance getProvenance(FinalGroup group) {
    return Objects.requireNonNullElse(
        group.outcome().provenance(), new Provenance(0, Submitter.UNKNOWN));
  }

  public @Nullable OpenGroup findOpenGroup(long sequence) {
    return openGroups.findRow(sequence);
  }

  private @Nullable OpenGroup findInPhase(long sequence, Phase phase) {
    OpenGroup open = findOpenGroup(sequence);
    return open != null && open.getPhase() == phase ? open : null;
  }

  /** Returns whether the group was aborted, or committed and acknowledged by every venue. */
  public boolean isClosed(long sequence) {
    return sequence < nextSequence && findOpenGroup(sequence) == null;
  }

  /** Returns the open groups in sequence order. */
  public List<OpenGroup> listOpenGroups() {
    List<OpenGroup> groups = openGroups.listRows();
    groups.sort(Comparator.comparingLong(OpenGroup::getSequence));
    return groups;
  }

  /** Returns the sum of {@link RowBytes#countLimitedBytes} over the open groups. */
  public long getLimitedFillBytes() {
    return limitedFillBytes;
  }

  /**
   * Returns whether this replica's archive has outcomes in the order of a log that was rolled back.
   */
  public boolean hasDivergedArchive() {
    return hasDivergedArchive;
  }

  /**
   * Returns an archive position that no group at or above {@code watermark} precedes. When that
   * group began, all but {@link #maxPendingCount} of the earlier ones were already archived.
   */
  public long getReplayStart(long watermark) {
    return Math.max(0, gaps.countGroupsBelow(watermark) - maxPendingCount);
  }

  /**
   * Returns an archive position that {@code sequence} does not precede, if it had no outcome when
   * the shard reached {@code watermark}. It returns {@code Long.MAX_VALUE} if it still has none.
   */
  public long getPendingReplayStart(long sequence, long watermark) {
    OpenGroup open = findOpenGroup(sequence);
    if (open != null && open.getPhase() != Phase.COMMITTED) {
      return Long.MAX_VALUE;
    }
    // A recovery stores outcomes in another order, so only the group's own number bounds its
    // position. Each recovery ends with a gap.
    boolean mayPrecedeRecovery = state.getFeedOffset() != 0 && !gaps.followsLastGap(sequence);
    return mayPrecedeRecovery
        ? getReplayStart(sequence)
        : Math.max(0, getReplayStart(watermark) - 1);
  }

  /** Returns the archive position after the last committed group with a leg at {@code venue}. */
  public long getReplayEnd(int venue) {
    return venue < replayEndByVenue.length ? replayEndByVenue[venue] : 0;
  }
}
