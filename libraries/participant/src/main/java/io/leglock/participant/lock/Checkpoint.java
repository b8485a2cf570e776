package io.leglock.participant.lock;

import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.KnownTerms;
import io.leglock.participant.ledger.LedgerDecoder;
import io.leglock.participant.ledger.LedgerGap;
import io.leglock.participant.ledger.LedgerLineage;
import io.leglock.participant.ledger.LedgerVisitor;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.storage.log.DurableLog;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Writes a venue's live state at the start of each ledger segment, and rebuilds it from the last
 * segment. Earlier segments are kept for export alone.
 */
public final class Checkpoint implements LedgerVisitor {
  private static final long MAX_VERDICT_BYTES = 4L << 20;

  /** A lock as the ledger has it. */
  public static final class OpenLock {
    final LockTerms terms;
    LockEvent state = LockEvent.RESERVED;
    Acceptor acceptor = Acceptor.INITIAL;

    private OpenLock(LockTerms terms) {
      this.terms = terms;
    }
  }

  /** One shard's groups as the ledger has them. */
  public record StoredGroups(
      Long2ObjectHashMap<OpenLock> openLocks,
      FinishedGroups finishedGroups,
      RecentExecutions recentExecutions,
      KnownTerms knownTerms) {}

  /**
   * What a process starts from.
   *
   * @param isFromLastSegment false if the last segment has no checkpoint yet
   * @param lineage for the checkpoints of the process that read this state
   */
  public record StoredState(
      List<StoredGroups> shards, boolean isFromLastSegment, LedgerLineage lineage) {}

  private final int venue;
  private final StoredGroups[] shards;
  private final IntHashSet shardsWithWatermark = new IntHashSet();
  private int checkpointCount;
  private long recordCount;

  private Checkpoint(int venue, int shardCount) {
    this.venue = venue;
    this.shards = new StoredGroups[shardCount];
    Arrays.setAll(
        shards,
        unused ->
            new StoredGroups(
                new Long2ObjectHashMap<>(),
                new FinishedGroups(),
                new RecentExecutions(),
                KnownTerms.NONE));
  }

  /**
   * Returns whether a checkpoint should wait for the next watermarks. A replay onto an empty disk
   * holds a verdict for the whole history until then, and each checkpoint would rewrite them all.
   */
  public static boolean isOversized(List<VenueShardState> shards) {
    long verdictBytes = 0;
    for (VenueShardState shard : shards) {
      // A gap keeps its verdicts for as long as the backfill takes.
      if (!shard.finishedGroups.hasGap() || !shard.canKeepVerdicts()) {
        verdictBytes += shard.finishedGroups.getSizeBytes();
      }
    }
    return verdictBytes > MAX_VERDICT_BYTES;
  }

  /**
   * Writes a checkpoint's entries. {@code includesVerdicts} may be false only if the current
   * segment has a checkpoint, and with it every verdict.
   */
  public static void writeState(
      List<VenueShardState> shards, LedgerWriter ledger, boolean includesVerdicts) {
    for (VenueShardState shard : shards) {
      ledger.appendWatermark(
          shard.index,
          shard.finishedGroups.getMark(),
          shard.finishedGroups.getExceptions(),
          shard.finishedGroups.listGaps());
      if (!shard.knownTerms.equals(KnownTerms.NONE)) {
        ledger.appendKnownTerms(shard.index, shard.knownTerms);
      }
      if (includesVerdicts) {
        shard.finishedGroups.forEachWord(
            (firstSequence, word) -> ledger.appendVerdictWord(shard.index, firstSequence, word));
      }
      for (long sequence : shard.finishedGroups.listAbortIntents()) {
        ledger.appendKey(EntryType.ABORT_INTENT, shard.index, sequence);
      }
      for (Lock lock : shard.openLocks.listLocks()) {
        ledger.appendEncodedTerms(
            EntryType.OPEN_LOCK, shard.index, lock.sequence, lock.encodedTerms);
        if (lock.state == LockEvent.IN_DOUBT) {
          ledger.appendKey(EntryType.OPEN_LOCK_IN_DOUBT, shard.index, lock.sequence);
        }
        if (!lock.acceptor.equals(Acceptor.INITIAL)) {
          ledger.appendAcceptor(shard.index, lock.sequence, lock.acceptor);
        }
      }
    }
  }

