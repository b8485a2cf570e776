package io.leglock.checker.partition;

import io.leglock.checker.format.ByteReader;
import io.leglock.checker.format.ByteWriter;
import io.leglock.checker.format.KeyCodec;
import io.leglock.checker.format.RecordCodec;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LedgerSize;
import io.leglock.checker.model.RecordSink;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.VenueEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Routes one thread's records by the hash of their key, so that a group ends in one partition. */
public final class Partitioner implements RecordSink {
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int MAX_OPEN_LOCK_COUNT = 1 << 16;
  private static final int MAX_LENGTH_PREFIX_BYTES = 10;

  private final BlockSink sink;
  private final ByteWriter[] blocks;
  private final int hashShift;
  private final ByteWriter record = new ByteWriter();

  /** A lock's events wait here for its last one, because one record for all is half the size. */
  private final Map<GroupKey, List<VenueEvent>> openLocks = new HashMap<>();

  private Partitioner(BlockSink sink, int partitionCount, int hashShift) {
    this.sink = sink;
    this.hashShift = hashShift;
    this.blocks = new ByteWriter[partitionCount];
    Arrays.setAll(blocks, partition -> new ByteWriter());
  }

  public static Partitioner forStore(PartitionStore store) {
    return new Partitioner(store, PartitionStore.PARTITION_COUNT, 0);
  }

  /** Uses other hash bits than {@link #forStore}, so that each checker fills all its partitions. */
  public static Partitioner forCheckers(BlockSink sink, int checkerCount) {
    return new Partitioner(sink, checkerCount, 44);
  }

  /** Reads {@code inputs} in parallel, each through its own partitioner. */
  public static void partitionAll(List<AuditInput> inputs, Supplier<Partitioner> factory)
      throws IOException {
    Workers.runTasks(
        inputs.size(),
        (worker, index) -> {
          Partitioner partitioner = factory.get();
          inputs.get(index).readInto(partitioner);
          partitioner.flush();
        });
  }

  @Override
  public void addRequest(Request request) {
    record.clear();
    RecordCodec.writeRequest(request, record);
    addRecord(record.getBytes(), 0, record.getLength());
  }

  @Override
  public void addEvent(VenueEvent event) {
    List<VenueEvent> events = openLocks.remove(event.key());
    if (events == null) {
      events = new ArrayList<>(3);
    } else if (event.type() == VenueEvent.Type.RESERVED || !isSameLock(events.get(0), event)) {
      writeEvents(events);
      events.clear();
    }
    events.add(event);
    boolean isOpen = event.type() == VenueEvent.Type.RESERVED;
    if (!isOpen) {
      writeEvents(events);
      return;
    }
    if (openLocks.size() == MAX_OPEN_LOCK_COUNT) {
      writeOpenLocks();
    }
    openLocks.put(event.key(), events);
  }

  @Override
  public void addLedgerSize(LedgerSize size) {
    record.clear();
    RecordCodec.writeLedgerSize(size, record);
    addRecord(record.getBytes(), 0, record.getLength());
  }

  /** Adds a block of length-prefixed records without decoding them. */
  public void addEncodedRecords(ByteReader block) {
    while (block.getRemaining() > 0) {
      ByteReader slice = block.readSlice();
      addRecord(slice.getBytes(), slice.getPosition(), slice.getRemaining());
    }
  }

  public void flush() {
    writeOpenLocks();
    for (int partition = 0; partition < blocks.length; partition++) {
      flushBlock(partition);
    }
  }

  private static boolean isSameLock(VenueEvent first, VenueEvent second) {
    return first.venue() == second.venue()
        && first.shard() == second.shard()
        && first.sequence() == second.sequence();
  }

  private void writeOpenLocks() {
    openLocks.values().forEach(this::writeEvents);
    openLocks.clear();
  }

  private void writeEvents(List<VenueEvent> events) {
    record.clear();
    RecordCodec.writeEvents(events, record);
    addRecord(record.getBytes(), 0, record.getLength());
  }

  private void addRecord(byte[] bytes, int offset, int count) {
    int partition =
        Math.floorMod((int) (KeyCodec.hashKey(bytes, offset, count) >>> hashShift), blocks.length);
    if (blocks[partition].getLength() + MAX_LENGTH_PREFIX_BYTES + count > BLOCK_BYTES) {
      flushBlock(partition);
    }
    blocks[partition].putSlice(bytes, offset, count);
  }

  private void flushBlock(int partition) {
    if (blocks[partition].getLength() > 0) {
      try {
        sink.addBlock(partition, blocks[partition]);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      blocks[partition].clear();
    }
  }
}
