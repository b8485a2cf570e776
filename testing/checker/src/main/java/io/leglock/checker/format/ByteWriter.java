package io.leglock.checker.format;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable buffer of unsigned variable-length integers and raw bytes. */
public final class ByteWriter {
  private byte[] bytes;
  private int length;

  public ByteWriter() {
    this(256);
  }

  ByteWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  public void clear() {
    length = 0;
  }

  public ByteWriter putVarint(long value) {
    ensureCapacity(10);
    long remaining = value;
    for (; (remaining >>> 7) != 0; remaining >>>= 7) {
      bytes[length++] = (byte) (remaining | 0x80);
    }
    bytes[length++] = (byte) remaining;
    return this;
  }

  /** Writes 8 bytes, big-endian. */
  ByteWriter putFixedLong(long value) {
    ensureCapacity(Long.BYTES);
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[length++] = (byte) (value >>> shift);
    }
    return this;
  }

  /** Writes a value of either sign in zigzag encoding. */
  public ByteWriter putSignedVarint(long value) {
    return putVarint((value << 1) ^ (value >> 63));
  }

  // The declaration order of each encoded enum is part of the versioned format.
  @SuppressWarnings("EnumOrdinal")
  public ByteWriter putEnum(Enum<?> value) {
    return putVarint(value.ordinal());
  }

  /** Writes {@code count}, then that many bytes of {@code source}. */
  public ByteWriter putSlice(byte[] source, int offset, int count) {
    putVarint(count).ensureCapacity(count);
    System.arraycopy(source, offset, bytes, length, count);
    length += count;
    return this;
  }

  public ByteWriter putText(String text) {
    if (text.isEmpty()) {
      return putVarint(0);
    }
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    return putSlice(encoded, 0, encoded.length);
  }

  private void ensureCapacity(int extraBytes) {
    if (length + extraBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + extraBytes, bytes.length * 2));
    }
  }
}
