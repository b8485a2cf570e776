package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** One shard's replicated part of a credit limit on one date. */
public final class CreditCounter implements Encodable {
  /** Far above any limit. Only a recovery, which adds without a check, can reach it. */
  private static final long MAX_USED_AMOUNT = Long.MAX_VALUE / 4;

  final long id;
  final int epochDay;
  final CreditTransfers transfers;
  private long usedAmount;

  CreditCounter(long id, int epochDay, CreditTransfers transfers) {
    this.id = id;
    this.epochDay = epochDay;
    this.transfers = transfers;
  }

  /** Returns the notional of the groups that have a COMMIT decision and have not aborted. */
  public long getUsedAmount() {
    return usedAmount;
  }

  void addAmount(long amount) {
    usedAmount = Math.min(MAX_USED_AMOUNT, usedAmount + amount);
  }

  public CreditTransfers copyTransfers() {
    return transfers.copyTransfers();
  }

  @Override
  public void encode(Encoder out) {
    out.writeFixedLong(id).writeInt(epochDay).write(transfers).writeLong(usedAmount);
  }

  static CreditCounter decode(Decoder in) {
    CreditCounter counter =
        new CreditCounter(in.readFixedLong(), in.readInt(), CreditTransfers.decode(in));
    counter.usedAmount = in.readLong();
    return counter;
  }
}
