package io.leglock.protocol.codec;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reusable, growing output buffer. Integers are LEB128 varints, so small values are short. */
public final class Encoder {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] buffer = new byte[256];
  private int length;

  public Encoder writeLong(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    byte[] bytes = buffer;
    int offset = length;
    long remaining = value;
    for (; remaining >>> 14 != 0; remaining >>>= 7) {
      bytes[offset++] = (byte) (remaining | 0x80);
    }
    // No branch selects between one byte and two: symbols and quantities make it unpredictable.
    int hasSecondByte = (int) ((0x7F - remaining) >>> 63);
    bytes[offset] = (byte) (remaining | (hasSecondByte << 7));
    bytes[offset + 1] = (byte) (remaining >>> 7);
    length = offset + 1 + hasSecondByte;
    return this;
  }

  /** Writes a zigzag varint, which is short for small values of either sign. */
  public Encoder writeSignedLong(long value) {
    return writeLong((value << 1) ^ (value >> 63));
  }

  /** Writes a count or an index. {@link Decoder#readInt} rejects a negative {@code value}. */
  public Encoder writeInt(int value) {
    return writeLong(value);
  }

  /** Writes an index that is -1 when absent. */
  public Encoder writeOptionalIndex(int index) {
    return writeInt(index + 1);
  }

  public Encoder writeFixedLong(long value) {
    int offset = claimBytes(Long.BYTES);
    LittleEndian.putLong(buffer, offset, value);
    return this;
  }

  public Encoder writeFixedInt(int value) {
    int offset = claimBytes(Integer.BYTES);
    LittleEndian.putInt(buffer, offset, value);
    return this;
  }

  /**
   * Appends {@code byteCount} bytes of undefined content for the caller to set, and returns their
   * offset. Call {@link #getBuffer} afterwards, because the array may have been replaced.
   */
  public int claimBytes(int byteCount) {
    ensureCapacity(byteCount);
    int offset = length;
    length += byteCount;
    return offset;
  }

  public Encoder writeBoolean(boolean value) {
    return writeInt(value ? 1 : 0);
  }

  /** Writes the ordinal, so an encoded enum may only gain constants at its end. */
  @SuppressWarnings("EnumOrdinal")
  public Encoder writeEnum(Enum<?> value) {
    return writeInt(value.ordinal());
  }

  /**
   * Writes a value of at most {@link Decoder#MAX_DECIMAL_DIGITS} digits and no positive exponent.
   */
  public Encoder writeDecimal(BigDecimal value) {
    return writeLong(value.unscaledValue().longValueExact()).writeInt(value.scale());
  }

  public Encoder writeString(String value) {
    int start = length;
    int offset = writeInt(value.length()).claimBytes(value.length());
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character > Byte.MAX_VALUE) {
        length = start;
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
      }
      buffer[offset + index] = (byte) character;
    }
    return this;
  }

  /** Starts what {@link #writeBytes} writes, and returns the argument of the finishing call. */
  public int startLengthPrefix() {
    return claimBytes(1) + 1;
  }

  /** Prefixes the bytes since {@code start} with their count. */
  public Encoder finishLengthPrefix(int start) {
    int byteCount = length - start;
    if (byteCount <= Byte.MAX_VALUE) {
      buffer[start - 1] = (byte) byteCount;
      return this;
    }
    int extraBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(byteCount)) / 7;
    claimBytes(extraBytes);
    System.arraycopy(buffer, start, buffer, start + extraBytes, byteCount);
    length = start - 1;
    writeInt(byteCount).length += byteCount;
    return this;
  }

  public Encoder writeBytes(byte[] value) {
    return writeInt(value.length).writeRaw(value, 0, value.length);
  }

  /** Copies bytes without a length prefix. */
  public Encoder writeRaw(byte[] source, int offset, int byteCount) {
    ensureCapacity(byteCount);
    System.arraycopy(source, offset, buffer, length, byteCount);
    length += byteCount;
    return this;
  }

  public Encoder write(Encodable value) {
    value.encode(this);
    return this;
  }

  public Encoder writeNullable(@Nullable Encodable value) {
    writeBoolean(value != null);
    return value == null ? this : write(value);
  }

  public Encoder writeList(List<? extends Encodable> values) {
    writeInt(values.size());
    for (int index = 0; index < values.size(); index++) {
      values.get(index).encode(this);
    }
    return this;
  }

  public Encoder writeIntList(List<Integer> values) {
    writeInt(values.size());
    for (int index = 0; index < values.size(); index++) {
      writeInt(values.get(index));
    }
    return this;
  }

  public Encoder writeLongList(List<Long> values) {
    writeInt(values.size());
    values.forEach(this::writeLong);
    return this;
  }

  /** Returns the backing array, valid up to {@link #getLength} and until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getLength() {
    return length;
  }

  /** Returns the content, valid until this encoder is cleared. */
  public <T extends Encodable> Encoded<T> toEncoded() {
    return new Encoded<>(buffer, 0, length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, length);
  }

  public Encoder clear() {
    length = 0;
    return this;
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > buffer.length - length) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, length + byteCount));
    }
  }
}