  /** Returns the state at the end of {@code log}, which {@code writerId} is about to continue. */
  public static StoredState readState(DurableLog log, int venue, int shardCount, long writerId) {
    Checkpoint checkpoint = new Checkpoint(venue, shardCount);
    List<Long> segments = log.listSegments();
    // A crash can leave a new segment empty, before its checkpoint is durable.
    int index = segments.size();
    LedgerDecoder decoder = new LedgerDecoder(checkpoint);
    while (index > 0 && checkpoint.checkpointCount == 0) {
      log.readSegment(
          segments.get(--index),
          record -> {
            decoder.readRecord(record);
            checkpoint.recordCount++;
          });
    }
    // A drop moves the watermarks to the last record, whose loss reads as a torn tail.
    if (checkpoint.checkpointCount > 0 && checkpoint.shardsWithWatermark.isEmpty()) {
      throw log.createCorruptionError(
          segments.get(index), "has no watermark, so a replay would repeat earlier executions");
    }
    if (checkpoint.checkpointCount == 0) {
      return new StoredState(
          List.of(checkpoint.shards), false, new LedgerLineage(writerId, List.of()));
    }
    boolean isFromLastSegment = index == segments.size() - 1;
    return new StoredState(
        List.of(checkpoint.shards),
        isFromLastSegment,
        decoder
            .getLineage()
            .addWriter(
                writerId,
                segments.get(segments.size() - 1),
                isFromLastSegment ? checkpoint.recordCount : 0));
  }

  @Override
  public void onCheckpoint(int ledgerVenue) {
    if (ledgerVenue != venue) {
      throw new MalformedDataException(
          "ledger belongs to venue %s: expected %s"
              .formatted(NameFormat.VENUE.format(ledgerVenue), NameFormat.VENUE.format(venue)));
    }
    checkpointCount++;
    // The finished groups stay, because a later checkpoint of a segment can omit their verdicts.
    for (StoredGroups shard : shards) {
      shard.openLocks().clear();
    }
  }

  @Override
  public void onTerms(EntryType type, int shard, long sequence, LockTerms terms) {
    switch (type) {
      case RESERVED, OPEN_LOCK -> getShard(shard).openLocks().put(sequence, new OpenLock(terms));
      case RESTORED_EXECUTION -> {
        getShard(shard).finishedGroups().addRestoredExecution(sequence);
        getShard(shard).recentExecutions().addExecution(sequence, terms.order().id());
      }
      default -> onKey(type, shard, sequence);
    }
  }

  @Override
  public void onKey(EntryType type, int shard, long sequence) {
    switch (type) {
      case IN_DOUBT, OPEN_LOCK_IN_DOUBT -> getLock(shard, sequence).state = LockEvent.IN_DOUBT;
      case EXECUTED -> executeGroup(shard, sequence, getLock(shard, sequence).terms);
      case REJECTED, RELEASED, EXPIRED -> finishGroup(shard, sequence, Verdict.ABORT);
      case TOMBSTONE -> {
        if (getShard(shard).openLocks().remove(sequence) == null) {
          finishGroup(shard, sequence, Verdict.ABORT);
        }
      }
      case ABORT_INTENT -> getShard(shard).finishedGroups().addAbortIntent(sequence);
      default -> throw new IllegalStateException("unexpected ledger entry type " + type);
    }
  }

  @Override
  public void onAcceptor(int shard, long sequence, Acceptor acceptor) {
    getLock(shard, sequence).acceptor = acceptor;
  }

  @Override
  public void onWatermark(
      int shard, HistoryMark mark, WatermarkExceptions exceptions, List<LedgerGap> gaps) {
    getShard(shard).finishedGroups().setGaps(gaps);
    gaps.forEach(
        gap -> getShard(shard).recentExecutions().excludeSequencesBelow(gap.endSequence()));
    getShard(shard).finishedGroups().advanceWatermark(mark, exceptions);
    if (shardsWithWatermark.add(shard)) {
      getShard(shard).recentExecutions().excludeSequencesBelow(mark.watermark());
    }
  }

  @Override
  public void onKnownTerms(int shard, KnownTerms terms) {
    StoredGroups stored = getShard(shard);
    shards[shard] =
        new StoredGroups(
            stored.openLocks(), stored.finishedGroups(), stored.recentExecutions(), terms);
  }

  @Override
  public void onVerdictWord(int shard, long firstSequence, long word) {
    getShard(shard).finishedGroups().addWord(firstSequence, word);
    if (checkpointCount == 1) {
      getShard(shard)
          .recentExecutions()
          .excludeSequencesBelow(getShard(shard).finishedGroups().getNextSequence());
    }
  }

  private void executeGroup(int shard, long sequence, LockTerms terms) {
    finishGroup(shard, sequence, Verdict.COMMIT);
    getShard(shard).recentExecutions().addExecution(sequence, terms.order().id());
  }

  private void finishGroup(int shard, long sequence, Verdict verdict) {
    getShard(shard).openLocks().remove(sequence);
    getShard(shard).finishedGroups().addVerdict(sequence, verdict);
  }

  private StoredGroups getShard(int shard) {
    if (shard >= shards.length) {
      throw new MalformedDataException(
          "ledger has shard " + shard + ", but the cluster's shard count is " + shards.length);
    }
    return shards[shard];
  }

  private OpenLock getLock(int shard, long sequence) {
    OpenLock lock = getShard(shard).openLocks().get(sequence);
    if (lock == null) {
      throw new MalformedDataException(
          "ledger has no open lock for shard " + shard + ", sequence " + sequence);
    }
    return lock;
  }
}
