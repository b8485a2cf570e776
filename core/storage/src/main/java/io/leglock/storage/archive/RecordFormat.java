package io.leglock.storage.archive;

import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.FileLabel;

/**
 * The framing of a {@link GroupFile}'s records. The checksum is salted with the file's label, so a
 * record of another cluster, shard or date is invalid wherever it lands, and no replica copies it.
 *
 * <pre>
 * payload length (varint) | payload | salted CRC32C of the payload (varint)
 * </pre>
 */
public record RecordFormat(int salt) {
  /** The records of format versions 2 and 3. */
  static final RecordFormat UNLABELLED = new RecordFormat(0);

  private static final int VARINT_GROUP_BITS = 7;

  public static RecordFormat of(FileLabel label) {
    return new RecordFormat((int) (label.computeHash() >>> Integer.SIZE) | 1);
  }

  public void encodeRecord(Encoder payload, Encoder out) {
    int length = payload.getLength();
    out.writeInt(length).writeRaw(payload.getBuffer(), 0, length);
    out.writeLong(computeChecksum(payload.getBuffer(), 0, length));
  }

  /** The salt spares the varint's last byte, so no record's size or offset depends on it. */
  long computeChecksum(byte[] bytes, int offset, int length) {
    long checksum = GroupFile.computeChecksum(bytes, offset, length);
    int highestBit = Long.SIZE - 1 - Long.numberOfLeadingZeros(checksum | 1);
    return checksum ^ (salt & ((1L << (highestBit - highestBit % VARINT_GROUP_BITS)) - 1));
  }
}
