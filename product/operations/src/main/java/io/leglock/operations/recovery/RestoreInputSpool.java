package io.leglock.operations.recovery;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.commit.LeaseTerms;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Collects the {@link GroupRestoreInputs} of any number of groups on disk, and reads it back in
 * pages. Each venue and each shard may have a thread of its own.
 */
final class RestoreInputSpool implements AutoCloseable {
  private static final int RANGE_SIZE = 1_024;
  private static final int MAX_BUFFERED_BYTES = 2 << 20;
  private static final int PAGE_BYTES = 1 << 20;

  private final ScratchFile file = new ScratchFile();
  private final Map<Integer, SortedMap<Long, Range>> rangesByShard = new HashMap<>();
  private final Map<Range, Encoder> bufferByRange = new HashMap<>();
  private long bufferedBytes;

  private enum Source {
    LEDGER,
    SHARD,
    BACKUP
  }

  private static final class Range {
    final List<ScratchFile.Chunk> chunks = new ArrayList<>();
  }

  /** The entries of a page are read by {@code rank}, so the threads' timing has no effect. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(int rank, long sequence, byte[] bytes) {}

  /** Inputs from before and after a rollback can give one sequence number to two groups. */
  private record InstanceKey(long sequence, GroupId id) {}

  void addEvent(LedgerEvent event) {
    Encoder entry =
        new Encoder().writeEnum(Source.LEDGER).writeEnum(event.event()).writeInt(event.venue());
    entry.write(event.order()).writeList(event.fills()).writeIntList(event.venues());
    entry
        .writeSignedLong(event.venueMicros())
        .writeSignedLong(event.hostMicros())
        .writeSignedLong(event.witness());
    addEntry(event.shard(), new Entry(1 + event.venue(), event.sequence(), entry.toByteArray()));
  }

  void addStoredGroup(int shard, FinalGroup group) {
    byte[] bytes = new Encoder().writeEnum(Source.SHARD).write(group).toByteArray();
    addEntry(shard, new Entry(Integer.MAX_VALUE, group.sequence(), bytes));
  }

  void addBackupGroup(int shard, FinalGroup group) {
    byte[] bytes = new Encoder().writeEnum(Source.BACKUP).write(group).toByteArray();
    addEntry(shard, new Entry(0, group.sequence(), bytes));
  }

  private synchronized void addEntry(int shard, Entry entry) {
    Range range =
        getRanges(shard).computeIfAbsent(entry.sequence / RANGE_SIZE, unused -> new Range());
    bufferByRange
        .computeIfAbsent(range, unused -> new Encoder())
        .writeInt(entry.rank)
        .writeLong(entry.sequence)
        .writeBytes(entry.bytes);
    bufferedBytes += entry.bytes.length;
    if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      flushBuffers();
    }
  }

  private synchronized void flushBuffers() {
    bufferByRange.forEach(
        (range, buffer) ->
            range.chunks.add(
                file.appendChunk(ByteBuffer.wrap(buffer.getBuffer(), 0, buffer.getLength()))));
    bufferByRange.clear();
    bufferedBytes = 0;
  }

  /**
   * Passes on the groups of {@code shard} in sequence order. A range of large groups takes several
   * pages.
   */
  void readPages(int shard, Consumer<List<GroupRestoreInputs>> pageConsumer) {
    flushBuffers();
    getRanges(shard)
        .forEach(
            (index, range) -> {
              long rangeBytes = range.chunks.stream().mapToLong(ScratchFile.Chunk::length).sum();
              long pageSize = Math.max(1, RANGE_SIZE / (1 + rangeBytes / PAGE_BYTES));
              long rangeEnd = (index + 1) * RANGE_SIZE;
              for (long start = index * RANGE_SIZE; start < rangeEnd; start += pageSize) {
                pageConsumer.accept(readPage(shard, range, start, start + pageSize));
              }
            });
  }

  private List<GroupRestoreInputs> readPage(
      int shard, Range range, long startSequence, long endSequence) {
    List<Entry> entries = new ArrayList<>();
    for (ScratchFile.Chunk chunk : range.chunks) {
      for (Decoder in = new Decoder(file.readChunk(chunk)); in.hasRemaining(); ) {
        Entry entry = new Entry(in.readInt(), in.readLong(), in.readBytes());
        if (entry.sequence >= startSequence && entry.sequence < endSequence) {
          entries.add(entry);
        }
      }
    }
    entries.sort(Comparator.comparingInt(Entry::rank));
    Map<InstanceKey, GroupRestoreInputs> inputsByInstance = new LinkedHashMap<>();
    for (Entry entry : entries) {
      readEntry(
          new Decoder(entry.bytes),
          shard,
          entry.sequence,
          id ->
              inputsByInstance.computeIfAbsent(
                  new InstanceKey(entry.sequence, id),
                  unused -> new GroupRestoreInputs(entry.sequence, id)));
    }
    return inputsByInstance.values().stream()
        .sorted(Comparator.comparingLong(GroupRestoreInputs::getSequence))
        .toList();
  }

  private static void readEntry(
      Decoder in, int shard, long sequence, Function<GroupId, GroupRestoreInputs> inputsById) {
    Source source = in.readEnum(Source.values());
    if (source == Source.LEDGER) {
      LedgerEvent event =
          new LedgerEvent(
              in.readEnum(LockEvent.values()),
              in.readInt(),
              shard,
              sequence,
              VenueOrder.decode(in),
              in.readList(Fill::decode),
              in.readIntList(),
              in.readSignedLong(),
              in.readSignedLong(),
              LeaseTerms.CLUSTER_TTL,
              (int) in.readSignedLong());
      inputsById
          .apply(event.order().id())
          .eventsByVenue
          .computeIfAbsent(event.venue(), unused -> new ArrayList<>())
          .add(event);
      return;
    }
    FinalGroup group = FinalGroup.decode(in);
    GroupRestoreInputs inputs = inputsById.apply(group.group().id());
    if (source == Source.SHARD) {
      inputs.stored = group;
    } else {
      inputs.backupGroup = group;
    }
  }

  private synchronized SortedMap<Long, Range> getRanges(int shard) {
    return rangesByShard.computeIfAbsent(shard, unused -> new TreeMap<>());
  }

  @Override
  public void close() {
    file.close();
  }
}
