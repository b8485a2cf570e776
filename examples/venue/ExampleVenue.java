import io.leglock.participant.Liquidity;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.MarketTable;
import io.leglock.sdk.Venue;
import io.leglock.sdk.VenueHost;
import io.leglock.sdk.VenueSetup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A venue on the SDK, with price-time order books and one market maker.
 *
 * <p>Usage: {@code ExampleVenue CONFIG_FILE NAME}
 */
public final class ExampleVenue implements Venue {
  private static final int QUOTE_LEVEL_COUNT = 10;
  private static final long QUOTE_LOTS = 1_000;

  /** A locked part of a leg. {@code isQuote} is false outside the maker's quotes. */
  private record LockedPart(int legIndex, OrderBook book, OrderBook.Slice slice, boolean isQuote) {
    Fill toFill() {
      return new Fill(legIndex, slice.lots(), slice.order().priceTicks);
    }
  }

  private record BookHold(List<LockedPart> parts) implements Hold {
    @Override
    public List<Fill> fills() {
      return parts.stream().map(LockedPart::toFill).toList();
    }
  }

  private final Map<Integer, OrderBook> booksBySideIndex = new HashMap<>();
  private final AtomicLong tradedLots;
  private MarketTable instruments;

  private ExampleVenue(VenueSetup setup) {
    tradedLots = setup.metrics().getCounter("example_traded_lots");
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: ExampleVenue CONFIG_FILE NAME");
      System.exit(2);
    }
    VenueHost.runVenue(Path.of(arguments[0]), arguments[1], ExampleVenue::new);
  }

  @Override
  public LockResult lock(VenueOrder order, long nowNs) {
    BookHold hold = new BookHold(new ArrayList<>());
    for (IndexedLeg indexed : order.legs()) {
      Refusal refusal = lockLeg(indexed.index(), indexed.leg(), hold);
      if (refusal != null) {
        release(hold, nowNs);
        return refusal;
      }
    }
    return hold;
  }

  /** Adds the lots of {@code leg} to {@code hold} and returns null, or returns why it cannot. */
  private Refusal lockLeg(int legIndex, Leg leg, BookHold hold) {
    OrderBook book = findBook(leg);
    if (book == null) {
      return new Refusal(new AbortReason(AbortCode.VENUE_REFUSED, legIndex, leg.venue()));
    }
    List<OrderBook.Slice> slices = book.lockLots(leg.quantity(), leg.limitTicks());
    if (slices.isEmpty()) {
      long ownLots =
          hold.parts().stream()
              .filter(part -> part.book() == book)
              .map(LockedPart::slice)
              .filter(slice -> book.isWithinLimit(slice.order().priceTicks, leg.limitTicks()))
              .mapToLong(OrderBook.Slice::lots)
              .sum();
      // On LIQUIDITY_LOCKED the SDK waits briefly for other locks to end, and calls again.
      AbortCode code =
          book.countLots(leg.limitTicks(), /* includesLocked= */ true) - ownLots < leg.quantity()
              ? AbortCode.NO_LIQUIDITY
              : AbortCode.LIQUIDITY_LOCKED;
      return new Refusal(
          new AbortReason(code, legIndex, leg.venue()),
          book.countLots(leg.limitTicks(), /* includesLocked= */ false));
    }
    slices.forEach(slice -> hold.parts().add(new LockedPart(legIndex, book, slice, true)));
    return null;
  }

  /** The books are in memory and reopen full, so a restored lock takes its lots from them again. */
  @Override
  public Hold restore(VenueOrder order, List<Fill> fills, long nowNs) {
    for (IndexedLeg indexed : order.legs()) {
      Instrument instrument = instruments.findInstrument(indexed.leg().symbol());
      System.out.printf("Restoring the lock of %s on %s%n", order.id(), instrument);
    }
    return restoreHold(order, fills);
  }

  /** Unlike the default, this prints no line, because an empty disk restores every past trade. */
  @Override
  public void restoreExecution(VenueOrder order, List<Fill> fills, long nowNs) {
    execute(restoreHold(order, fills), nowNs);
  }

  /** The books reopen with new quotes, so new locks need not wait for old trades. */
  @Override
  public boolean allowsBackfill() {
    return true;
  }

  @Override
  public void backfillExecution(VenueOrder order, List<Fill> fills, long nowNs) {
    fills.forEach(fill -> tradedLots.addAndGet(fill.quantity()));
  }

  private Hold restoreHold(VenueOrder order, List<Fill> fills) {
    List<LockedPart> parts = new ArrayList<>();
    for (IndexedLeg indexed : order.legs()) {
      fills.stream()
          .filter(fill -> fill.legIndex() == indexed.index())
          .forEach(fill -> parts.addAll(restoreFill(findBook(indexed.leg()), fill)));
    }
    return new BookHold(parts);
  }

  /** A fill at a price that the maker no longer quotes gets an order outside {@code book}. */
  private static List<LockedPart> restoreFill(OrderBook book, Fill fill) {
    List<OrderBook.Slice> slices =
        book == null ? List.of() : book.lockLotsAtPrice(fill.quantity(), fill.priceTicks());
    if (slices.isEmpty()) {
      OrderBook separateBook = new OrderBook(Side.BUY);
      OrderBook.Slice slice =
          separateBook.addOrder(fill.priceTicks(), fill.quantity()).lockLots(fill.quantity());
      return List.of(new LockedPart(fill.legIndex(), separateBook, slice, false));
    }
    return slices.stream()
        .map(slice -> new LockedPart(fill.legIndex(), book, slice, true))
        .toList();
  }

  @Override
  public void execute(Hold hold, long nowNs) {
    for (LockedPart part : ((BookHold) hold).parts()) {
      tradedLots.addAndGet(part.slice().lots());
      if (part.book().executeSlice(part.slice()) && part.isQuote()) {
        part.book().addOrder(part.slice().order().priceTicks, QUOTE_LOTS);
      }
    }
  }

  @Override
  public void release(Hold hold, long nowNs) {
    ((BookHold) hold).parts().forEach(part -> part.book().releaseSlice(part.slice()));
  }

  @Override
  public void updateInstruments(MarketTable newInstruments, long nowNs) {
    instruments = newInstruments;
  }

  private OrderBook findBook(Leg leg) {
    return booksBySideIndex.computeIfAbsent(
        Liquidity.toSideIndex(leg.symbol(), leg.side()), unused -> openBook(leg));
  }

  /** Returns a book with the maker's quotes, or null if the symbol is unknown. */
  private OrderBook openBook(Leg leg) {
    Instrument instrument = instruments.findInstrument(leg.symbol());
    if (instrument == null) {
      return null;
    }
    OrderBook book = new OrderBook(leg.side());
    for (int level = 1; level <= QUOTE_LEVEL_COUNT; level++) {
      book.addOrder(
          instrument.referenceTicks() + (leg.side() == Side.BUY ? level : -level), QUOTE_LOTS);
    }
    return book;
  }
}
