package io.leglock.participant.ledger;

import io.leglock.storage.log.MemoryLog;
import java.util.function.Consumer;

/**
 * Passes the records of a {@link LedgerWriter} on in batches, since a segment can exceed the heap.
 */
final class RecordBuffer {
  private static final int MAX_BUFFERED_BYTES = 256 << 10;

  final MemoryLog log = new MemoryLog();

  RecordBuffer(Consumer<byte[]> recordConsumer) {
    log.setDurableRecordListener(record -> recordConsumer.accept(record.readRemainingBytes()));
  }

  void drainIfFull() {
    if (log.getSegmentBytes() >= MAX_BUFFERED_BYTES) {
      drainRecords();
    }
  }

  /** Passes on every record that the writer has ended. */
  void drainRecords() {
    log.deleteSegmentsBefore(log.startSegment());
    log.completeSync();
    // This throws if the sync has failed, which would leave records out.
    log.getDurablePosition();
  }
}
