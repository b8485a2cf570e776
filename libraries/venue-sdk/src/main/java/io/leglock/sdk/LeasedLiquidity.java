package io.leglock.sdk;

import io.leglock.participant.Liquidity;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.commit.ReserveView;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Takes no new lock without a config lease, because an order's indexes may then mean other names to
 * its sender.
 */
record LeasedLiquidity(int venue, Liquidity books, BooleanSupplier hasLease) implements Liquidity {
  @Override
  public LockResult lock(VenueOrder order, long nowNs) {
    return hasLease.getAsBoolean() ? books.lock(order, nowNs) : refuseOrder(order);
  }

  @Override
  public LockResult lockInPlace(ReserveView reserve, long nowNs) {
    return hasLease.getAsBoolean()
        ? books.lockInPlace(reserve, nowNs)
        : refuseOrder(reserve.getOrder());
  }

  private Refusal refuseOrder(VenueOrder order) {
    return new Refusal(
        new AbortReason(AbortCode.VENUE_REFUSED, order.legs().get(0).index(), venue));
  }

  @Override
  public Hold restore(VenueOrder order, List<Fill> fills, long nowNs) {
    return books.restore(order, fills, nowNs);
  }

  @Override
  public void restoreExecution(VenueOrder order, List<Fill> fills, long nowNs) {
    books.restoreExecution(order, fills, nowNs);
  }

  @Override
  public boolean allowsBackfill() {
    return books.allowsBackfill();
  }

  @Override
  public void backfillExecution(VenueOrder order, List<Fill> fills, long nowNs) {
    books.backfillExecution(order, fills, nowNs);
  }

  @Override
  public void execute(Hold hold, long nowNs) {
    books.execute(hold, nowNs);
  }

  @Override
  public void release(Hold hold, long nowNs) {
    books.release(hold, nowNs);
  }
}
