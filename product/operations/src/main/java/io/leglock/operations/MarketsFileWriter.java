package io.leglock.operations;

import com.fasterxml.jackson.databind.node.TextNode;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.MarketEntry;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import java.io.IOException;
import java.io.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Writes the markets that are not retired as YAML, with one line for each entry. */
public final class MarketsFileWriter {
  private MarketsFileWriter() {}

  public static void writeMarkets(Markets markets, Writer out) throws IOException {
    writeList("", "accounts", markets.getAccounts(), out);
    List<Integer> venues =
        IntStream.range(0, markets.getCatalog().venueCount())
            .filter(venue -> markets.getVenueStatus(venue) != TradingStatus.RETIRED)
            .boxed()
            .toList();
    out.write(venues.isEmpty() ? "venues: []\n" : "venues:\n");
    for (int venue : venues) {
      out.write("  - name: " + new TextNode(markets.formatVenue(venue)) + "\n");
      if (markets.getVenueStatus(venue) == TradingStatus.SUSPENDED) {
        out.write("    status: suspended\n");
      }
      writeList("    ", "instruments", markets.getInstruments(venue), out);
    }
  }

  private static void writeList(String indent, String field, MarketTable table, Writer out)
      throws IOException {
    List<MarketEntry> entries =
        table.listEntries().stream()
            .filter(entry -> entry.status() != TradingStatus.RETIRED)
            .toList();
    out.write(indent + field + (entries.isEmpty() ? ": []\n" : ":\n"));
    for (MarketEntry entry : entries) {
      StringJoiner line = new StringJoiner(", ", indent + "  - {", "}\n");
      toFields(entry).forEach((name, value) -> line.add(name + ": " + new TextNode(value)));
      out.write(line.toString());
    }
  }

  private static Map<String, String> toFields(MarketEntry entry) {
    Map<String, String> fields = new LinkedHashMap<>();
    if (entry instanceof Instrument instrument) {
      Contract contract = instrument.contract();
      fields.put("symbol", entry.name());
      fields.put("tickSize", contract.units().tickSize().toPlainString());
      fields.put("lotSize", contract.units().lotSize().toPlainString());
      fields.put("multiplier", contract.units().multiplier().toPlainString());
      fields.put("currency", contract.currency());
      fields.put(
          "referencePrice", contract.units().toPrice(instrument.referenceTicks()).toPlainString());
      if (instrument.collarTicks() != Instrument.NO_COLLAR) {
        fields.put(
            "priceCollar", contract.units().toPrice(instrument.collarTicks()).toPlainString());
      }
      new TreeMap<>(contract.attributes())
          .forEach((field, value) -> fields.put(field.getFieldName(), value));
    } else {
      fields.put("name", entry.name());
    }
    if (entry.status() == TradingStatus.SUSPENDED) {
      fields.put("status", "suspended");
    }
    return fields;
  }
}
