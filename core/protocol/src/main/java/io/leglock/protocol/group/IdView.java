package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import java.nio.charset.StandardCharsets;

/** A reusable {@link GroupId}, valid until the bytes that it wraps change. */
public final class IdView extends GroupKey {
  private final SipHash hash = new SipHash(0, 0);
  private final AsciiChars asciiChars = new AsciiChars();
  private int account;
  private int epochDay;
  private boolean isUuid;
  private long highBits;
  private long lowBits;
  private byte[] buffer = new byte[0];
  private int textOffset;
  private int textLength;
  private boolean isAscii;

  /** Wraps an ID that {@link IdLayout#skipId} has accepted. */
  public IdView wrapLayout(byte[] bytes, int offset) {
    account = IdLayout.getAccount(bytes, offset);
    epochDay = IdLayout.getEpochDay(bytes, offset);
    return IdLayout.isUuid(bytes, offset)
        ? setUuid(IdLayout.getHighBits(bytes, offset), IdLayout.getLowBits(bytes, offset))
        : setText(bytes, offset + IdLayout.HEADER_BYTES, IdLayout.getLength(bytes, offset));
  }

  /** Consumes what {@link #encode} wrote. */
  public IdView wrapEncoded(Decoder in) {
    account = in.readInt();
    int flags = in.readInt();
    epochDay = (flags & TRADE_DATE_FLAG) == 0 ? TradeDates.NONE : TradeDates.decodeEpochDay(in);
    if ((flags & UUID_FLAG) != 0) {
      return setUuid(in.readFixedLong(), in.readFixedLong());
    }
    int length = in.readInt();
    return setText(in.getBuffer(), in.skipBytes(length), length);
  }

  private IdView setUuid(long high, long low) {
    isUuid = true;
    highBits = high;
    lowBits = low;
    return this;
  }

  private IdView setText(byte[] bytes, int offset, int length) {
    isUuid = false;
    buffer = bytes;
    textOffset = offset;
    textLength = length;
    int allBits = 0;
    for (int index = offset; index < offset + length; index++) {
      allBits |= bytes[index];
    }
    isAscii = allBits >= 0;
    return this;
  }

  @Override
  public int account() {
    return account;
  }

  @Override
  public int epochDay() {
    return epochDay;
  }

  @Override
  public boolean isUuid() {
    return isUuid;
  }

  @Override
  public GroupId toId() {
    return isUuid
        ? GroupId.ofUuid(account, epochDay, highBits, lowBits)
        : GroupId.ofText(account, epochDay, decodeText());
  }

  @Override
  long getHighBits() {
    return highBits;
  }

  @Override
  long getLowBits() {
    return lowBits;
  }

  @Override
  CharSequence getChars() {
    return isAscii ? asciiChars : decodeText();
  }

  @Override
  void writeText(Encoder out) {
    out.writeInt(textLength).writeRaw(buffer, textOffset, textLength);
  }

  @Override
  SipHash startHash(long key) {
    return hash.reset(key, 0);
  }

  @Override
  public String toString() {
    return toId().toString();
  }

  private String decodeText() {
    return new String(buffer, textOffset, textLength, StandardCharsets.UTF_8);
  }

  private final class AsciiChars implements CharSequence {
    @Override
    public int length() {
      return textLength;
    }

    @Override
    public char charAt(int index) {
      return (char) buffer[textOffset + index];
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return decodeText().substring(start, end);
    }

    @Override
    public String toString() {
      return decodeText();
    }
  }
}
