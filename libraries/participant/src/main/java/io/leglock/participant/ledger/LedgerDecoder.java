package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.paxos.Acceptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the records of {@link LedgerWriter}, starting at any checkpoint. */
public final class LedgerDecoder {
  private static final EntryType[] TYPES = EntryType.values();
  private static final int TAG_MASK = (1 << EntryType.TAG_BITS) - 1;
  private static final int CHECKPOINT_TAG = 0;

  private record CheckpointEntry(
      int version, int venue, List<Integer> droppedEpochDays, LedgerLineage lineage) {
    static CheckpointEntry decode(Decoder in) {
      int version = in.readInt();
      if (version < 1 || version > LedgerWriter.FORMAT_VERSION) {
        throw new MalformedDataException(
            "ledger format version is "
                + version
                + ": expected 1 to "
                + LedgerWriter.FORMAT_VERSION);
      }
      return new CheckpointEntry(
          version,
          in.readInt(),
          version >= 3 ? in.readIntList() : List.of(),
          version >= 4 ? LedgerLineage.decode(in) : LedgerLineage.LEGACY);
    }
  }

  private final LedgerVisitor visitor;
  private DeltaCodec deltas = new DeltaCodec();
  private int venue = -1;
  private int version;
  private LedgerLineage lineage = LedgerLineage.LEGACY;

  public LedgerDecoder(LedgerVisitor visitor) {
    this.visitor = visitor;
  }

  /** Visits the entries of one record. Throws {@link MalformedDataException} on bad input. */
  public void readRecord(Decoder in) {
    while (in.hasRemaining()) {
      int tag = in.readInt();
      int shard = tag >> EntryType.TAG_BITS;
      EntryType type = parseType(tag);
      switch (type) {
        case CHECKPOINT -> {
          if (tag == CHECKPOINT_TAG) {
            readCheckpoint(in);
          } else {
            visitor.onKnownTerms(shard - 1, KnownTerms.decode(in));
          }
        }
        case CLOCK -> {
          deltas.grantedTtlMs = shard;
          deltas.readClock(in);
        }
        default -> readGroupEntry(type, shard, deltas.readSequence(in, shard), in);
      }
    }
  }

  /** Returns the lineage of the last checkpoint read. */
  public LedgerLineage getLineage() {
    return lineage;
  }

  /** Returns null unless {@code record} is a checkpoint. It leaves the decoder's position. */
  static @Nullable LedgerLineage peekLineage(Decoder record) {
    Decoder in =
        new Decoder(record.getBuffer(), record.getPosition(), record.getRemainingByteCount());
    return in.hasRemaining() && in.readInt() == CHECKPOINT_TAG
        ? CheckpointEntry.decode(in).lineage()
        : null;
  }

  /** Returns an event with the venue and the times of the current entry. */
  LedgerEvent createEvent(LockEvent event, int shard, long sequence, LockTerms terms) {
    boolean hasFills = event == LockEvent.RESERVED || event == LockEvent.EXECUTED;
    return new LedgerEvent(
        event,
        venue,
        shard,
        sequence,
        terms.order(),
        hasFills ? terms.fills() : List.of(),
        terms.venues(),
        deltas.getVenueMicros(),
        deltas.getHostMicros(),
        event == LockEvent.RESERVED ? getGrantedTtlMs() : LeaseTerms.CLUSTER_TTL,
        terms.witness());
  }

  long getHostMicros() {
    return deltas.getHostMicros();
  }

  int getGrantedTtlMs() {
    return deltas.grantedTtlMs;
  }

  long getVenueMicros() {
    return deltas.getVenueMicros();
  }

  private EntryType parseType(int tag) {
    int code = tag & TAG_MASK;
    if (venue < 0 && tag != CHECKPOINT_TAG) {
      throw new MalformedDataException(
          "ledger starts with " + TYPES[code] + ": expected CHECKPOINT");
    }
    return TYPES[code];
  }

  private void readCheckpoint(Decoder in) {
    CheckpointEntry entry = CheckpointEntry.decode(in);
    version = entry.version();
    venue = entry.venue();
    lineage = entry.lineage();
    deltas = new DeltaCodec();
    visitor.onCheckpoint(venue);
    visitor.onDroppedDates(entry.droppedEpochDays());
  }

  private void readGroupEntry(EntryType type, int shard, long sequence, Decoder in) {
    switch (type) {
      case RESERVED, REJECTED, RESTORED_EXECUTION, OPEN_LOCK ->
          visitor.onTerms(type, shard, sequence, LockTermsCodec.decode(in, venue));
      case ACCEPTOR -> visitor.onAcceptor(shard, sequence, Acceptor.decode(in));
      case WATERMARK -> {
        WatermarkExceptions exceptions =
            version >= 3
                ? WatermarkExceptions.decode(in)
                : WatermarkExceptions.ofUnsettled(in.readList(Decoder::readLong));
        long historyId = version >= 3 ? in.readLong() : HistoryMark.NO_HISTORY_ID;
        List<LedgerGap> gaps = version >= 4 ? in.readList(LedgerGap::decode) : List.of();
        visitor.onWatermark(shard, new HistoryMark(historyId, sequence), exceptions, gaps);
      }
      case VERDICT_WORD -> visitor.onVerdictWord(shard, sequence, in.readFixedLong());
      default -> visitor.onKey(type, shard, sequence);
    }
  }
}
