package io.leglock.protocol.group;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The client's name for a group. Each one is attempted at most once, ever.
 *
 * <p>A lower-case UUID, the usual choice, is stored and encoded as 16 bytes. Its text is formatted
 * on first use, which a venue never needs.
 */
public final class GroupId implements Encodable {
  public static final int MAX_LENGTH = 64;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final int account;
  private final boolean isUuid;
  private final long highBits;
  private final long lowBits;

  /** Null only for a UUID. Threads may race to set it, because strings are immutable. */
  private @Nullable String text;

  public GroupId(int account, String text) {
    UUID uuid = UuidText.tryParse(text);
    this.account = account;
    this.isUuid = uuid != null;
    this.highBits = uuid == null ? 0 : uuid.getMostSignificantBits();
    this.lowBits = uuid == null ? 0 : uuid.getLeastSignificantBits();
    this.text = text;
  }

  private GroupId(int account, long highBits, long lowBits) {
    this.account = account;
    this.isUuid = true;
    this.highBits = highBits;
    this.lowBits = lowBits;
  }

  public int account() {
    return account;
  }

  boolean isUuid() {
    return isUuid;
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
    return isUuid
        ? HASHER.hashLongLongLongToLong(highBits, lowBits, account)
        : HASHER.hashLongLongToLong(HASHER.hashCharsToLong(text()), account);
  }

  public int computeShard(int shardCount) {
    return Math.floorMod(computeHash(), shardCount);
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(account).writeBoolean(isUuid);
    if (isUuid) {
      out.writeFixedLong(highBits).writeFixedLong(lowBits);
    } else {
      out.writeString(text());
    }
  }

  public static GroupId decode(Decoder in) {
    int account = in.readInt();
    return in.readBoolean()
        ? new GroupId(account, in.readFixedLong(), in.readFixedLong())
        : new GroupId(account, in.readString());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GroupId id
        && account == id.account
        && isUuid == id.isUuid
        && (isUuid ? highBits == id.highBits && lowBits == id.lowBits : text().equals(id.text()));
  }

  @Override
  public int hashCode() {
    return (int) computeHash();
  }

  @Override
  public String toString() {
    return "GroupId[account=" + account + ", text=" + text() + "]";
  }
}
