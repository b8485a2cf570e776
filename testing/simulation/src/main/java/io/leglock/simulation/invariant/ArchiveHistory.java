package io.leglock.simulation.invariant;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** The longest archive that any replica of one shard has had, and the bytes that store it. */
public final class ArchiveHistory {
  /** The size of a group file's header, which alone differs between replicas. */
  public static final int HEADER_BYTES = 512;

  private final List<FinalGroup> groups = new ArrayList<>();
  private final Encoder records = new Encoder();

  public int getSize() {
    return groups.size();
  }

  /** Returns whether {@code groupFile} has only a prefix of this archive after its header. */
  public boolean matchesFile(byte[] groupFile) {
    int recordBytes = groupFile.length - HEADER_BYTES;
    return recordBytes >= 0
        && recordBytes <= records.getLength()
        && Arrays.equals(
            groupFile, HEADER_BYTES, groupFile.length, records.getBuffer(), 0, recordBytes);
  }

  FinalGroup getGroup(long position) {
    return groups.get((int) position);
  }

  void addGroup(FinalGroup group) {
    groups.add(group);
    byte[] payload = new Encoder().write(group).toByteArray();
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    records
        .writeInt(payload.length)
        .writeRaw(payload, 0, payload.length)
        .writeLong(checksum.getValue());
  }
}
