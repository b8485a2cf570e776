package io.leglock.checker.partition;

import io.leglock.checker.format.ByteReader;
import io.leglock.checker.format.KeyCodec;
import io.leglock.checker.format.RecordCodec;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.LedgerSize;
import io.leglock.checker.model.RecordSink;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.VenueEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Joins the records of one partition by key, and decodes only one group at a time. */
public final class GroupScanner implements RecordSink {
  /** The groups whose hashes collide: nearly always one. */
  private final List<GroupRecords> groups = new ArrayList<>();

  private final Consumer<LedgerSize> sizeConsumer;

  private GroupScanner(Consumer<LedgerSize> sizeConsumer) {
    this.sizeConsumer = sizeConsumer;
  }

  public static void scanGroups(
      byte[] partition, Consumer<GroupRecords> consumer, Consumer<LedgerSize> sizeConsumer) {
    long[] entries = sortByHash(partition);
    GroupScanner scanner = new GroupScanner(sizeConsumer);
    for (int index = 0; index < entries.length; index++) {
      int offset = (int) entries[index];
      RecordCodec.readRecord(
          new ByteReader(partition, offset, partition.length - offset).readSlice(), scanner);
      if (index + 1 == entries.length || (entries[index + 1] >> 32) != (entries[index] >> 32)) {
        scanner.groups.forEach(consumer);
        scanner.groups.clear();
      }
    }
  }

  @Override
  public void addRequest(Request request) {
    getGroup(request.key()).requests().add(request);
  }

  @Override
  public void addEvent(VenueEvent event) {
    getGroup(event.key()).events().add(event);
  }

  @Override
  public void addLedgerSize(LedgerSize size) {
    sizeConsumer.accept(size);
  }

  /**
   * Returns one entry for each record: 32 hash bits that did not select the partition, and its
   * offset.
   */
  private static long[] sortByHash(byte[] partition) {
    long[] entries = new long[partition.length / 48 + 1];
    int count = 0;
    ByteReader in = new ByteReader(partition, 0, partition.length);
    while (in.getRemaining() > 0) {
      int offset = in.getPosition();
      ByteReader record = in.readSlice();
      if (count == entries.length) {
        entries = Arrays.copyOf(entries, count + count / 2 + 1);
      }
      long hash = KeyCodec.hashKey(partition, record.getPosition(), record.getRemaining());
      entries[count++] = ((hash / PartitionStore.PARTITION_COUNT) << 32) | offset;
    }
    Arrays.sort(entries, 0, count);
    return Arrays.copyOf(entries, count);
  }

  private GroupRecords getGroup(GroupKey key) {
    for (GroupRecords group : groups) {
      if (group.key().equals(key)) {
        return group;
      }
    }
    GroupRecords group = new GroupRecords(key, new ArrayList<>(2), new ArrayList<>());
    groups.add(group);
    return group;
  }
}
