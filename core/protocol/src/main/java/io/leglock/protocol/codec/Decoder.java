package io.leglock.protocol.codec;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link Encoder} wrote. Every read throws {@link MalformedDataException} on bad input,
 * and no length prefix can exceed the bytes that remain.
 */
public final class Decoder {
  public static final int MAX_DECIMAL_DIGITS = 18;

  private byte[] buffer;
  private int limit;
  private int position;

  public Decoder(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public Decoder(byte[] buffer, int offset, int length) {
    wrap(buffer, offset, length);
  }

  /** Points this decoder at other bytes. */
  public Decoder wrap(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = Objects.checkFromIndexSize(offset, length, buffer.length);
    this.limit = offset + length;
    return this;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the offset in {@link #getBuffer} of the next byte. */
  public int getPosition() {
    return position;
  }

  public long readLong() {
    long value = 0;
    int offset = position;
    for (int shift = 0; shift < Long.SIZE && offset < limit; shift += 7) {
      byte next = buffer[offset++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = offset;
        return value;
      }
    }
    position = offset;
    requireRemaining(1);
    throw new MalformedDataException("varint before offset " + position + " exceeds 64 bits");
  }

  public long readSignedLong() {
    long zigzag = readLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a count or an index, which is never negative. */
  public int readInt() {
    long value = readLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("value " + value + " is not a non-negative 32-bit integer");
    }
    return (int) value;
  }

  public int readOptionalIndex() {
    return readInt() - 1;
  }

  public long readFixedLong() {
    return LittleEndian.getLong(buffer, skipBytes(Long.BYTES));
  }

  public int readFixedInt() {
    return LittleEndian.getInt(buffer, skipBytes(Integer.BYTES));
  }

  public boolean readBoolean() {
    return readInt() != 0;
  }

  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readInt();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "unknown " + constants[0].getDeclaringClass().getSimpleName() + " code " + ordinal);
    }
    return constants[ordinal];
  }

  public BigDecimal readDecimal() {
    BigDecimal value = BigDecimal.valueOf(readLong(), readInt());
    if (Math.max(value.precision(), value.scale()) > MAX_DECIMAL_DIGITS) {
      throw new MalformedDataException(
          "decimal " + value + " has more than " + MAX_DECIMAL_DIGITS + " digits");
    }
    return value;
  }

  public String readString() {
    int length = readInt();
    return new String(buffer, skipBytes(length), length, StandardCharsets.UTF_8);
  }

  public byte[] readBytes() {
    int start = skipBytes(readInt());
    return Arrays.copyOfRange(buffer, start, position);
  }

  public <T> @Nullable T readNullable(Function<Decoder, T> valueDecoder) {
    return readBoolean() ? valueDecoder.apply(this) : null;
  }

  public <T> List<T> readList(Function<Decoder, T> elementDecoder) {
    return readElements(readInt(), elementDecoder);
  }

  public <T> List<T> readElements(int count, Function<Decoder, T> elementDecoder) {
    requireRemaining(count);
    List<T> values = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      values.add(elementDecoder.apply(this));
    }
    return values;
  }

  public List<Integer> readIntList() {
    return readList(Decoder::readInt);
  }

  public byte[] readRemainingBytes() {
    int start = skipBytes(limit - position);
    return Arrays.copyOfRange(buffer, start, position);
  }

  public int getRemainingByteCount() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Advances by {@code byteCount} and returns the array offset of the first skipped byte. */
  public int skipBytes(int byteCount) {
    requireRemaining(byteCount);
    int start = position;
    position += byteCount;
    return start;
  }

  private void requireRemaining(int byteCount) {
    if (byteCount < 0 || byteCount > limit - position) {
      throw new MalformedDataException(
          "expected " + byteCount + " more bytes, but " + (limit - position) + " remain");
    }
  }
}
