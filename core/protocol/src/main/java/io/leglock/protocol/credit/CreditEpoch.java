package io.leglock.protocol.credit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.concurrent.TimeUnit;

/**
 * Names one division of a credit limit among the shards. A lower limit invalidates the shares, and
 * a recovery can lose transfers, so each starts a new epoch, which has no transfers.
 */
public record CreditEpoch(long loweredAtMs, long recoveredAtMs) implements Encodable {
  public static final CreditEpoch FIRST = new CreditEpoch(0, 0);

  /** Omits an event that occurred before any shard could use {@code epochDay}. */
  public static CreditEpoch ofDate(int epochDay, long loweredAtMs, long recoveredAtMs) {
    // One more day allows for a leader whose clock is ahead.
    long firstUseMs = TimeUnit.DAYS.toMillis(epochDay - CreditLimit.MAX_DATE_DISTANCE_DAYS - 1L);
    return new CreditEpoch(
        loweredAtMs < firstUseMs ? 0 : loweredAtMs, recoveredAtMs < firstUseMs ? 0 : recoveredAtMs);
  }

  /** Returns the earliest epoch that precedes neither this one nor {@code other}. */
  public CreditEpoch mergeWith(CreditEpoch other) {
    return new CreditEpoch(
        Math.max(loweredAtMs, other.loweredAtMs), Math.max(recoveredAtMs, other.recoveredAtMs));
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(loweredAtMs).writeLong(recoveredAtMs);
  }

  public static CreditEpoch decode(Decoder in) {
    return new CreditEpoch(in.readLong(), in.readLong());
  }
}
