package io.leglock.coordinator.state;

import io.leglock.coordinator.state.OpenGroup.Phase;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.protocol.table.RowRing;
import io.leglock.storage.archive.ArchivedGroup;
import io.leglock.storage.archive.ShardArchive;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What every replica of a shard derives from the log: the open groups and the archived outcomes.
 */
public final class ShardState {
  public static final int ALL_ACCOUNTS = -1;

  /** A larger lag is not compensated, so that a clock far ahead cannot freeze decision times. */
  private static final long MAX_CLOCK_LAG_MS = 60_000;

  /** The leader begins no group beyond this. */
  public static final int MAX_OPEN_GROUPS = 32_768;

  private static final FormatVersion SNAPSHOT_FORMAT = new FormatVersion("shard snapshot", 2, 6);

  private final ShardArchive archive;
  private final Metrics metrics;
  private final RowRing<Acceptor> openGroups;
  private final GroupView groupView = new GroupView();
  private final Encoder archivedOutcome = new Encoder();
  private final SortedMap<Integer, Halt> haltByAccount = new TreeMap<>();
  private long lastHaltId;
  private HaltHistory haltHistory = new HaltHistory();
  private HaltCalls haltCalls = new HaltCalls();
  private @Nullable Long lastHaltNs;
  private long[] replayEndByVenue = new long[0];
  private long nextSequence;
  private SequenceGaps gaps = new SequenceGaps();
  private long outcomeCount;
  private @Nullable ShardStop stop;
  private VenueBounds venueBounds = new VenueBounds();
  private TradeDateTable tradeDates = new TradeDateTable();
  private final Map<Integer, Long> changeSequenceByEpochDay = new HashMap<>();
  private long snapshotSequence;
  private ShardHistory history = new ShardHistory();
  private ControlEntries haltEntries = new ControlEntries();
  private ControlEntries closeEntries = new ControlEntries();
  private CompletedGroups completedGroups = new CompletedGroups();
  private long feedOffset;
  private boolean hasDivergedArchive;
  private boolean hasAddedWitness;
  private long batchTimeMs;
  private long maxDecidedAtMs;

  /** The last {@link #maxDecidedAtMs} that an entry has shown to be far ahead. In no snapshot. */
  private long farAheadTimeMs = CommandBatch.NO_TIME;

  /**
   * The most other groups that had no outcome when one began or got its outcome. A short gap counts
   * as such groups.
   */
  private long maxPendingCount;

  Consumer<Command> recoveryListener = applied -> {};
  private GroupListener listener = GroupListener.NONE;

  @SuppressWarnings("unused") // Keeps the JIT compiler from removing the prefetching loads.
  private int loadedSum;

  public ShardState(ShardArchive archive, int ringSize, Metrics metrics) {
    this.openGroups = OpenGroup.createRing(ringSize);
    this.archive = archive;
    this.metrics = metrics;
  }

  public void setListener(GroupListener listener) {
    this.listener = listener;
  }

  public void setRecoveryListener(Consumer<Command> recoveryListener) {
    this.recoveryListener = recoveryListener;
  }

  public void applyBatch(CommandBatch batch) {
    batchTimeMs = batch.unixTimeMs();
    if (batchTimeMs != CommandBatch.NO_TIME && maxDecidedAtMs - batchTimeMs > MAX_CLOCK_LAG_MS) {
      farAheadTimeMs = maxDecidedAtMs;
    }
    prefetchRows(batch.commands());
    for (Command command : batch.commands()) {
      if (stop == null || command.appliesWhileStopped()) {
        command.applyTo(this, batch.term());
      }
    }
    history.finishEntry();
  }

  /** A loop that only loads lets the cache misses overlap. */
  private void prefetchRows(List<Command> commands) {
    int sum = 0;
    for (Command command : commands) {
      long sequence = command.sequence();
      if (sequence >= 0) {
        sum += openGroups.prefetchRow(sequence) + listener.prefetchGroup(sequence);
      }
    }
    loadedSum = sum;
  }

  void beginGroup(Encoded<Group> group, Encoded<Submitter> submitter, int term) {
    maxPendingCount = Math.max(maxPendingCount, gaps.countGroupsBelow(nextSequence) - outcomeCount);
    listener.onBegun(OpenGroup.addRow(openGroups, nextSequence++, group, submitter, term));
  }

  void skipSequences(long count) {
    if (count >= SequenceGaps.MIN_LENGTH) {
      metrics.countEvent("sequences_skipped");
    }
    gaps.addGap(nextSequence, count);
    nextSequence += count;
  }

