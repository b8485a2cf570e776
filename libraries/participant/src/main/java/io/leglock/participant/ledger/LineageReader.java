package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.LogReader;
import io.leglock.storage.log.RetainedLog;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one segment, and treats records outside the ledger's {@link LedgerLineage} as damage. */
final class LineageReader {
  private final LogReader log;
  private final long segment;

  /** Null if no later segment has a readable checkpoint, so that the writers are unknown. */
  private final @Nullable LedgerLineage expectedLineage;

  private long writerId;
  private long recordCount;
  private long recordLimit = Long.MAX_VALUE;

  LineageReader(RetainedLog retainedLog, long segment) throws IOException {
    this.log = retainedLog.createReader();
    this.segment = segment;
    expectedLineage = readExpectedLineage(retainedLog, segment);
  }

  /** Returns the lineage at the end of {@code segment}, according to the latest checkpoint. */
  static @Nullable LedgerLineage readExpectedLineage(RetainedLog log, long segment)
      throws IOException {
    List<Long> segments = log.listExpectedSegments();
    for (int index = segments.size() - 1; index >= 0 && segments.get(index) > segment; index--) {
      byte[] record = log.readFirstRecord(segments.get(index));
      LedgerLineage lineage =
          record == null ? null : LedgerDecoder.peekLineage(new Decoder(record));
      if (lineage != null) {
        return lineage.truncateAfter(segment);
      }
    }
    return null;
  }

  /** Passes the records that precede any damage, and then throws {@link CorruptLogException}. */
  void readRecords(Consumer<Decoder> recordConsumer) {
    LedgerLineage lineage = expectedLineage;
    if (lineage == null) {
      log.readSegment(segment, recordConsumer);
      return;
    }
    log.readSegment(
        segment,
        record -> {
          validateRecord(record, lineage);
          recordConsumer.accept(record);
        });
    if (writerId != lineage.writerId()) {
      throw createForkError();
    }
  }

  private void validateRecord(Decoder record, LedgerLineage lineage) {
    LedgerLineage recordLineage = LedgerDecoder.peekLineage(record);
    if (recordLineage != null) {
      writerId = recordLineage.writerId();
      recordLimit = lineage.getRecordLimit(writerId, segment);
    }
    if (recordCount >= recordLimit) {
      throw createForkError();
    }
    recordCount++;
  }

  private CorruptLogException createForkError() {
    return log.createCorruptionError(
        segment,
        "belongs to another ledger of this venue from record %d on: expected a copy that is newer than the last start on an old or empty disk"
            .formatted(recordCount));
  }
}
