package io.leglock.protocol.group;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.security.SecureRandom;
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
public final class GroupId implements Encodable, Comparable<GroupId> {
  public static final int MAX_LENGTH = 64;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private static final long PROCESS_KEY = new SecureRandom().nextLong();
  private static final Comparator<GroupId> ORDER =
      Comparator.comparingInt(GroupId::account)
          .thenComparingInt(GroupId::epochDay)
          .thenComparing(GroupId::isUuid)
          .thenComparing(GroupId::text);
  private static final int UUID_FLAG = 1;
  private static final int TRADE_DATE_FLAG = 2;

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

  /** Returns the trade date as days since 1970-01-01, or {@link TradeDates#NONE}. */
  public int epochDay() {
    return epochDay;
  }

  public int account() {
    return account;
  }

  public boolean isUuid() {
    return isUuid;
  }

  long getHighBits() {
    return highBits;
  }

  long getLowBits() {
    return lowBits;
  }

  /**
   * Returns whether a sender encoded a lower-case UUID as text. Such an ID differs from the UUID in
   * its hash and its shard. Outcomes that are stored under one stay readable, but it begins no
   * group.
   */
  public boolean isTextEncodedUuid() {
    return !isUuid && UuidText.tryParse(text()) != null;
  }

  public String text() {
    String result = text;
    if (result == null) {
      result = new UUID(highBits, lowBits).toString();
      text = result;
    }
    return result;
  }

  /** Returns the stable hash that selects the shard. A client can construct collisions of it. */
  public long computeHash() {
    return isUuid
        ? HASHER.hashLongLongLongToLong(highBits, lowBits, getScope())
        : HASHER.hashLongLongToLong(HASHER.hashCharsToLong(text()), getScope());
  }

  /**
   * Returns a hash whose collisions depend on the secret {@code key}. The outcome index stores it.
   */
  public long computeHash(long key) {
    SipHash hash = new SipHash(key, 0).addWord(getScope());
    if (isUuid) {
      return hash.addWord(-1).addWord(highBits).addWord(lowBits).finishHash();
    }
    String chars = text();
    hash.addWord(chars.length());
    long word = 0;
    for (int index = 0; index < chars.length(); index++) {
      word = (word << Character.SIZE) | chars.charAt(index);
      if ((index + 1) % (Long.SIZE / Character.SIZE) == 0 || index + 1 == chars.length()) {
        hash.addWord(word);
      }
    }
    return hash.finishHash();
  }

  private long getScope() {
    return account + ((long) epochDay << Integer.SIZE);
  }

  /**
   * Returns a hash for tables in memory, whose key differs in each process. So no output of an
   * actor may depend on its value, or on the order of such a table.
   */
  public long computeSeededHash() {
    return computeHash(PROCESS_KEY);
  }

  public int computeShard(int shardCount) {
    return Math.floorMod(computeHash(), shardCount);
  }

  @Override
  public void encode(Encoder out) {
    boolean isDated = epochDay != TradeDates.NONE;
    out.writeInt(account).writeInt((isUuid ? UUID_FLAG : 0) | (isDated ? TRADE_DATE_FLAG : 0));
    if (isDated) {
      out.writeInt(epochDay);
    }
    if (isUuid) {
      out.writeFixedLong(highBits).writeFixedLong(lowBits);
    } else {
      out.writeString(text());
    }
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
    return other instanceof GroupId id
        && account == id.account
        && epochDay == id.epochDay
        && isUuid == id.isUuid
        && (isUuid ? highBits == id.highBits && lowBits == id.lowBits : text().equals(id.text()));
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
