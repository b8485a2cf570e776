package io.leglock.checker.format;

import java.nio.charset.StandardCharsets;

/** Reads what a {@link ByteWriter} wrote. Malformed input throws IllegalArgumentException. */
public final class ByteReader {
  private final byte[] bytes;
  private final int limit;
  private int position;

  public ByteReader(byte[] bytes, int offset, int count) {
    this.bytes = bytes;
    this.position = offset;
    this.limit = offset + count;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < limit; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("unterminated integer at block offset " + position);
  }

  public long readSignedVarint() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public int readInt() {
    return readBounded(Integer.MAX_VALUE);
  }

  /** Reads the number of following elements, each of which takes at least one byte. */
  public int readCount() {
    int count = readInt();
    return requireAtMost(count, getRemaining());
  }

  public <E> E readEnum(E[] values) {
    return values[readBounded(values.length - 1)];
  }

  /** Returns a view of the next length-prefixed slice. */
  public ByteReader readSlice() {
    int count = readCount();
    position += count;
    return new ByteReader(bytes, position - count, count);
  }

  public String readText() {
    ByteReader slice = readSlice();
    return slice.getRemaining() == 0
        ? ""
        : new String(bytes, slice.position, slice.getRemaining(), StandardCharsets.UTF_8);
  }

  private int readBounded(int maximum) {
    return requireAtMost(readVarint(), maximum);
  }

  private int requireAtMost(long value, int maximum) {
    if (value < 0 || value > maximum) {
      throw new IllegalArgumentException(
          "integer %d at block offset %d is outside 0 to %d".formatted(value, position, maximum));
    }
    return (int) value;
  }
}
