package io.leglock.harness.audit;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.commit.LeaseTerms;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.AsciiEncoding;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Formats ledger events as JSON Lines in a buffer, mostly by copying cached parts of a line. One
 * thread at a time uses it.
 */
final class LedgerLines {
  private static final int CACHE_SIZE = 1 << 16;

  private static final List<byte[]> EVENT_PARTS =
      Stream.of(LockEvent.values()).map(event -> toBytes(",\"event\":\"" + event + "\"")).toList();
  private static final List<byte[]> SIDE_PARTS =
      Stream.of(Side.values())
          .map(side -> toBytes(",\"side\":\"" + side + "\",\"quantity\":"))
          .toList();
  private static final byte[] DIGIT_PAIRS =
      toBytes(
          IntStream.range(100, 200)
              .mapToObj(value -> Integer.toString(value).substring(1))
              .collect(Collectors.joining()));
  private static final byte[] LEG_INDEX = toBytes("\",\"legIndex\":");
  private static final byte[] FIRST_FILL = toBytes("{\"quantity\":");
  private static final byte[] LATER_FILL = toBytes(",{\"quantity\":");
  private static final byte[] PRICE = toBytes(",\"price\":\"");
  private static final byte[] FILL_END = toBytes("\"}");
  private static final byte[] VENUE_MICROS = toBytes("],\"venueMicros\":");
  private static final byte[] HOST_MICROS = toBytes(",\"hostMicros\":");
  private static final byte[] TTL = toBytes(",\"ttlMs\":");
  private static final byte[] SHARD = toBytes(",\"shard\":");
  private static final byte[] SEQUENCE = toBytes(",\"sequence\":");
  private static final byte[] LINE_END = toBytes("}\n");

  /** {@code tickSize} and {@code lotSize} are unscaled, or 0 if only a BigDecimal formats them. */
  @SuppressWarnings("ArrayRecordComponent")
  private record SymbolParts(
      long key, byte[] symbol, byte[] contract, Units units, int tickSize, int lotSize) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record LineStart(long key, byte[] bytes) {}

  /**
   * The parts of recent accounts and symbols, for all threads. One venue is exported at a time, so
   * the index alone selects a slot, and the key also has the venue.
   */
  static final class PartCache {
    private final AtomicReferenceArray<LineStart> starts = new AtomicReferenceArray<>(CACHE_SIZE);
    private final AtomicReferenceArray<SymbolParts> symbols =
        new AtomicReferenceArray<>(CACHE_SIZE);
  }

  private final Markets markets;
  private final PartCache cache;
  private final Encoder out = new Encoder();
  private final Int2ObjectHashMap<byte[]> datePartByEpochDay = new Int2ObjectHashMap<>();

  LedgerLines(Markets markets, PartCache cache) {
    this.cache = cache;
    this.markets = markets;
  }

  /** Returns the fields that the first line of each venue has besides those of its event. */
  static byte[] formatLedgerSizes(Markets markets, Map<Integer, Long> lineCountsByVenue) {
    List<String> venueNames = markets.getCatalog().manifest().listVenueNames();
    String names =
        venueNames.stream()
            .map(LedgerLines::quoteText)
            .collect(Collectors.joining(",", ",\"venueNames\":[", "]"));
    String sizes =
        lineCountsByVenue.entrySet().stream()
            .map(
                size ->
                    "{\"venue\":"
                        + quoteText(markets.formatVenue(size.getKey()))
                        + ",\"lineCount\":"
                        + size.getValue()
                        + "}")
            .collect(Collectors.joining(",", ",\"ledgerSizes\":[", "]"));
    return toBytes(venueNames.isEmpty() ? sizes : names + sizes);
  }

  /** Adds a line for each leg. The first line ends with {@code extraFields}. */
  void addEvent(LedgerEvent event, byte[] extraFields) {
    List<IndexedLeg> legs = event.order().legs();
    for (int index = 0; index < legs.size(); index++) {
      addFields(event, legs.get(index));
      out.writeRaw(extraFields, 0, index == 0 ? extraFields.length : 0);
      addBytes(LINE_END);
    }
  }

