package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One venue's legs of a group, which it locks together or not at all. */
public record VenueOrder(GroupId id, List<IndexedLeg> legs) implements Encodable {

  /**
   * Returns null if {@code fills} cover exactly these legs, each in full, within its limit price
   * and with at most {@link Leg#MAX_FILL_COUNT} fills. Otherwise returns the reason for the abort.
   */
  public @Nullable AbortReason checkFills(List<Fill> fills) {
    return checkFills(fills, Leg.MAX_FILL_COUNT);
  }

  /** Returns whether {@code fills} pass {@link #checkFills(List)} in all but their count. */
  public boolean isFilledBy(List<Fill> fills) {
    return checkFills(fills, Integer.MAX_VALUE) == null;
  }

  private @Nullable AbortReason checkFills(List<Fill> fills, int maxFillCount) {
    int matchedCount = 0;
    for (IndexedLeg leg : legs) {
      int fillCount = countValidFills(leg, fills);
      if (fillCount == 0 || fillCount > maxFillCount) {
        return createRefusal(leg);
      }
      matchedCount += fillCount;
    }
    return matchedCount == fills.size() ? null : createRefusal(legs.get(0));
  }

  /** Returns 0 unless the fills of {@code leg} are all valid, and add up to its quantity. */
  private static int countValidFills(IndexedLeg leg, List<Fill> fills) {
    int fillCount = 0;
    long remainingQuantity = leg.leg().quantity();
    for (Fill fill : fills) {
      if (fill.legIndex() == leg.index()) {
        if (fill.quantity() < 1
            || fill.quantity() > remainingQuantity
            || !leg.leg().acceptsPrice(fill.priceTicks())) {
          return 0;
        }
        remainingQuantity -= fill.quantity();
        fillCount++;
      }
    }
    return remainingQuantity == 0 ? fillCount : 0;
  }

  private static AbortReason createRefusal(IndexedLeg leg) {
    return new AbortReason(AbortCode.VENUE_REFUSED, leg.index(), leg.leg().venue());
  }

  @Override
  public void encode(Encoder out) {
    out.write(id).writeList(legs);
  }

  public static VenueOrder decode(Decoder in) {
    return new VenueOrder(GroupId.decode(in), in.readList(IndexedLeg::decode));
  }
}
