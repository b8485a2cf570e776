package io.leglock.protocol.table;

import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Fixed-size rows in one array, for sequence numbers that are added in roughly ascending order and
 * mostly removed soon. Adjacent sequence numbers have adjacent rows. One whose ring row is still
 * occupied from an earlier turn gets an overflow row, which a hash map locates.
 *
 * <p>Rows never move: a row index is valid from {@link #addRow} to {@link #removeRow}, and is then
 * reused. Keep the sequence number, not the index, wherever a row may be removed meanwhile.
 *
 * <p>A row has primitive fields at byte offsets that its owner defines, numbered byte strings, and
 * an optional attachment of type {@code A} for what is not primitive.
 */
public final class RowRing<A> {
  public static final int NO_ROW = -1;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  // A row is: ~sequence (0 if free), the fields, each string's length, each string's inline bytes.
  private static final int FIELDS_OFFSET = Long.BYTES;

  private final int ringSize;
  private final int rowBytes;
  private final int lengthsOffset;

  /** The offset in a row of each string's inline bytes, then the end of the last. */
  private final int[] stringOffsets;

  private final Long2LongHashMap overflowRows = new Long2LongHashMap(NO_ROW);
  private final IntArrayList freeOverflowRows = new IntArrayList();

  /** Strings that exceed their inline capacity, by the array offset of their length. */
  private final Int2ObjectHashMap<byte[]> overflowStrings = new Int2ObjectHashMap<>();

  /** Has one element for each allocated row. */
  private final ArrayList<@Nullable A> attachments;

  private final BitSet occupiedRows = new BitSet();
  private byte[] rows;
  private int rowCount;
  private long overflowStringBytes;

  /**
   * Creates an empty ring.
   *
   * @param ringSize a power of two, above the usual span of the sequence numbers present
   * @param fieldBytes the size of a row's primitive fields
   * @param inlineCapacities for each byte string, the length up to which it is stored in the row
   */
  public RowRing(int ringSize, int fieldBytes, int... inlineCapacities) {
    if (Integer.bitCount(ringSize) != 1) {
      throw new IllegalArgumentException("ringSize " + ringSize + " is not a power of two");
    }
    this.ringSize = ringSize;
    lengthsOffset = FIELDS_OFFSET + fieldBytes;
    stringOffsets = new int[inlineCapacities.length + 1];
    stringOffsets[0] = lengthsOffset + inlineCapacities.length * Integer.BYTES;
    for (int string = 0; string < inlineCapacities.length; string++) {
      stringOffsets[string + 1] = stringOffsets[string] + inlineCapacities[string];
    }
    rowBytes = (stringOffsets[inlineCapacities.length] + Long.BYTES - 1) & -Long.BYTES;
    rows = new byte[Math.multiplyExact(ringSize, rowBytes)];
    attachments = new ArrayList<>(Collections.nCopies(ringSize, null));
  }

  /**
   * Adds a row with zeroed fields, empty strings and no attachment, and returns its index.
   *
   * @throws IllegalArgumentException if {@code sequence} is negative or already has a row
   */
  public int addRow(long sequence) {
    if (sequence < 0 || findRow(sequence) != NO_ROW) {
      throw new IllegalArgumentException("sequence " + sequence + " is negative or has a row");
    }
    int row = getRingRow(sequence);
    if (isOccupied(row)) {
      row = allocateOverflowRow();
      overflowRows.put(sequence, row);
    }
    int start = row * rowBytes;
    Arrays.fill(rows, start + FIELDS_OFFSET, start + stringOffsets[0], (byte) 0);
    LONG_VIEW.set(rows, start, ~sequence);
    occupiedRows.set(row);
    rowCount++;
    return row;
  }

  /** Returns the row of {@code sequence}, or {@link #NO_ROW}. */
  public int findRow(long sequence) {
    if (sequence < 0) {
      return NO_ROW;
    }
    int row = getRingRow(sequence);
    if (getSequence(row) == sequence) {
      return row;
    }
    return overflowRows.isEmpty() ? NO_ROW : (int) overflowRows.get(sequence);
  }

  public void removeRow(int row) {
    if (!isOccupied(row)) {
      throw new IllegalArgumentException("row " + row + " is already free");
    }
    if (row >= ringSize) {
      overflowRows.remove(getSequence(row));
      freeOverflowRows.pushInt(row);
    }
    for (int string = 0; string < stringOffsets.length - 1; string++) {
      removeOverflowString(row, string);
    }
    attachments.set(row, null);
    LONG_VIEW.set(rows, row * rowBytes, 0L);
    occupiedRows.clear(row);
    rowCount--;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the total length of the strings that exceed their inline capacity. */
  public long getOverflowStringBytes() {
    return overflowStringBytes;
  }

  /** Returns the sequence number of {@code row}, or -1 if it is free. */
  public long getSequence(int row) {
    return ~(long) LONG_VIEW.get(rows, row * rowBytes);
  }

  /** Returns the indexes of the rows in use. Consume the stream before adding or removing one. */
  public IntStream streamRows() {
    return occupiedRows.stream();
  }

  /** Returns the sequence numbers present, in ascending order. */
  public long[] listSequences() {
    return streamRows().mapToLong(this::getSequence).sorted().toArray();
  }

  /**
   * Loads the cache lines of the ring row of {@code sequence}. The misses of consecutive calls
   * overlap. Store the result in a field, or the compiler removes the loads.
   */
  public int prefetchRow(long sequence) {
    int start = getRingRow(sequence) * rowBytes;
    int checksum = rows[start + rowBytes - 1];
    for (int offset = 0; offset < rowBytes; offset += 64) {
      checksum += rows[start + offset];
    }
    return checksum;
  }

  public long getLong(int row, int fieldOffset) {
    return (long) LONG_VIEW.get(rows, locateField(row, fieldOffset));
  }

  public void setLong(int row, int fieldOffset, long value) {
    LONG_VIEW.set(rows, locateField(row, fieldOffset), value);
  }

  public int getInt(int row, int fieldOffset) {
    return (int) INT_VIEW.get(rows, locateField(row, fieldOffset));
  }

  public void setInt(int row, int fieldOffset, int value) {
    INT_VIEW.set(rows, locateField(row, fieldOffset), value);
  }

  public byte getByte(int row, int fieldOffset) {
    return rows[locateField(row, fieldOffset)];
  }

  public void setByte(int row, int fieldOffset, int value) {
    rows[locateField(row, fieldOffset)] = (byte) value;
  }

  /** Replaces byte string number {@code string} of {@code row} with a copy of the given bytes. */
  public void setString(int row, int string, byte[] source, int offset, int length) {
    removeOverflowString(row, string);
    INT_VIEW.set(rows, locateLength(row, string), length);
    if (isInline(row, string)) {
      System.arraycopy(source, offset, rows, row * rowBytes + stringOffsets[string], length);
    } else {
      overflowStringBytes += length;
      overflowStrings.put(
          locateLength(row, string), Arrays.copyOfRange(source, offset, offset + length));
    }
  }

  public void setEncoded(int row, int string, Encoded<?> value) {
    setString(row, string, value.getBuffer(), value.getOffset(), value.getLength());
  }

  /** Extends a string with the bytes of {@code suffix}. */
  public void appendEncoded(int row, int string, Encoded<?> suffix) {
    int oldLength = getStringLength(row, string);
    int length = oldLength + suffix.getLength();
    if (length <= stringOffsets[string + 1] - stringOffsets[string]) {
      int end = getStringOffset(row, string) + oldLength;
      System.arraycopy(suffix.getBuffer(), suffix.getOffset(), rows, end, suffix.getLength());
      INT_VIEW.set(rows, locateLength(row, string), length);
    } else {
      setEncoded(
          row, string, suffix.copyTo(getEncoded(row, string).copyTo(new Encoder())).toEncoded());
    }
  }

  /** Returns a string without copying it, valid until it is replaced or its row removed. */
  public <T extends Encodable> Encoded<T> getEncoded(int row, int string) {
    return new Encoded<>(
        getStringBuffer(row, string), getStringOffset(row, string), getStringLength(row, string));
  }

  /** Returns the array that holds a string, for reading until it is replaced or its row removed. */
  public byte[] getStringBuffer(int row, int string) {
    return isInline(row, string) ? rows : overflowStrings.get(locateLength(row, string));
  }

  /** Returns the offset of a string in {@link #getStringBuffer}. */
  public int getStringOffset(int row, int string) {
    return isInline(row, string) ? row * rowBytes + stringOffsets[string] : 0;
  }

  public int getStringLength(int row, int string) {
    return (int) INT_VIEW.get(rows, locateLength(row, string));
  }

  public @Nullable A getAttachment(int row) {
    return attachments.get(row);
  }

  public void setAttachment(int row, @Nullable A attachment) {
    attachments.set(row, attachment);
  }

  private int allocateOverflowRow() {
    if (!freeOverflowRows.isEmpty()) {
      return freeOverflowRows.popInt();
    }
    int row = attachments.size();
    if (row * rowBytes == rows.length) {
      rows = Arrays.copyOf(rows, Math.multiplyExact(row + row / 2 + 1, rowBytes));
    }
    attachments.add(null);
    return row;
  }

  private void removeOverflowString(int row, int string) {
    if (!isInline(row, string)) {
      overflowStringBytes -= getStringLength(row, string);
      overflowStrings.remove(locateLength(row, string));
    }
  }

  private boolean isInline(int row, int string) {
    return getStringLength(row, string) <= stringOffsets[string + 1] - stringOffsets[string];
  }

  private boolean isOccupied(int row) {
    return occupiedRows.get(row);
  }

  private int getRingRow(long sequence) {
    return (int) sequence & (ringSize - 1);
  }

  private int locateField(int row, int fieldOffset) {
    return row * rowBytes + FIELDS_OFFSET + fieldOffset;
  }

  private int locateLength(int row, int string) {
    return row * rowBytes + lengthsOffset + string * Integer.BYTES;
  }
}
