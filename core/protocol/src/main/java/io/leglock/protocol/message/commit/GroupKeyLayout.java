package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;

/**
 * The first fields of each fixed-width message about a group.
 *
 * <pre>
 * shard:i32  sequence:i64
 * </pre>
 */
public final class GroupKeyLayout {
  public static final int BYTES = 12;

  private static final int SEQUENCE = 4;

  private GroupKeyLayout() {}

  /** Consumes {@code headerBytes} of {@code in} that start with a key, and returns their offset. */
  public static int skipHeader(Decoder in, int headerBytes) {
    int offset = in.skipBytes(headerBytes);
    requireNonNegative("shard", getShard(in.getBuffer(), offset));
    return offset;
  }

  /** Appends {@code headerBytes} that start with a key, and returns their offset. */
  public static int writeHeader(Encoder out, int headerBytes, int shard, long sequence) {
    int offset = out.claimBytes(headerBytes);
    LittleEndian.putInt(out.getBuffer(), offset, shard);
    LittleEndian.putLong(out.getBuffer(), offset + SEQUENCE, sequence);
    return offset;
  }

  public static int getShard(byte[] buffer, int offset) {
    return LittleEndian.getInt(buffer, offset);
  }

  public static long getSequence(byte[] buffer, int offset) {
    return LittleEndian.getLong(buffer, offset + SEQUENCE);
  }

  /** Returns {@code value}, or throws {@link MalformedDataException} if it is negative. */
  public static int requireNonNegative(String field, int value) {
    if (value < 0) {
      throw new MalformedDataException(field + " " + value + " is negative");
    }
    return value;
  }
}
