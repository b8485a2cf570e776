package io.leglock.harness.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerGap;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.storage.log.MemoryLog;
import io.leglock.storage.log.SegmentRewriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the exporter with a JSON library's output for the same events. */
class LedgerExporterTest {
  private static final ObjectMapper JSON =
      JsonMapper.builder().enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN).build();
  private static final List<Instrument> INSTRUMENTS =
      Stream.of("0.00000001", "0.25", "1", "100", "12345678901.5")
          .map(LedgerExporterTest::createInstrument)
          .toList();
  private static final Markets MARKETS =
      Markets.of(new Catalog(2, 10, 10), Map.of())
          .withTables(
              MarketTable.EMPTY,
              Stream.of("V00", "V01")
                  .map(
                      name ->
                          new Markets.Listing(
                              name, TradingStatus.ACTIVE, MarketTable.of(INSTRUMENTS)))
                  .toList());

  @TempDir private Path root;
  private final Random random = new Random(1);

  @Test
  void writesTheEventsOfManyBatchesInOrder() throws IOException {
    List<StoredLedger> ledgers = List.of(writeLedger(0, 10_000), writeLedger(1, 100));
    ByteArrayOutputStream out = new ByteArrayOutputStream();

    LedgerExporter.exportLedgers(ledgers, null, false, MARKETS, out);

    assertThat(out.toString(StandardCharsets.UTF_8).lines().toList())
        .hasSizeGreaterThan(25_000)
        .isEqualTo(formatExpectedLines(ledgers));
  }

  @Test
  void stopsAtAFailedWrite() throws IOException {
    List<StoredLedger> ledgers = List.of(writeLedger(0, 10));
    OutputStream closedStream = OutputStream.nullOutputStream();
    closedStream.close();

    assertThatThrownBy(
            () -> LedgerExporter.exportLedgers(ledgers, null, false, MARKETS, closedStream))
        .hasRootCauseMessage("Stream closed");
  }

  @Test
  void refusesADateThatTheShardsDroppedDuringABackfill() throws IOException {
    LocalDate date = LocalDate.of(2027, 1, 8);
    LedgerGap filledGap =
        new LedgerGap(0, 1, List.of(), 0, 9, 9, List.of(), List.of(TradeDates.toEpochDay(date)));
    List<StoredLedger> ledgers = List.of(writeLedger(0, 100, List.of(filledGap)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();

    for (LocalDate selectedDate : Arrays.asList(date, null)) {
      assertThatThrownBy(
              () -> LedgerExporter.exportLedgers(ledgers, selectedDate, false, MARKETS, out))
          .hasMessageContaining("dropped tradeDate 2027-01-08 during a backfill of V00");
    }
    LedgerExporter.exportLedgers(ledgers, date.plusDays(1), false, MARKETS, out);
    assertThat(out.size()).isZero();

    LedgerRetention.hideTradeDate(
        ledgers.get(0),
        date,
        () -> LedgerExporter.exportLedgers(ledgers, date, true, MARKETS, out));
    assertThat(out.toString(StandardCharsets.UTF_8)).contains("2027-01-08");
    out.reset();
    LedgerExporter.exportLedgers(ledgers, null, false, MARKETS, out);
    assertThat(out.toString(StandardCharsets.UTF_8)).isNotEmpty().doesNotContain("2027-01-08");
  }

  private static Instrument createInstrument(String size) {
    BigDecimal unit = new BigDecimal(size);
    Contract contract = new Contract(new Units(unit, unit, unit), "USD", Map.of());
    return new Instrument("X" + size, contract, 1, 0, TradingStatus.ACTIVE);
  }

  private StoredLedger writeLedger(int venue, int groupCount) throws IOException {
    return writeLedger(venue, groupCount, List.of());
  }

  /** Only the first segment has {@code gaps}. */
  private StoredLedger writeLedger(int venue, int groupCount, List<LedgerGap> gaps)
      throws IOException {
    MemoryLog log = new MemoryLog();
    LedgerWriter writer =
        new LedgerWriter(venue, log, () -> random.nextLong(1L << 51), () -> random.nextInt());
    writer.appendCheckpoint(
        () -> writer.appendWatermark(0, HistoryMark.NONE, WatermarkExceptions.NONE, gaps));
    for (int sequence = 0; sequence < groupCount; sequence++) {
      writer.setGrantedTtlMs(random.nextInt(2) * 500);
      writer.recordTime(0);
      writer.appendTerms(EntryType.RESERVED, sequence % 12, sequence, drawTerms(venue));
      EntryType lastEntry = random.nextBoolean() ? EntryType.EXECUTED : EntryType.EXPIRED;
      writer.appendKey(lastEntry, sequence % 12, sequence);
      if (sequence % 3_000 == 50) {
        writer.startSegment(() -> {});
      }
    }
    writer.flush();
    log.completeSync();
    StoredLedger ledger =
        new StoredLedger(Files.createDirectories(root.resolve(venue + "/ledger")), "test", venue);
    MemoryLog storedLog = log.copy();
    for (long segment : storedLog.listSegments()) {
      SegmentRewriter file = new SegmentRewriter(ledger.directory(), ledger.getLabel(), segment);
      storedLog.readSegment(segment, record -> file.addRecord(record.readRemainingBytes()));
      file.replaceSegment();
    }
    return ledger;
  }

  private LockTerms drawTerms(int venue) {
    String text =
        random.nextBoolean()
            ? new UUID(random.nextLong(), random.nextLong()).toString()
            : "id" + (char) random.nextInt(128);
    GroupId id =
        new GroupId(random.nextInt(10), text)
            .withTradeDate(random.nextBoolean() ? null : LocalDate.of(2027, 1, 8));
    List<IndexedLeg> legs = new ArrayList<>();
    List<Fill> fills = new ArrayList<>();
    for (int index = random.nextInt(2); index < 2; index++) {
      int instrument = random.nextInt(-1, INSTRUMENTS.size());
      int symbol = instrument < 0 ? 3 : Catalog.FIRST_NAMED_INDEX + instrument;
      long ticks = random.nextLong(instrument < 0 ? 1 : -100, 2L << random.nextInt(40));
      long lots = 1 + random.nextLong(1L << random.nextInt(31));
      Side side = List.of(Side.values()).get(random.nextInt(Side.values().length));
      legs.add(new IndexedLeg(index, new Leg(venue, symbol, side, lots + 1, ticks)));
      fills.addAll(List.of(new Fill(index, lots, ticks), new Fill(index, 1, ticks)));
    }
    return new LockTerms(new VenueOrder(id, legs), fills, List.of(0, 1));
  }

  private static List<String> formatExpectedLines(List<StoredLedger> ledgers) throws IOException {
    List<Map<String, Object>> lines = new ArrayList<>();
    List<Map<String, Object>> sizes = new ArrayList<>();
    for (StoredLedger ledger : ledgers) {
      int firstIndex = lines.size();
      ledger.readEvents(
          event -> event.order().legs().forEach(leg -> lines.add(createLine(event, leg))));
      sizes.add(toMap("venue", ledger.getVenueName(), "lineCount", lines.size() - firstIndex));
      lines.get(firstIndex).putAll(toMap("venueNames", List.of("V00", "V01")));
      lines.get(firstIndex).put("ledgerSizes", sizes);
    }
    List<String> texts = new ArrayList<>();
    for (Map<String, Object> line : lines) {
      texts.add(JSON.writeValueAsString(line));
    }
    return texts;
  }

  private static Map<String, Object> createLine(LedgerEvent event, IndexedLeg indexedLeg) {
    GroupId id = event.order().id();
    Leg leg = indexedLeg.leg();
    Units units = MARKETS.getUnits(leg);
    Map<String, Object> line = toMap("venue", MARKETS.formatVenue(event.venue()));
    line.putAll(toMap("account", MARKETS.formatAccount(id.account()), "groupId", id.text()));
    line.compute("tradeDate", (key, old) -> id.tradeDate() == null ? null : "2027-01-08");
    line.putAll(toMap("legIndex", indexedLeg.index(), "event", event.event()));
    line.putAll(toMap("symbol", MARKETS.formatSymbol(leg), "side", leg.side()));
    line.put("quantity", MARKETS.getQuantity(leg));
    if (Catalog.isNamed(leg.symbol())) {
      line.putAll(toMap("multiplier", units.multiplier().toPlainString(), "currency", "USD"));
    }
    line.put(
        "fills",
        event.fills().stream()
            .filter(fill -> fill.legIndex() == indexedLeg.index())
            .map(
                fill ->
                    toMap(
                        "quantity",
                        units.toQuantity(fill.quantity()),
                        "price",
                        units.toPrice(fill.priceTicks()).toPlainString()))
            .toList());
    line.putAll(toMap("venueMicros", event.venueMicros(), "hostMicros", event.hostMicros()));
    line.compute("ttlMs", (key, old) -> event.grantedTtlMs() == 500 ? 500 : null);
    line.putAll(toMap("shard", event.shard(), "sequence", event.sequence()));
    return line;
  }

  private static Map<String, Object> toMap(Object... keysAndValues) {
    Map<String, Object> map = new LinkedHashMap<>();
    for (int index = 0; index < keysAndValues.length; index += 2) {
      map.put((String) keysAndValues[index], keysAndValues[index + 1]);
    }
    return map;
  }
}