  void decideCommit(long sequence, Encoded<Outcome> outcome, int term) {
    OpenGroup open = findInPhase(sequence, Phase.BEGUN);
    if (open == null) {
      return;
    }
    // Only the leader that sent the RESERVEs knows that it has sent no early RELEASE.
    if (term != open.getBeginTerm()) {
      abortGroup(open, AbortReason.of(AbortCode.LEADER_CHANGED));
      return;
    }
    open.setPhase(Phase.COMMIT_DECIDED);
    open.setCommitOutcome(outcome);
    open.setDecidedAtMs(batchTimeMs);
    listener.onCommitDecided(open);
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
    groupView.wrap(open.getEncodedGroup().createDecoder());
    archiveOutcome(open, groupView.getId(), null, open.getCommitOutcome());
    for (int legIndex = 0; legIndex < groupView.getLegCount(); legIndex++) {
      extendReplay(groupView.getVenue(legIndex));
    }
  }

  private void extendReplay(int venue) {
    if (venue >= replayEndByVenue.length) {
      replayEndByVenue = Arrays.copyOf(replayEndByVenue, venue + 1);
    }
    replayEndByVenue[venue] = outcomeCount;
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
      open.removeRow();
    }
    if (sequence >= nextSequence) {
      gaps.addGap(nextSequence, sequence - nextSequence);
      nextSequence = sequence + 1;
    }
    maxPendingCount = Math.max(maxPendingCount, gaps.countGroupsBelow(sequence) - outcomeCount);
    Provenance provenance = getProvenance(lost);
    FinalGroup restored =
        new FinalGroup(sequence, group, lost.outcome().withProvenance(provenance));
    maxDecidedAtMs = Math.max(maxDecidedAtMs, provenance.decidedAtMs());
    long recordIndex = tradeDates.addOutcome(group.id().epochDay(), outcomeCount);
    hasDivergedArchive |= archive.contradictsIndex(group.id(), recordIndex);
    archive.appendIfAbsent(
        group.id(),
        recordIndex,
        out ->
            ArchivedGroup.writeKeys(
                out.write(restored),
                outcomeCount - sequence,
                maxDecidedAtMs - provenance.decidedAtMs()));
    outcomeCount++;
    group.listVenues().forEach(this::extendReplay);
  }

  /** Also closes the group, whose open copy would have the incomplete legs. */
  void completeGroup(FinalGroup group) {
    completedGroups.putGroup(group);
    OpenGroup open = findOpenGroup(group.sequence());
    if (open != null) {
      open.removeRow();
    }
    group.group().listVenues().forEach(this::extendReplay);
  }

  public CompletedGroups getCompletedGroups() {
    return completedGroups;
  }

  void beginRecovery(long newFeedOffset) {
    stop = Objects.requireNonNullElse(stop, ShardStop.RECOVERY);
    feedOffset = newFeedOffset;
  }

  /** Returns what the feed adds to each position: 0, or a random number since a recovery. */
  public long getFeedOffset() {
    return feedOffset;
  }

  /** Makes the next leader send the fills. A closed group's lock would be released. */
  void reopenCommittedGroup(FinalGroup committed) {
    if (findOpenGroup(committed.sequence()) == null) {
      Encoded<Submitter> submitter = Encoded.of(getProvenance(committed).submitter());
      OpenGroup open =
          OpenGroup.addRow(
              openGroups, committed.sequence(), Encoded.of(committed.group()), submitter, 0);
      open.setPhase(Phase.COMMITTED);
      open.setCommitOutcome(Encoded.of(Outcome.ofCommit(committed.outcome().fills())));
    }
  }

  private static Provenance getProvenance(FinalGroup group) {
    return Objects.requireNonNullElse(
        group.outcome().provenance(), new Provenance(0, Submitter.UNKNOWN));
  }

  /**
   * Lifts each account's halt and each close that a backup's history had set, and has lifted since.
   * One that was set after the backup, or after a rollback, is in no entry of that history.
   */
  void liftControls(ShardControls backupControls, HistoryPath backupHistory) {
    long sharedCount = history.getPath().countSharedEntries(backupHistory);
    if (sharedCount == 0) {
      return;
    }
    Set<Integer> accounts = new TreeSet<>(haltByAccount.keySet());
    backupControls.halts().forEach(halt -> accounts.remove(halt.account()));
    accounts.removeIf(
        account -> account == ALL_ACCOUNTS || !haltEntries.isShared(account, sharedCount));
    accounts.forEach(account -> setHalted(account, false, 0));

    Set<Integer> epochDays =
        new TreeSet<>(new ShardControls(List.of(), listTradeDates()).listClosedEpochDays());
    epochDays.removeAll(backupControls.listClosedEpochDays());
    epochDays.removeAll(backupControls.listDroppedEpochDays());
    epochDays.removeIf(epochDay -> !closeEntries.isShared(epochDay, sharedCount));
    epochDays.forEach(
        epochDay -> changeTradeDate(new TradeDateChange(epochDay, TradeDateStatus.State.OPEN, 0)));
  }

  void restoreTradeDate(TradeDateStatus date) {
    if (date.state() != TradeDateStatus.State.OPEN) {
      changeTradeDate(new TradeDateChange(date.epochDay(), TradeDateStatus.State.CLOSED, 0));
      long storedCount =
          tradeDates.computePartitionSizes(outcomeCount).getOrDefault(date.epochDay(), 0L);
      changeTradeDate(new TradeDateChange(date.epochDay(), date.state(), storedCount));
    }
  }

  /** The time as an ID is above those of the lost history, so no earlier "off" applies. */
  void restoreHalt(int account) {
    setHalted(account, true, Math.max(lastHaltId + 1, batchTimeMs));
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

  void setHalted(int account, boolean halted, long haltId) {
    haltEntries.recordChange(account, halted, history.getEntryNumber());
    if (halted) {
      haltByAccount.put(account, new Halt(account, haltId));
      lastHaltId = Math.max(lastHaltId, haltId);
      lastHaltNs = null;
    } else {
      haltByAccount.remove(account);
    }
  }

  void changeTradeDate(TradeDateChange change) {
    boolean hasOpenGroup =
        listOpenGroups().stream().anyMatch(open -> open.getId().epochDay() == change.epochDay());
    changeSequenceByEpochDay.put(change.epochDay(), nextSequence);
    if (tradeDates.tryApplyChange(change, hasOpenGroup)) {
      closeEntries.recordChange(
          change.epochDay(),
          change.state() == TradeDateStatus.State.CLOSED,
          history.getEntryNumber());
      dropPartitions();
    }
  }

  private void dropPartitions() {
    for (TradeDateStatus status : tradeDates.listStatuses(List.of())) {
      if (status.state() == TradeDateStatus.State.DROPPED) {
        archive.dropPartition(status.epochDay());
        completedGroups.dropTradeDate(status.epochDay());
      }
    }
  }

  public TradeDateStatus.State getTradeDateState(int epochDay) {
    return tradeDates.getState(epochDay);
  }

  /**
   * Returns an upper bound on the next sequence number at the last change of {@code epochDay}. No
   * snapshot stores it, so a restored snapshot counts as a change of every date.
   */
  public long getTradeDateChangeSequence(int epochDay) {
    return Math.max(snapshotSequence, changeSequenceByEpochDay.getOrDefault(epochDay, 0L));
  }

  public List<TradeDateStatus> listTradeDates() {
    return tradeDates.listStatuses(listOpenGroups());
  }

  /** Returns how many outcomes are applied, which is the position of the next one. */
  public long getOutcomeCount() {
    return outcomeCount;
  }

  /** Returns the time for a new log entry, which a slow clock does not put before an outcome. */
  public long computeEntryTimeMs(long unixTimeMs) {
    // After a clock that was far ahead, the previous entry replaces the latest decision time.
    boolean isFarAhead =
        maxDecidedAtMs == farAheadTimeMs || maxDecidedAtMs - unixTimeMs > MAX_CLOCK_LAG_MS;
    long latestMs = isFarAhead ? batchTimeMs : maxDecidedAtMs;
    return latestMs - unixTimeMs <= MAX_CLOCK_LAG_MS ? Math.max(unixTimeMs, latestMs) : unixTimeMs;
  }

  void setStop(@Nullable ShardStop stop) {
    this.stop = stop;
  }

  /**
   * Returns whether this replica's archive has outcomes in the order of a log that was rolled back.
   */
  public boolean hasDivergedArchive() {
    return hasDivergedArchive;
  }

  /** On a leader, which has applied every committed entry, this proves a rollback of the log. */
  public boolean isArchiveAhead() {
    return archive.getSize()
        > tradeDates.computePartitionSizes(outcomeCount).values().stream()
            .mapToLong(Long::longValue)
            .sum();
  }

  public ShardHistory getHistory() {
    return history;
  }

  void addWitness() {
    hasAddedWitness = true;
  }

  public boolean hasAddedWitness() {
    return hasAddedWitness;
  }

  public VenueBounds getVenueBounds() {
    return venueBounds;
  }

  public @Nullable ShardStop getStop() {
    return stop;
  }

  public @Nullable OpenGroup findOpenGroup(long sequence) {
    int row = openGroups.findRow(sequence);
    return row == RowRing.NO_ROW ? null : new OpenGroup(openGroups, row);
  }

  private @Nullable OpenGroup findInPhase(long sequence, Phase phase) {
    OpenGroup open = findOpenGroup(sequence);
    return open != null && open.getPhase() == phase ? open : null;
  }

  private void abortGroup(OpenGroup open, AbortReason reason) {
    if (venueBounds.precedesColdStart(open.getSequence())) {
      venueBounds.addAbortedGroup(open.getSequence(), open.getGroup().listVenues());
    }
    archiveOutcome(open, open.getId(), reason, Encoded.of(Outcome.ofAbort(reason)));
    closeGroup(open);
  }

  /**
   * An entry of release 0.1.0 gives the bytes that it gave then, which other replicas may have
   * stored.
   */
  private void archiveOutcome(
      OpenGroup open, GroupId id, @Nullable AbortReason abortReason, Encoded<Outcome> outcome) {
    if (abortReason != null || open.getDecidedAtMs() == CommandBatch.NO_TIME) {
      open.setDecidedAtMs(batchTimeMs);
    }
    maxDecidedAtMs = Math.max(maxDecidedAtMs, open.getDecidedAtMs());
    archivedOutcome.clear();
    if (batchTimeMs != CommandBatch.NO_TIME) {
      Provenance.writeParts(archivedOutcome, open.getDecidedAtMs(), open.getEncodedSubmitter());
    }
    Encoded<Outcome> archived = outcome.copyTo(archivedOutcome).toEncoded();
    long recordIndex = tradeDates.addOutcome(id.epochDay(), outcomeCount);
    if (venueBounds.precedesColdStart(open.getSequence())) {
      hasDivergedArchive |= archive.contradictsIndex(id, recordIndex);
    }
    archive.appendIfAbsent(id, recordIndex, out -> writeRecord(out, open, archived));
    maxPendingCount =
        Math.max(maxPendingCount, gaps.countGroupsBelow(nextSequence) - 1 - outcomeCount);
    outcomeCount++;
    listener.onOutcome(open, abortReason, archived);
  }

  /** Writes an {@link ArchivedGroup} without decoding its parts. */
  private void writeRecord(Encoder out, OpenGroup open, Encoded<Outcome> outcome) {
    outcome.copyTo(open.getEncodedGroup().copyTo(out.writeLong(open.getSequence())));
    if (batchTimeMs != CommandBatch.NO_TIME) {
      ArchivedGroup.writeKeys(
          out, outcomeCount - open.getSequence(), maxDecidedAtMs - open.getDecidedAtMs());
    }
  }

  private void closeGroup(OpenGroup open) {
    listener.onClosed(open);
    open.removeRow();
  }

  /** Returns whether the group was aborted, or committed and acknowledged by every venue. */
  public boolean isClosed(long sequence) {
    return sequence < nextSequence && findOpenGroup(sequence) == null;
  }

  /** Returns the bytes that the open groups take beyond their rows, which are mostly fills. */
  public long getOverflowBytes() {
    return openGroups.getOverflowStringBytes();
  }

  /** Returns the open groups in sequence order. */
  public List<OpenGroup> listOpenGroups() {
    return Arrays.stream(openGroups.listSequences())
        .mapToObj(sequence -> new OpenGroup(openGroups, openGroups.findRow(sequence)))
        .toList();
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
    boolean mayPrecedeRecovery = feedOffset != 0 && !gaps.followsLastGap(sequence);
    return mayPrecedeRecovery
        ? getReplayStart(sequence)
        : Math.max(0, getReplayStart(watermark) - 1);
  }

  /** Returns the archive position after the last committed group with a leg at {@code venue}. */
  public long getReplayEnd(int venue) {
    return venue < replayEndByVenue.length ? replayEndByVenue[venue] : 0;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public List<Halt> listHalts() {
    return List.copyOf(haltByAccount.values());
  }

  void recordHaltChange(int account, boolean halted, String author) {
    haltHistory.addChange(new HaltChange(account, halted, author, batchTimeMs));
  }

  public HaltHistory getHaltHistory() {
    return haltHistory;
  }

  /** The halt of {@code call} directly precedes it in the log. */
  void recordHaltCall(Halt call) {
    Halt halt = haltByAccount.get(call.account());
    haltCalls.addCall(call, halt == null ? 0 : halt.haltId());
  }

  public HaltCalls copyHaltCalls() {
    return haltCalls.copyCalls();
  }

  public long getLastHaltId() {
    return lastHaltId;
  }

  /**
   * Returns an upper bound on when this replica last saw a kill switch turned on: the {@code nowNs}
   * of the first call since then. It is not replicated.
   */
  public long timestampLastHalt(long nowNs) {
    if (lastHaltNs == null) {
      lastHaltNs = nowNs;
    }
    return lastHaltNs;
  }

  public int getKillSwitchCount() {
    return haltByAccount.size();
  }

  /** Encodes everything except the archive, of which the snapshot stores only the sizes. */
  public byte[] encodeSnapshot() {
    Encoder out = new Encoder().write(SNAPSHOT_FORMAT).writeLong(outcomeCount).write(tradeDates);
    out.writeLong(maxDecidedAtMs).writeLong(nextSequence);
    out.writeLong(maxPendingCount).writeList(listOpenGroups());
    out.writeList(listHalts()).writeLong(lastHaltId);
    out.writeInt(replayEndByVenue.length);
    Arrays.stream(replayEndByVenue).forEach(out::writeLong);
    out.writeNullable(stop).write(venueBounds).write(gaps).write(haltHistory);
    out.writeLong(feedOffset).write(completedGroups).write(haltCalls);
    return out.write(history)
        .write(haltEntries)
        .write(closeEntries)
        .writeBoolean(hasAddedWitness)
        .toByteArray();
  }

  /** Returns the size that each partition needs before {@code snapshot} is restored. */
  public static SortedMap<Integer, Long> readPartitionSizes(byte[] snapshot) {
    Decoder in = new Decoder(snapshot);
    int version = SNAPSHOT_FORMAT.verify(in);
    long outcomeCount = in.readLong();
    return decodeTradeDates(in, version).computePartitionSizes(outcomeCount);
  }

  private static TradeDateTable decodeTradeDates(Decoder in, int version) {
    return version >= 3 ? TradeDateTable.decode(in) : new TradeDateTable();
  }

  public void restoreSnapshot(byte[] snapshot) {
    Decoder in = new Decoder(snapshot);
    int version = SNAPSHOT_FORMAT.verify(in);
    outcomeCount = in.readLong();
    tradeDates = decodeTradeDates(in, version);
    if (archive.findIncompleteEpochDay(tradeDates.computePartitionSizes(outcomeCount)) != null) {
      throw new IllegalStateException(
          "the snapshot covers "
              + outcomeCount
              + " outcomes, but the archive has "
              + archive.getSize()
              + ": move this node's data directory aside, and restart it to rejoin with an empty disk");
    }
    dropPartitions();
    maxDecidedAtMs = version >= 3 ? in.readLong() : 0;
    nextSequence = in.readLong();
    snapshotSequence = nextSequence;
    maxPendingCount = in.readLong();
    listOpenGroups().forEach(OpenGroup::removeRow);
    in.readList(group -> OpenGroup.restoreRow(openGroups, group, version));
    haltByAccount.clear();
    lastHaltNs = null;
    in.readList(halt -> version >= 3 ? Halt.decode(halt) : new Halt(halt.readOptionalIndex(), 0))
        .forEach(halt -> haltByAccount.put(halt.account(), halt));
    lastHaltId = version >= 3 ? in.readLong() : 0;
    replayEndByVenue = in.readList(Decoder::readLong).stream().mapToLong(Long::longValue).toArray();
    stop = version >= 3 ? in.readNullable(ShardStop::decode) : null;
    venueBounds = version >= 3 ? VenueBounds.decode(in, version) : new VenueBounds();
    gaps = version >= 3 ? SequenceGaps.decode(in) : new SequenceGaps();
    haltHistory = version >= 3 ? HaltHistory.decode(in) : new HaltHistory();
    feedOffset = version >= 4 ? in.readLong() : 0;
    completedGroups = version >= 4 ? CompletedGroups.decode(in) : new CompletedGroups();
    haltCalls = HaltCalls.decode(in, version);
    history = version >= 6 ? ShardHistory.decode(in) : new ShardHistory();
    haltEntries = version >= 6 ? ControlEntries.decode(in) : new ControlEntries();
    closeEntries = version >= 6 ? ControlEntries.decode(in) : new ControlEntries();
    hasAddedWitness = version >= 6 && in.readBoolean();
  }
}
