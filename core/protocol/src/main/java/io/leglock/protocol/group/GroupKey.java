package io.leglock.protocol.group;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.security.SecureRandom;

/** What a {@link GroupId} and an {@link IdView} share: the fields, the hashes and the encoding. */
public abstract sealed class GroupKey implements Encodable permits GroupId, IdView {
  static final int UUID_FLAG = 1;
  static final int TRADE_DATE_FLAG = 2;

  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final long PROCESS_KEY = new SecureRandom().nextLong();

  public abstract int account();

  /** Returns the trade date as days since 1970-01-01, or {@link TradeDates#NONE}. */
  public abstract int epochDay();

  public abstract boolean isUuid();

  /** Returns an immutable ID, which the caller may retain. */
  public abstract GroupId toId();

  abstract long getHighBits();

  abstract long getLowBits();

  /** Returns the text of an ID that is not a UUID. */
  abstract CharSequence getChars();

  abstract void writeText(Encoder out);

  abstract SipHash startHash(long key);

  /**
   * Returns whether a sender encoded a lower-case UUID as text. Such an ID differs from the UUID in
   * its hash and its shard. Outcomes that are stored under one stay readable, but it begins no
   * group.
   */
  public final boolean isTextEncodedUuid() {
    return !isUuid() && UuidText.tryParse(getChars()) != null;
  }

  public final boolean isSameId(GroupKey other) {
    return getScope() == other.getScope()
        && isUuid() == other.isUuid()
        && (isUuid()
            ? getHighBits() == other.getHighBits() && getLowBits() == other.getLowBits()
            : CharSequence.compare(getChars(), other.getChars()) == 0);
  }

  /** Returns the stable hash that selects the shard. A client can construct collisions of it. */
  public final long computeHash() {
    return isUuid()
        ? HASHER.hashLongLongLongToLong(getHighBits(), getLowBits(), getScope())
        : HASHER.hashLongLongToLong(HASHER.hashCharsToLong(getChars()), getScope());
  }

  /**
   * Returns a hash whose collisions depend on the secret {@code key}. The outcome index stores it.
   */
  public final long computeHash(long key) {
    SipHash hash = startHash(key).addWord(getScope());
    if (isUuid()) {
      return hash.addWord(-1).addWord(getHighBits()).addWord(getLowBits()).finishHash();
    }
    CharSequence chars = getChars();
    int length = chars.length();
    hash.addWord(length);
    long word = 0;
    for (int index = 0; index < length; index++) {
      word = (word << Character.SIZE) | chars.charAt(index);
      if ((index + 1) % (Long.SIZE / Character.SIZE) == 0 || index + 1 == length) {
        hash.addWord(word);
      }
    }
    return hash.finishHash();
  }

  /**
   * Returns a hash for tables in memory, whose key differs in each process. So no output of an
   * actor may depend on its value, or on the order of such a table.
   */
  public final long computeSeededHash() {
    return computeHash(PROCESS_KEY);
  }

  public final int computeShard(int shardCount) {
    return Math.floorMod(computeHash(), shardCount);
  }

  @Override
  public final void encode(Encoder out) {
    boolean isDated = epochDay() != TradeDates.NONE;
    out.writeInt(account()).writeInt((isUuid() ? UUID_FLAG : 0) | (isDated ? TRADE_DATE_FLAG : 0));
    if (isDated) {
      out.writeInt(epochDay());
    }
    if (isUuid()) {
      out.writeFixedLong(getHighBits()).writeFixedLong(getLowBits());
    } else {
      writeText(out);
    }
  }

  private long getScope() {
    return account() + ((long) epochDay() << Integer.SIZE);
  }
}
