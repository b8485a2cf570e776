package io.leglock.venue.book;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.sdk.Venue;
import io.leglock.sdk.VenueSetup;
import io.leglock.venue.settings.VenueSettings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;

/**
 * Order books in which makers and outside takers trade. It has no timer: each call first runs, in
 * time order, the events that fell due since the previous call.
 */
public final class Market implements Venue {
  /** Bounds the work after an idle period. Makers would have replaced any older trade. */
  private static final long MAX_CATCH_UP_NS = 100_000_000;

  private static final double MID_MOVES_PER_SYMBOL_SECOND = 1;
  private static final double MAX_MID_MOVES_PER_SECOND = 1_000;

  private final BookOrder bookOrder = new BookOrder();
  private final OrderBooks books;
  private final NamedBooks namedBooks;
  private final SplittableRandom random;
  private DemandModel demand;
  private VenueSettings.Books settings;
  private double midMovesPerSecond;
  private double takersPerSecond;
  private long replenishNs;
  private long nextEventNs;
  private AtomicLong lockedLotsGauge = new AtomicLong();

  public Market(
      int symbolCount, VenueSettings.Books settings, SplittableRandom random, long nowNs) {
    this.settings = settings;
    this.demand = new DemandModel(Math.max(1, symbolCount));
    this.books = new OrderBooks(symbolCount, createDepthFunction(demand, settings));
    this.random = random;
    this.namedBooks = new NamedBooks(books, symbolCount);
    this.nextEventNs = Long.MAX_VALUE;
    updateSettings(settings, nowNs);
  }

  public static Market open(VenueSetup setup) {
    Market market =
        new Market(
            setup.topology().catalog().symbolCount(),
            VenueSettings.fromConfig(setup.settings()).books(),
            new SplittableRandom(setup.random().nextLong()),
            setup.nowNs());
    market.lockedLotsGauge = setup.metrics().getGauge("locked_lots");
    return market;
  }

  @Override
  public long poll(long nowNs) {
    lockedLotsGauge.lazySet(getLockedLots());
    return Actor.NO_DEADLINE;
  }

  @Override
  public void updateSettings(VenueConfig config, long nowNs) {
    updateSettings(VenueSettings.fromConfig(config).books(), nowNs);
  }

  /** Quotes each of {@code instruments} around its reference price. */
  @Override
  public void updateInstruments(MarketTable instruments, long nowNs) {
    namedBooks.setInstruments(instruments);
    demand = new DemandModel(namedBooks.getBookCount());
    updateSettings(settings, nowNs);
  }

  public void updateSettings(VenueSettings.Books settings, long nowNs) {
    advanceTime(nowNs);
    this.settings = settings;
    midMovesPerSecond =
        Math.min(MID_MOVES_PER_SYMBOL_SECOND * namedBooks.getBookCount(), MAX_MID_MOVES_PER_SECOND);
    books.setDepth(createDepthFunction(demand, settings));
    takersPerSecond = settings.takerRatio() * settings.expectedLegsPerSecond();
    replenishNs = Math.round(settings.replenishMs() * 1e6);
    nextEventNs = nowNs + sampleEventGapNs();
  }

  public long getLockedLots() {
    return books.getLockedLots();
  }

  @Override
  public LockResult lock(VenueOrder order, long nowNs) {
    advanceTime(nowNs);
    return namedBooks.lockOrder(bookOrder.setLegs(order));
  }

  @Override
  public LockResult lockInPlace(ReserveView reserve, long nowNs) {
    advanceTime(nowNs);
    return namedBooks.lockOrder(bookOrder.setLegs(reserve));
  }

  @Override
  public Hold restore(VenueOrder order, List<Fill> fills, long nowNs) {
    return namedBooks.restoreHold(bookOrder.setLegs(order), fills);
  }

  /** An instrument that the config no longer defines has no book to take the lots from. */
  @Override
  public void restoreExecution(VenueOrder order, List<Fill> fills, long nowNs) {
    if (namedBooks.hasBooks(order)) {
      Venue.super.restoreExecution(order, fills, nowNs);
    }
  }

  /** The books reopen with new orders, of which no earlier trade took any. */
  @Override
  public boolean allowsBackfill() {
    return true;
  }

  @Override
  public void backfillExecution(VenueOrder order, List<Fill> fills, long nowNs) {}

  @Override
  public void execute(Hold hold, long nowNs) {
    advanceTime(nowNs);
    books.executeHold(NamedBooks.toBookHold(hold), nowNs);
  }

  @Override
  public void release(Hold hold, long nowNs) {
    advanceTime(nowNs);
    books.releaseHold(NamedBooks.toBookHold(hold));
  }

  private void advanceTime(long nowNs) {
    nextEventNs = Math.max(nextEventNs, nowNs - replenishNs - MAX_CATCH_UP_NS);
    for (; nextEventNs <= nowNs; nextEventNs += sampleEventGapNs()) {
      books.replaceTrades(nextEventNs - replenishNs);
      runEvent(nextEventNs);
    }
    books.replaceTrades(nowNs - replenishNs);
  }

  /** Takers and mid moves are two Poisson processes, sampled as one. */
  private void runEvent(long eventNs) {
    if (random.nextDouble(takersPerSecond + midMovesPerSecond) < takersPerSecond) {
      Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
      books.takeLots(demand.sampleSymbol(random), side, DemandModel.sampleLots(random), eventNs);
    } else {
      books.moveMid(random.nextInt(namedBooks.getBookCount()), random.nextBoolean() ? 1 : -1);
    }
  }

  private long sampleEventGapNs() {
    return 1 + (long) (random.nextExponential() * 1e9 / (takersPerSecond + midMovesPerSecond));
  }

  private static IntToLongFunction createDepthFunction(
      DemandModel demand, VenueSettings.Books settings) {
    double sideLotsPerMs = settings.expectedLegsPerSecond() / 2 * DemandModel.MEAN_LOTS / 1_000;
    double demandLots = sideLotsPerMs * settings.demandMs();
    return symbol -> settings.baseLots() + Math.round(demandLots * demand.getSymbolShare(symbol));
  }
}
