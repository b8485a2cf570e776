package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.IdView;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.storage.log.DurableLog;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Appends entries to a venue's ledger. The entries of one poll share a log record, so they become
 * durable together. {@link LedgerDecoder} reads them.
 */
public final class LedgerWriter {
  static final int FORMAT_VERSION = 4;

  /** Entries this close together share one CLOCK entry. */
  private static final long CLOCK_RESOLUTION_NS = 50_000;

  private static final int MAX_BATCH_BYTES = 64 << 10;

  private final int venue;
  private final DurableLog log;
  private final LongSupplier hostMicros;
  private final LongSupplier venueMicros;
  private final IdView idView = new IdView();
  private final Encoder batch = new Encoder();
  private final Encodable batchRecord =
      out -> out.writeRaw(batch.getBuffer(), 0, batch.getLength());
  private DeltaCodec deltas = new DeltaCodec();
  private long nextClockNs = Long.MIN_VALUE;
  private int grantedTtlMs;
  private long checkpointBytes;
  private boolean isAtomic;
  private LedgerLineage lineage = LedgerLineage.LEGACY;

  public LedgerWriter(
      int venue, DurableLog log, LongSupplier hostMicros, LongSupplier venueMicros) {
    this.venue = venue;
    this.log = log;
    this.hostMicros = hostMicros;
    this.venueMicros = venueMicros;
  }

  /** Sets the lineage of the checkpoints that follow. */
  public void setLineage(LedgerLineage lineage) {
    this.lineage = lineage;
  }

  /** Sets the TTL that the next timestamp records for the locks that follow it. */
  public void setGrantedTtlMs(int ttlMs) {
    grantedTtlMs = ttlMs;
    nextClockNs = Long.MIN_VALUE;
  }

  /** Timestamps the entries that follow. It is not called within a checkpoint. */
  public void recordTime(long nowNs) {
    if (batch.getLength() >= MAX_BATCH_BYTES && !isAtomic) {
      endRecord();
    }
    if (nowNs >= nextClockNs) {
      nextClockNs = nowNs + CLOCK_RESOLUTION_NS;
      appendClockIfChanged();
    }
  }

  void appendClockIfChanged() {
    long newHostMicros = hostMicros.getAsLong();
    long newVenueMicros = venueMicros.getAsLong();
    if (newHostMicros != deltas.getHostMicros()
        || newVenueMicros != deltas.getVenueMicros()
        || grantedTtlMs != deltas.grantedTtlMs) {
      writeTag(EntryType.CLOCK, grantedTtlMs);
      deltas.grantedTtlMs = grantedTtlMs;
      deltas.writeClock(batch, newHostMicros, newVenueMicros);
    }
  }

  /** Appends an entry that consists of a group's key alone. */
  public void appendKey(EntryType type, int shard, long sequence) {
    writeTag(type, shard);
    deltas.writeSequence(batch, shard, sequence);
  }

  public void appendTerms(EntryType type, int shard, long sequence, LockTerms terms) {
    appendKey(type, shard, sequence);
    LockTermsCodec.encode(terms, batch);
  }

  /**
   * Appends the terms of {@code reserve} with the {@code FillLayout}s in {@code fills}, and returns
   * them as {@link #encodeTerms} would.
   */
  public byte[] appendReserve(EntryType type, ReserveView reserve, Encoder fills) {
    appendKey(type, reserve.shard(), reserve.sequence());
    int termsOffset = batch.getLength();
    LockTermsCodec.encode(reserve, idView, fills, batch);
    return Arrays.copyOfRange(batch.getBuffer(), termsOffset, batch.getLength());
  }

  /** Appends terms that {@link #encodeTerms} returned. */
  public void appendEncodedTerms(EntryType type, int shard, long sequence, byte[] encodedTerms) {
    appendKey(type, shard, sequence);
    batch.writeRaw(encodedTerms, 0, encodedTerms.length);
  }

  public byte[] encodeTerms(LockTerms terms) {
    Encoder out = new Encoder();
    LockTermsCodec.encode(terms, out);
    return out.toByteArray();
  }

  public LockTerms decodeTerms(byte[] encodedTerms) {
    return LockTermsCodec.decode(new Decoder(encodedTerms), venue);
  }

  public void appendAcceptor(int shard, long sequence, Acceptor acceptor) {
    appendKey(EntryType.ACCEPTOR, shard, sequence);
    batch.write(acceptor);
  }

  public void appendWatermark(int shard, HistoryMark mark, WatermarkExceptions exceptions) {
    appendWatermark(shard, mark, exceptions, List.of());
  }

  public void appendWatermark(
      int shard, HistoryMark mark, WatermarkExceptions exceptions, List<LedgerGap> gaps) {
    appendKey(EntryType.WATERMARK, shard, mark.watermark());
    batch.write(exceptions).writeLong(mark.historyId()).writeList(gaps);
  }

  public void appendKnownTerms(int shard, KnownTerms terms) {
    writeTag(EntryType.CHECKPOINT, shard + 1);
    terms.encode(batch);
  }

  public void appendVerdictWord(int shard, long firstSequence, long word) {
    appendKey(EntryType.VERDICT_WORD, shard, firstSequence);
    batch.writeFixedLong(word);
  }

  /** Puts the entries of {@code entryWriter} in one record, so a crash keeps all or none. */
  public void appendAtomically(Runnable entryWriter) {
    isAtomic = true;
    entryWriter.run();
    isAtomic = false;
  }

  /** Writes the entries of {@code stateWriter} as one record, so a crash keeps all or none. */
  public void appendCheckpoint(Runnable stateWriter) {
    appendCheckpointEntry(List.of());
    stateWriter.run();
    checkpointBytes = batch.getLength();
    endRecord();
  }

  /** Starts a record, in a ledger that lacks the events of {@code droppedEpochDays}. */
  void appendCheckpointEntry(List<Integer> droppedEpochDays) {
    endRecord();
    deltas = new DeltaCodec();
    nextClockNs = Long.MIN_VALUE;
    writeTag(EntryType.CHECKPOINT, 0);
    batch.writeInt(FORMAT_VERSION).writeInt(venue).writeIntList(droppedEpochDays);
    lineage.encode(batch);
  }

  /** Returns whether entries are pending for a segment that already has {@code segmentBytes}. */
  public boolean isSegmentFull(long segmentBytes) {
    return batch.getLength() > 0 && log.getSegmentBytes() - checkpointBytes >= segmentBytes;
  }

  /** Starts a segment whose first record is a checkpoint. */
  public void startSegment(Runnable stateWriter) {
    endRecord();
    log.startSegment();
    appendCheckpoint(stateWriter);
  }

  /** Returns the durable position at which every entry appended so far is on disk. */
  public long getAppendedPosition() {
    return log.getAppendedPosition() + (batch.getLength() > 0 ? 1 : 0);
  }

  public long getDurablePosition() {
    return log.getDurablePosition();
  }

  public boolean hasSpaceForNewLocks() {
    return log.hasSpaceForNewWork();
  }

  /** Starts syncing every entry appended so far. */
  public void flush() {
    endRecord();
    log.flush();
  }

  void endRecord() {
    if (batch.getLength() > 0) {
      log.append(batchRecord);
      batch.clear();
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private void writeTag(EntryType type, int shard) {
    batch.writeInt((shard << EntryType.TAG_BITS) | type.ordinal());
  }
}