  /** Writes the lines that were added since the last call. */
  void writeLines(OutputStream target) {
    try {
      target.write(out.getBuffer(), 0, out.getLength());
      out.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private void addFields(LedgerEvent event, IndexedLeg leg) {
    GroupId id = event.order().id();
    addBytes(getLineStart(event.venue(), id.account()));
    addText(id.text());
    if (id.epochDay() != TradeDates.NONE) {
      addBytes(datePartByEpochDay.computeIfAbsent(id.epochDay(), LedgerLines::formatDatePart));
    }
    addNumber(LEG_INDEX, leg.index());
    addBytes(EVENT_PARTS.get(event.event().ordinal()));
    SymbolParts parts = getSymbolParts(leg.leg());
    addBytes(parts.symbol);
    addQuantity(SIDE_PARTS.get(leg.leg().side().ordinal()), leg.leg().quantity(), parts);
    addBytes(parts.contract);
    byte[] fillStart = FIRST_FILL;
    for (int index = 0; index < event.fills().size(); index++) {
      Fill fill = event.fills().get(index);
      if (fill.legIndex() == leg.index()) {
        addQuantity(fillStart, fill.quantity(), parts);
        addPrice(fill.priceTicks(), parts);
        addBytes(FILL_END);
        fillStart = LATER_FILL;
      }
    }
    addNumber(VENUE_MICROS, event.venueMicros());
    addNumber(HOST_MICROS, event.hostMicros());
    if (event.grantedTtlMs() != LeaseTerms.CLUSTER_TTL) {
      addNumber(TTL, event.grantedTtlMs());
    }
    addNumber(SHARD, event.shard());
    addNumber(SEQUENCE, event.sequence());
  }

  private byte[] getLineStart(int venue, int account) {
    long key = ((long) venue << Integer.SIZE) | account;
    LineStart start = cache.starts.get(account % CACHE_SIZE);
    if (start == null || start.key != key) {
      start = new LineStart(key, formatLineStart(venue, account));
      cache.starts.set(account % CACHE_SIZE, start);
    }
    return start.bytes;
  }

  private byte[] formatLineStart(int venue, int account) {
    if (account - Catalog.FIRST_NAMED_INDEX >= markets.getAccounts().listEntries().size()) {
      throw new UncheckedIOException(
          new IOException(
              "account index %d has no name in this host's config: start the venue, which fetches it"
                  .formatted(account)));
    }
    return toBytes(
        "{\"venue\":"
            + quoteText(markets.formatVenue(venue))
            + ",\"account\":"
            + quoteText(markets.formatAccount(account))
            + ",\"groupId\":\"");
  }

  private static byte[] formatDatePart(int epochDay) {
    return toBytes("\",\"tradeDate\":\"" + TradeDates.formatEpochDay(epochDay));
  }

  private SymbolParts getSymbolParts(Leg leg) {
    long key = ((long) leg.venue() << Integer.SIZE) | leg.symbol();
    SymbolParts parts = cache.symbols.get(leg.symbol() % CACHE_SIZE);
    if (parts == null || parts.key != key) {
      parts = formatSymbolParts(key, leg);
      cache.symbols.set(leg.symbol() % CACHE_SIZE, parts);
    }
    return parts;
  }

  private SymbolParts formatSymbolParts(long key, Leg leg) {
    Contract contract = markets.getInstrument(leg).contract();
    Units units = contract.units();
    String contractFields =
        Catalog.isNamed(leg.symbol())
            ? ",\"multiplier\":"
                + quoteText(units.multiplier().toPlainString())
                + ",\"currency\":"
                + quoteText(contract.currency())
            : "";
    return new SymbolParts(
        key,
        toBytes(",\"symbol\":" + quoteText(markets.formatSymbol(leg))),
        toBytes(contractFields + ",\"fills\":["),
        units,
        toUnscaledInt(units.tickSize()),
        units.lotSize().scale() == 0 ? toUnscaledInt(units.lotSize()) : 0);
  }

  private static int toUnscaledInt(BigDecimal unit) {
    return unit.scale() >= 0 && unit.unscaledValue().bitLength() < Integer.SIZE
        ? unit.unscaledValue().intValue()
        : 0;
  }

  private void addQuantity(byte[] prefix, long lots, SymbolParts parts) {
    addBytes(prefix);
    if (parts.lotSize != 0 && isSmallCount(lots)) {
      addDecimal(lots * parts.lotSize, 0);
    } else {
      addText(parts.units.toQuantity(lots).toPlainString());
    }
  }

  private void addPrice(long ticks, SymbolParts parts) {
    addBytes(PRICE);
    if (parts.tickSize != 0 && isSmallCount(ticks)) {
      addDecimal(ticks * parts.tickSize, parts.units.tickSize().scale());
    } else {
      addText(parts.units.toPrice(ticks).toPlainString());
    }
  }

  private static boolean isSmallCount(long count) {
    return count >= 0 && count <= Integer.MAX_VALUE;
  }

  private void addNumber(byte[] prefix, long value) {
    addBytes(prefix);
    if (value >= 0) {
      addDecimal(value, 0);
    } else {
      addText(Long.toString(value));
    }
  }

  /** Like {@link BigDecimal#toPlainString}, for arguments that are not negative. */
  private void addDecimal(long unscaledValue, int scale) {
    int digitCount = Math.max(AsciiEncoding.digitCount(unscaledValue), scale + 1);
    int start = out.claimBytes(digitCount + (scale > 0 ? 1 : 0));
    byte[] buffer = out.getBuffer();
    long remainder = unscaledValue;
    int offset = start + digitCount;
    for (; offset - start >= 2; remainder /= 100) {
      int pairOffset = 2 * (int) (remainder % 100);
      buffer[--offset] = DIGIT_PAIRS[pairOffset + 1];
      buffer[--offset] = DIGIT_PAIRS[pairOffset];
    }
    if (offset > start) {
      buffer[start] = (byte) ('0' + remainder);
    }
    if (scale > 0) {
      int pointOffset = start + digitCount - scale;
      System.arraycopy(buffer, pointOffset, buffer, pointOffset + 1, scale);
      buffer[pointOffset] = '.';
    }
  }

  /** Adds the content of a JSON string. */
  private void addText(String text) {
    byte[] bytes = toBytes(text);
    boolean needsEscapes = false;
    for (byte value : bytes) {
      needsEscapes |= value < ' ' || value == '"' || value == '\\';
    }
    addBytes(needsEscapes ? JsonStringEncoder.getInstance().quoteAsUTF8(text) : bytes);
  }

  private void addBytes(byte[] bytes) {
    out.writeRaw(bytes, 0, bytes.length);
  }

  private static String quoteText(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
