package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The client's name for a group. Each one is attempted at most once, ever. The optional trade date
 * is part of it: the same text with another date, or with none, names another group.
 *
 * <p>A lower-case UUID, the usual choice, is stored and encoded as 16 bytes. Its text is formatted
 * on first use, which a venue never needs.
 */
public final class GroupId extends GroupKey implements Comparable<GroupId> {
  public static final int MAX_LENGTH = 64;

  private static final Comparator<GroupId> ORDER =
      Comparator.comparingInt(GroupId::account)
          .thenComparingInt(GroupId::epochDay)
          .thenComparing(GroupId::isUuid)
          .thenComparing(GroupId::text);

  private final int account;
  private final int epochDay;
  private final boolean isUuid;
  private final long highBits;
  private final long lowBits;

  /** Null only for a UUID. Threads may race to set it, because strings are immutable. */
  private @Nullable String text;

  public GroupId(int account, String text) {
    UUID uuid = UuidText.tryParse(text);
    this.account = account;
    this.epochDay = TradeDates.NONE;
    this.isUuid = uuid != null;
    this.highBits = uuid == null ? 0 : uuid.getMostSignificantBits();
    this.lowBits = uuid == null ? 0 : uuid.getLeastSignificantBits();
    this.text = text;
  }

  private GroupId(
      int account,
      int epochDay,
      boolean isUuid,
      long highBits,
      long lowBits,
      @Nullable String text) {
    this.account = account;
    this.epochDay = epochDay;
    this.isUuid = isUuid;
    this.highBits = highBits;
    this.lowBits = lowBits;
    this.text = text;
  }

  /** Equals {@code new GroupId(account, uuid.toString())}, without formatting the text. */
  public static GroupId ofUuid(int account, UUID uuid) {
    return ofUuid(
        account, TradeDates.NONE, uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
  }

  /** Returns the ID's text as a UUID, or null if it is not a lower-case one. */
  public @Nullable UUID findUuid() {
    return isUuid ? new UUID(highBits, lowBits) : null;
  }

  static GroupId ofUuid(int account, int epochDay, long highBits, long lowBits) {
    return new GroupId(account, epochDay, true, highBits, lowBits, null);
  }

  /** Keeps {@code text} as text, even if it is a UUID; see {@link #isTextEncodedUuid}. */
  static GroupId ofText(int account, int epochDay, String text) {
    return new GroupId(account, epochDay, false, 0, 0, text);
  }

  /** Returns this ID within {@code tradeDate}, or without a date if that is null. */
  public GroupId withTradeDate(@Nullable LocalDate tradeDate) {
    return new GroupId(account, TradeDates.toEpochDay(tradeDate), isUuid, highBits, lowBits, text);
  }

  public @Nullable LocalDate tradeDate() {
    return epochDay == TradeDates.NONE ? null : LocalDate.ofEpochDay(epochDay);
  }

  @Override
  public int epochDay() {
    return epochDay;
  }

  @Override
  public int account() {
    return account;
  }

  @Override
  public boolean isUuid() {
    return isUuid;
  }

  @Override
  long getHighBits() {
    return highBits;
  }

  @Override
  long getLowBits() {
    return lowBits;
  }

  public String text() {
    String result = text;
    if (result == null) {
      result = new UUID(highBits, lowBits).toString();
      text = result;
    }
    return result;
  }

  @Override
  public GroupId toId() {
    return this;
  }

  @Override
  CharSequence getChars() {
    return text();
  }

  @Override
  void writeText(Encoder out) {
    out.writeString(text());
  }

  @Override
  SipHash startHash(long key) {
    return new SipHash(key, 0);
  }

  public static GroupId decode(Decoder in) {
    int account = in.readInt();
    int flags = in.readInt();
    int epochDay = (flags & TRADE_DATE_FLAG) == 0 ? TradeDates.NONE : TradeDates.decodeEpochDay(in);
    return (flags & UUID_FLAG) != 0
        ? ofUuid(account, epochDay, in.readFixedLong(), in.readFixedLong())
        : ofText(account, epochDay, in.readString());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GroupId id && isSameId(id);
  }

  @Override
  public int hashCode() {
    return (int) computeHash();
  }

  /** Lets a {@code HashMap} find an ID in logarithmic time among IDs with equal hash codes. */
  @Override
  public int compareTo(GroupId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    String date = epochDay == TradeDates.NONE ? "" : ", tradeDate=" + tradeDate();
    return "GroupId[account=" + account + ", text=" + text() + date + "]";
  }
}
