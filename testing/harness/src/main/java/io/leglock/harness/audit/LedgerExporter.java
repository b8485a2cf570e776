package io.leglock.harness.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.gateway.json.GroupJson;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.commit.LeaseTerms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes ledgers as JSON Lines, with one line for each leg and event. The first line of each venue
 * declares the size of every ledger, so that the checker detects a truncated copy.
 */
public final class LedgerExporter {
  private final JsonGenerator json;
  private final Markets markets;
  private final Map<Integer, Long> lineCountsByVenue = new TreeMap<>();
  private final Set<Integer> startedVenues = new HashSet<>();

  private LedgerExporter(JsonGenerator json, Markets markets) {
    this.markets = markets;
    this.json = json;
  }

  public static void exportLedgers(
      List<StoredLedger> ledgers, @Nullable LocalDate tradeDate, Markets markets, Writer out)
      throws IOException {
    exportLedgers(ledgers, tradeDate, /* skipsDamage= */ false, markets, out);
  }

  /** A running venue can append between the two passes, so a declared size is a lower bound. */
  public static void exportLedgers(
      List<StoredLedger> ledgers,
      @Nullable LocalDate tradeDate,
      boolean skipsDamage,
      Markets markets,
      Writer out)
      throws IOException {
    if (!skipsDamage) {
      for (StoredLedger ledger : ledgers) {
        ledger.requireNoGap();
      }
    }
    LedgerExporter exporter =
        new LedgerExporter(
            GroupJson.FACTORY.copy().setRootValueSeparator(null).createGenerator(out), markets);
    List<LedgerSegment> segments = LedgerSegment.listSegments(ledgers);
    for (LedgerSegment segment : segments) {
      segment.readEvents(
          tradeDate,
          skipsDamage,
          event ->
              exporter.lineCountsByVenue.merge(
                  event.venue(), (long) event.order().legs().size(), Long::sum));
    }
    for (LedgerSegment segment : segments) {
      segment.readEvents(tradeDate, skipsDamage, exporter::writeEvent);
    }
    exporter.json.flush();
  }

  private void writeEvent(LedgerEvent event) {
    try {
      for (IndexedLeg leg : event.order().legs()) {
        writeLine(event, leg);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeLedgerSizes() throws IOException {
    List<String> venueNames = markets.getCatalog().manifest().listVenueNames();
    if (!venueNames.isEmpty()) {
      json.writeFieldName("venueNames");
      json.writeArray(venueNames.toArray(String[]::new), 0, venueNames.size());
    }
    json.writeArrayFieldStart("ledgerSizes");
    for (Map.Entry<Integer, Long> size : lineCountsByVenue.entrySet()) {
      json.writeStartObject();
      json.writeStringField("venue", markets.formatVenue(size.getKey()));
      json.writeNumberField("lineCount", size.getValue());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeLine(LedgerEvent event, IndexedLeg leg) throws IOException {
    int account = event.order().id().account();
    if (account - Catalog.FIRST_NAMED_INDEX >= markets.getAccounts().listEntries().size()) {
      throw new IOException(
          "account index %d has no name in this host's config: start the venue, which fetches it"
              .formatted(account));
    }
    json.writeStartObject();
    json.writeStringField("venue", markets.formatVenue(event.venue()));
    json.writeStringField("account", markets.formatAccount(account));
    json.writeStringField("groupId", event.order().id().text());
    if (event.order().id().epochDay() != TradeDates.NONE) {
      json.writeStringField("tradeDate", TradeDates.formatEpochDay(event.order().id().epochDay()));
    }
    json.writeNumberField("legIndex", leg.index());
    json.writeStringField("event", event.event().name());
    json.writeStringField("symbol", markets.formatSymbol(leg.leg()));
    json.writeStringField("side", leg.leg().side().name());
    json.writeNumberField("quantity", markets.getQuantity(leg.leg()));
    Contract contract = markets.getInstrument(leg.leg()).contract();
    if (Catalog.isNamed(leg.leg().symbol())) {
      json.writeStringField("multiplier", contract.units().multiplier().toPlainString());
      json.writeStringField("currency", contract.currency());
    }
    json.writeArrayFieldStart("fills");
    for (Fill fill : event.fills()) {
      if (fill.legIndex() == leg.index()) {
        json.writeStartObject();
        json.writeNumberField("quantity", contract.units().toQuantity(fill.quantity()));
        json.writeStringField("price", contract.units().toPrice(fill.priceTicks()).toPlainString());
        json.writeEndObject();
      }
    }
    json.writeEndArray();
    json.writeNumberField("venueMicros", event.venueMicros());
    json.writeNumberField("hostMicros", event.hostMicros());
    if (event.grantedTtlMs() != LeaseTerms.CLUSTER_TTL) {
      json.writeNumberField("ttlMs", event.grantedTtlMs());
    }
    json.writeNumberField("shard", event.shard());
    json.writeNumberField("sequence", event.sequence());
    if (startedVenues.add(event.venue())) {
      writeLedgerSizes();
    }
    json.writeEndObject();
    json.writeRaw('\n');
  }
}
