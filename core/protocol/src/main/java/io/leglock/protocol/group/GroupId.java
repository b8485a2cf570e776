package io.leglock.protocol.group;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.time.LocalDate;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The client's name for a group. Each one is attempted at most once, ever. The optional trade date
 * is part of it: the same text with another date, or with none, names another group.
 *
 * <p>A lower-case UUID, the usual choice, is stored and encoded as 16 bytes. Its text is formatted
 * on first use, which a venue never needs.
 */
public final class GroupId implements Encodable {
  public static final int MAX_LENGTH = 64;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private static final Hasher64 SEEDED_HASHER =
      Hashing.komihash5_0(new SplittableRandom().nextLong());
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

  boolean isUuid() {
    return isUuid;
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

  /** Returns the stable hash that selects the shard and keys the on-disk outcome index. */
  public long computeHash() {
    return computeHash(HASHER);
  }

  private long computeHash(Hasher64 hasher) {
    long scope = account + ((long) epochDay << Integer.SIZE);
    return isUuid
        ? hasher.hashLongLongLongToLong(highBits, lowBits, scope)
        : hasher.hashLongLongToLong(hasher.hashCharsToLong(text()), scope);
  }

  /**
   * Returns a hash whose seed differs in each process, so no actor may use it. It is for a table
   * that stores no IDs, because a client can construct IDs with equal {@link #computeHash()}.
   */
  public long computeSeededHash() {
    return computeHash(SEEDED_HASHER);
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
        ? new GroupId(account, epochDay, true, in.readFixedLong(), in.readFixedLong(), null)
        : new GroupId(account, epochDay, false, 0, 0, in.readString());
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

  @Override
  public String toString() {
    String date = epochDay == TradeDates.NONE ? "" : ", tradeDate=" + tradeDate();
    return "GroupId[account=" + account + ", text=" + text() + date + "]";
  }
}
