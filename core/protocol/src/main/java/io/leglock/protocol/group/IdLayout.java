package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The fixed-width form of a {@link GroupId}, which messages and log commands copy unchanged. It is
 * a whole number of words, and equal IDs have equal bytes.
 *
 * <pre>
 * account:i32  epochDay:u16  isUuid*32768+length:u16
 * highBits:i64  lowBits:i64, or UTF-8 text and zeros up to a multiple of 8 bytes
 * </pre>
 */
public final class IdLayout {
  public static final int HEADER_BYTES = 8;

  private static final int EPOCH_DAY = 4;
  private static final int KIND_AND_LENGTH = 6;
  private static final int UUID_FLAG = 1 << 15;
  private static final int UUID_BYTES = 16;

  private IdLayout() {}

  /** Consumes the next ID of {@code in}, and returns its offset. No accessor throws afterwards. */
  public static int skipId(Decoder in) {
    byte[] buffer = in.getBuffer();
    int offset = in.skipBytes(HEADER_BYTES);
    int length = getLength(buffer, offset);
    if (getAccount(buffer, offset) < 0) {
      throw new MalformedDataException("account " + getAccount(buffer, offset) + " is negative");
    }
    TradeDates.requireEpochDay(getEpochDay(buffer, offset));
    if (isUuid(buffer, offset) && length != UUID_BYTES) {
      throw new MalformedDataException("UUID has " + length + " bytes: expected " + UUID_BYTES);
    }
    int textOffset = in.skipBytes(alignToWord(length));
    for (int index = textOffset + length; index < in.getPosition(); index++) {
      if (buffer[index] != 0) {
        throw new MalformedDataException("id has padding byte " + buffer[index] + ": expected 0");
      }
    }
    return offset;
  }

  /** Returns the size of the whole ID, with its header and padding. */
  public static int getByteCount(byte[] buffer, int offset) {
    return HEADER_BYTES + alignToWord(getLength(buffer, offset));
  }

  public static int getAccount(byte[] buffer, int offset) {
    return LittleEndian.getInt(buffer, offset);
  }

  public static int getEpochDay(byte[] buffer, int offset) {
    return LittleEndian.getUnsignedShort(buffer, offset + EPOCH_DAY);
  }

  public static boolean isUuid(byte[] buffer, int offset) {
    return (LittleEndian.getUnsignedShort(buffer, offset + KIND_AND_LENGTH) & UUID_FLAG) != 0;
  }

  /** Returns the bytes of the text or the UUID, which starts at {@link #HEADER_BYTES}. */
  public static int getLength(byte[] buffer, int offset) {
    return LittleEndian.getUnsignedShort(buffer, offset + KIND_AND_LENGTH) & ~UUID_FLAG;
  }

  public static long getHighBits(byte[] buffer, int offset) {
    return LittleEndian.getLong(buffer, offset + HEADER_BYTES);
  }

  public static long getLowBits(byte[] buffer, int offset) {
    return LittleEndian.getLong(buffer, offset + HEADER_BYTES + Long.BYTES);
  }

  public static boolean isEqual(byte[] buffer, int offset, byte[] other, int otherOffset) {
    return Arrays.equals(
        buffer,
        offset,
        offset + getByteCount(buffer, offset),
        other,
        otherOffset,
        otherOffset + getByteCount(other, otherOffset));
  }

  /** Throws {@link InvalidGroupException} if the text of {@code id} exceeds the length field. */
  public static void writeId(Encoder out, GroupId id) {
    if (id.isUuid()) {
      writeHeader(out, id, UUID_FLAG | UUID_BYTES);
      out.writeFixedLong(id.getHighBits()).writeFixedLong(id.getLowBits());
      return;
    }
    byte[] text = id.text().getBytes(StandardCharsets.UTF_8);
    if (text.length >= UUID_FLAG) {
      throw new InvalidGroupException(
          "id has " + id.text().length() + " characters: expected 1 to " + GroupId.MAX_LENGTH);
    }
    writeHeader(out, id, text.length);
    int offset = out.claimBytes(alignToWord(text.length));
    System.arraycopy(text, 0, out.getBuffer(), offset, text.length);
    Arrays.fill(out.getBuffer(), offset + text.length, out.getLength(), (byte) 0);
  }

  public static GroupId toId(byte[] buffer, int offset) {
    int account = getAccount(buffer, offset);
    int epochDay = getEpochDay(buffer, offset);
    if (isUuid(buffer, offset)) {
      return GroupId.ofUuid(
          account, epochDay, getHighBits(buffer, offset), getLowBits(buffer, offset));
    }
    int length = getLength(buffer, offset);
    return GroupId.ofText(
        account,
        epochDay,
        new String(buffer, offset + HEADER_BYTES, length, StandardCharsets.UTF_8));
  }

  private static void writeHeader(Encoder out, GroupId id, int kindAndLength) {
    out.writeFixedLong(
        LittleEndian.packInts(id.account(), id.epochDay() | (kindAndLength << Short.SIZE)));
  }

  private static int alignToWord(int byteCount) {
    return (byteCount + Long.BYTES - 1) & -Long.BYTES;
  }
}
