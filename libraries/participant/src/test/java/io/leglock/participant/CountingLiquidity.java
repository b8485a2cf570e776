package io.leglock.participant;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.VenueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Books that fill every leg at its limit price, and count what happens to their holds. */
final class CountingLiquidity implements Liquidity {
  private record FixedHold(List<Fill> fills) implements Hold {}

  boolean empty;
  UnaryOperator<List<Fill>> fillEditor = UnaryOperator.identity();
  int maxHeldCount = Integer.MAX_VALUE;
  long maxLegLots = Long.MAX_VALUE;
  long minLimitTicks;
  int heldCount;
  int executedCount;
  boolean allowsBackfill;
  int backfilledCount;

  static List<Fill> createFills(VenueOrder order) {
    List<Fill> fills = new ArrayList<>();
    for (IndexedLeg leg : order.legs()) {
      fills.add(new Fill(leg.index(), leg.leg().quantity(), leg.leg().limitTicks()));
    }
    return fills;
  }

  @Override
  public LockResult lock(VenueOrder order, long nowNs) {
    if (heldCount >= maxHeldCount) {
      return new Refusal(AbortReason.of(AbortCode.LIQUIDITY_LOCKED));
    }
    for (IndexedLeg leg : order.legs()) {
      if (leg.leg().quantity() > maxLegLots) {
        return new Refusal(
            new AbortReason(AbortCode.LIQUIDITY_LOCKED, leg.index(), leg.leg().venue()));
      }
      if (leg.leg().limitTicks() < minLimitTicks) {
        return new Refusal(new AbortReason(AbortCode.NO_LIQUIDITY, leg.index(), leg.leg().venue()));
      }
    }
    return empty
        ? new Refusal(AbortReason.of(AbortCode.NO_LIQUIDITY))
        : restore(order, fillEditor.apply(createFills(order)), nowNs);
  }

  @Override
  public Hold restore(VenueOrder order, List<Fill> fills, long nowNs) {
    heldCount++;
    return new FixedHold(fills);
  }

  @Override
  public boolean allowsBackfill() {
    return allowsBackfill;
  }

  @Override
  public void backfillExecution(VenueOrder order, List<Fill> fills, long nowNs) {
    backfilledCount++;
  }

  @Override
  public void execute(Hold hold, long nowNs) {
    heldCount--;
    executedCount++;
  }

  @Override
  public void release(Hold hold, long nowNs) {
    heldCount--;
  }
}
