package io.leglock.simulation.invariant;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.disk.FileLabel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/** Every group that any replica of one shard has archived, and the bytes that store them. */
public final class ArchiveHistory {
  /** The size of a group file's header, which alone differs between replicas. */
  public static final int HEADER_BYTES = 512;

  private static final class Partition {
    final List<byte[]> payloads = new ArrayList<>();
    final Encoder records = new Encoder();
    int encodedCount;
  }

  private final Map<Integer, Partition> partitionsByEpochDay =
      new TreeMap<>(Map.of(TradeDates.NONE, new Partition()));
  private final Set<Integer> droppableEpochDays = new TreeSet<>();
  private final List<GroupId> ids = new ArrayList<>();

  public int getSize() {
    return ids.size();
  }

  /** Returns the IDs in the order of their feed positions. */
  List<GroupId> getIds() {
    return ids;
  }

  public int getPartitionSize(int epochDay) {
    return getPartition(epochDay).payloads.size();
  }

  public List<Integer> listEpochDays() {
    return List.copyOf(partitionsByEpochDay.keySet());
  }

  /** Returns whether {@code groupFile} has only a prefix of a partition after its header. */
  public boolean matchesFile(int shard, int epochDay, byte[] groupFile) {
    FileLabel label =
        FileLabel.NO_CLUSTER.resolve(ArchiveStore.formatPartitionName(shard, epochDay));
    long salt = (label.computeHash() >>> Integer.SIZE) | 1;
    Partition partition = getPartition(epochDay);
    Encoder records = partition.records;
    while (partition.encodedCount < partition.payloads.size()) {
      encodeRecord(partition.payloads.get(partition.encodedCount++), salt, records);
    }
    int recordBytes = groupFile.length - HEADER_BYTES;
    return recordBytes >= 0
        && recordBytes <= records.getLength()
        && Arrays.equals(
            groupFile, HEADER_BYTES, groupFile.length, records.getBuffer(), 0, recordBytes);
  }

  /** Records that an operator has asked to drop {@code epochDay}. */
  public void permitDrop(int epochDay) {
    droppableEpochDays.add(epochDay);
  }

  boolean mayBeDropped(int epochDay) {
    return droppableEpochDays.contains(epochDay);
  }

  byte[] getPayload(int epochDay, long recordIndex) {
    return getPartition(epochDay).payloads.get((int) recordIndex);
  }

  void addPayload(GroupId id, byte[] payload) {
    Partition partition =
        partitionsByEpochDay.computeIfAbsent(id.epochDay(), unused -> new Partition());
    partition.payloads.add(payload);
    ids.add(id);
  }

  /** Shares no code with the product's {@code RecordFormat}, so that it detects a defect there. */
  private static void encodeRecord(byte[] payload, long salt, Encoder out) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    // The salt applies to each 7-bit group of the checksum's varint except the last.
    long saltMask = 0;
    for (long highBits = checksum.getValue() >>> 7; highBits != 0; highBits >>>= 7) {
      saltMask = (saltMask << 7) | 0x7f;
    }
    out.writeInt(payload.length)
        .writeRaw(payload, 0, payload.length)
        .writeLong(checksum.getValue() ^ (salt & saltMask));
  }

  private Partition getPartition(int epochDay) {
    return Objects.requireNonNullElseGet(partitionsByEpochDay.get(epochDay), Partition::new);
  }
}
