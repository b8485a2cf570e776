package io.leglock.checker.format;

import io.leglock.checker.model.GroupKey;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes a group key. Each key has one encoding, and a lower-case UUID takes 16 bytes. */
public final class KeyCodec {
  private static final int UUID_LENGTH = 36;
  private static final int[] UUID_BYTE_OFFSETS = {
    0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34
  };
  private static final int[] HEX_VALUES =
      IntStream.range(0, 128).map("0123456789abcdef"::indexOf).toArray();

  /** Precedes the trade date in the text of a dated key. No valid ID contains it. */
  private static final char DATE_SEPARATOR = '\u001f';

  private KeyCodec() {}

  static void writeKey(GroupKey key, ByteWriter out) {
    String text = key.tradeDate() == null ? key.id() : key.id() + DATE_SEPARATOR + key.tradeDate();
    byte[] packed = packUuid(text);
    if (packed == null) {
      out.putVarint(2L * key.account()).putText(text);
    } else {
      out.putVarint(2L * key.account() + 1).putSlice(packed, 0, packed.length);
    }
  }

  /** Writes the key of a numbered account and no trade date. */
  static void writeUuidKey(int account, UUID id, ByteWriter out) {
    out.putVarint(2L * account + 1).putVarint(UUID_BYTE_OFFSETS.length);
    out.putFixedLong(id.getMostSignificantBits()).putFixedLong(id.getLeastSignificantBits());
  }

  static GroupKey readKey(ByteReader in) {
    int header = in.readInt();
    if (header % 2 == 0) {
      String text = in.readText();
      int separatorIndex = text.lastIndexOf(DATE_SEPARATOR);
      return separatorIndex < 0
          ? new GroupKey(header / 2, text)
          : new GroupKey(
              header / 2,
              text.substring(0, separatorIndex),
              LocalDate.parse(text.substring(separatorIndex + 1)));
    }
    ByteReader packed = in.readSlice();
    if (packed.getRemaining() != UUID_BYTE_OFFSETS.length) {
      throw new IllegalArgumentException(
          "a UUID has " + packed.getRemaining() + " bytes: expected 16");
    }
    ByteBuffer halves =
        ByteBuffer.wrap(packed.getBytes(), packed.getPosition(), packed.getRemaining());
    return new GroupKey(header / 2, new UUID(halves.getLong(), halves.getLong()).toString());
  }

  /** Returns the hash of the key with which a record starts. It is equal on every host. */
  public static long hashKey(byte[] record, int offset, int count) {
    ByteReader in = new ByteReader(record, offset, count);
    long account = in.readVarint();
    ByteReader id = in.readSlice();
    long hash =
        (account << 32) ^ BlockOutput.computeChecksum(record, id.getPosition(), id.getRemaining());
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  private static byte @Nullable [] packUuid(String id) {
    if (id.length() != UUID_LENGTH
        || id.charAt(8) != '-'
        || id.charAt(13) != '-'
        || id.charAt(18) != '-'
        || id.charAt(23) != '-') {
      return null;
    }
    byte[] packed = new byte[UUID_BYTE_OFFSETS.length];
    for (int index = 0; index < packed.length; index++) {
      int offset = UUID_BYTE_OFFSETS[index];
      int value = (parseHexDigit(id.charAt(offset)) << 4) | parseHexDigit(id.charAt(offset + 1));
      if (value < 0) {
        return null;
      }
      packed[index] = (byte) value;
    }
    return packed;
  }

  private static int parseHexDigit(char digit) {
    return digit < HEX_VALUES.length ? HEX_VALUES[digit] : -1;
  }
}
