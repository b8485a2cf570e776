package io.leglock.certifier;

import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.MarketTable;
import io.leglock.sdk.Venue;
import io.leglock.sdk.VenueHost;
import io.leglock.venue.book.Market;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The simulator's books with one defect. Usage: {@code DefectiveVenue DEFECT CONFIG_FILE NAME} */
final class DefectiveVenue implements Venue {
  enum Defect {
    RELEASES_AFTER_200_MS,
    RELEASES_AFTER_1_S,
    RESTORES_NOTHING,
    EXECUTES_NOTHING,
    IGNORES_SELL_LIMIT,
    PRICES_SHORT_SALE_AS_BUY,
    RENUMBERS_LEGS,
    REFUSES_FIRST_LEG,
    IGNORES_INSTRUMENTS
  }

  private final Defect defect;
  private final Market market;
  private final IdentityHashMap<Hold, Long> lockNsByHold = new IdentityHashMap<>();

  private DefectiveVenue(Defect defect, Market market) {
    this.defect = defect;
    this.market = market;
  }

  public static void main(String[] arguments) {
    VenueHost.runVenue(
        Path.of(arguments[1]),
        arguments[2],
        setup -> new DefectiveVenue(Defect.valueOf(arguments[0]), Market.open(setup)));
  }

  @Override
  public LockResult lock(VenueOrder order, long nowNs) {
    if (defect == Defect.RELEASES_AFTER_200_MS || defect == Defect.RELEASES_AFTER_1_S) {
      releaseExpiredHolds(defect == Defect.RELEASES_AFTER_1_S ? 1_000 : 200, nowNs);
    }
    List<IndexedLeg> legs = new ArrayList<>();
    for (IndexedLeg leg : order.legs()) {
      int index = defect == Defect.RENUMBERS_LEGS ? legs.size() : leg.index();
      legs.add(new IndexedLeg(index, applyDefect(leg.leg())));
    }
    LockResult result = market.lock(new VenueOrder(order.id(), legs), nowNs);
    if (result instanceof Hold hold) {
      lockNsByHold.put(hold, nowNs);
    } else if (defect == Defect.REFUSES_FIRST_LEG) {
      return new Refusal(
          new AbortReason(((Refusal) result).reason().code(), legs.get(0).index(), 0));
    }
    return result;
  }

  private Leg applyDefect(Leg leg) {
    if (defect == Defect.IGNORES_SELL_LIMIT && leg.side() == Side.SELL) {
      return createMarketLeg(leg, Side.SELL);
    }
    return defect == Defect.PRICES_SHORT_SALE_AS_BUY && leg.side() == Side.SELL_SHORT
        ? createMarketLeg(leg, Side.BUY)
        : leg;
  }

  private static Leg createMarketLeg(Leg leg, Side side) {
    long limitTicks = Leg.getWidestLimitTicks(leg.symbol(), side);
    return new Leg(leg.venue(), leg.symbol(), side, leg.quantity(), limitTicks);
  }

  private void releaseExpiredHolds(long timeoutMs, long nowNs) {
    lockNsByHold.entrySet().stream()
        .filter(entry -> nowNs - entry.getValue() > TimeUnit.MILLISECONDS.toNanos(timeoutMs))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(hold -> release(hold, nowNs));
  }

  @Override
  public Hold restore(VenueOrder order, List<Fill> fills, long nowNs) {
    Hold hold = market.restore(order, defect == Defect.RESTORES_NOTHING ? List.of() : fills, nowNs);
    lockNsByHold.put(hold, nowNs);
    return hold;
  }

  @Override
  public void execute(Hold hold, long nowNs) {
    if (lockNsByHold.remove(hold) != null && defect != Defect.EXECUTES_NOTHING) {
      market.execute(hold, nowNs);
    }
  }

  @Override
  public void release(Hold hold, long nowNs) {
    if (lockNsByHold.remove(hold) != null) {
      market.release(hold, nowNs);
    }
  }

  @Override
  public void updateInstruments(MarketTable instruments, long nowNs) {
    if (defect != Defect.IGNORES_INSTRUMENTS) {
      market.updateInstruments(instruments, nowNs);
    }
  }
}
