package io.leglock.checker.input;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LedgerSize;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.RecordSink;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.VenueEvent;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON Lines forms of a ledger event and of a client request. */
final class JsonRecords {
  /** The rules keep a set of legs in the bits of a {@code long}. */
  private static final int MAX_LEG_INDEX = Long.SIZE - 1;

  private JsonRecords() {}

  static void parseLedgerLine(JsonFields line, List<String> venueNames, RecordSink sink) {
    sink.addEvent(parseEvent(line, venueNames));
    for (JsonFields size : line.readObjects("ledgerSizes")) {
      sink.addLedgerSize(new LedgerSize(size.readVenue(venueNames), size.readLong("lineCount")));
    }
  }

  private static VenueEvent parseEvent(JsonFields line, List<String> venueNames) {
    OrderLeg leg =
        parseLeg(line, (int) line.readInteger("legIndex", MAX_LEG_INDEX), null, venueNames);
    List<LegFill> fills = new ArrayList<>();
    parseFills(line, leg.index(), fills);
    return new VenueEvent(
        GroupKey.of(line.readText("account"), line.readText("groupId"))
            .withTradeDate(parseTradeDate(line)),
        line.readText("event").equals("DISCARDED")
            ? VenueEvent.Type.EXPIRED
            : line.readEnum("event", VenueEvent.Type.values()),
        leg.venue(),
        line.readOptionalInt("shard", -1),
        line.hasField("sequence") ? line.readLong("sequence") : -1,
        List.of(leg),
        fills,
        line.readLong("hostMicros"),
        line.readOptionalInt("replacedDisk", 0),
        line.readOptionalInt("ttlMs", VenueEvent.CLUSTER_TTL));
  }

  static Request parseRequest(JsonFields line, List<String> venueNames) {
    Request.Kind kind = line.readEnum("kind", Request.Kind.values());
    List<JsonFields> legObjects = line.readObjects("legs");
    if (legObjects.size() > MAX_LEG_INDEX + 1
        || (kind != Request.Kind.STATUS && legObjects.isEmpty())) {
      throw line.createError("legs", "an array of 1 to " + (MAX_LEG_INDEX + 1) + " legs");
    }
    List<OrderLeg> legs = new ArrayList<>();
    List<LegFill> fills = new ArrayList<>();
    for (int index = 0; index < legObjects.size(); index++) {
      JsonFields leg = legObjects.get(index);
      if (kind != Request.Kind.STATUS) {
        legs.add(parseLeg(leg, index, line, venueNames));
      }
      parseFills(leg, index, fills);
    }
    long sentMicros = line.readLong("sentMicros");
    long answeredMicros = line.readLong("answeredMicros");
    if (answeredMicros < sentMicros) {
      throw line.createError("answeredMicros", "at least sentMicros " + sentMicros);
    }
    Request.Result result = line.readEnum("status", Request.Result.values());
    boolean isStreamEvent = kind == Request.Kind.STREAM;
    if (isStreamEvent && result != Request.Result.COMMITTED && result != Request.Result.ABORTED) {
      throw line.createError("status", "COMMITTED or ABORTED in a STREAM record");
    }
    return new Request(
        GroupKey.of(line.readText("account"), line.readText("id"))
            .withTradeDate(parseTradeDate(line)),
        kind,
        line.readOptionalInt("client", 0),
        line.hasField("node") ? line.readName("node", 'C') : -1,
        line.readOptionalInt("shard", -1),
        legs,
        line.hasField("scheduledMicros") ? line.readLong("scheduledMicros") : sentMicros,
        sentMicros,
        answeredMicros,
        result,
        line.hasField("reason") ? line.readText("reason") : "",
        fills,
        line.readOptionalBoolean("lookedUp"),
        isStreamEvent || line.hasField("follows")
            ? line.readName("follows", 'A')
            : Request.NO_ACCOUNT,
        line.hasField("decidedMicros") ? line.readLong("decidedMicros") : Request.NO_TIME);
  }

  static ObjectNode formatRequest(Request request) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("kind", request.kind().name())
            .put("account", request.key().getAccountName())
            .put("id", request.key().getClientId())
            .put("client", request.client());
    if (request.key().tradeDate() != null) {
      line.put("tradeDate", request.key().tradeDate().toString());
    }
    if (request.node() >= 0) {
      line.put("node", "C" + request.node());
    }
    if (request.shard() >= 0) {
      line.put("shard", request.shard());
    }
    line.put("scheduledMicros", request.scheduledMicros())
        .put("sentMicros", request.sentMicros())
        .put("answeredMicros", request.answeredMicros())
        .put("status", request.result().name());
    if (!request.reason().isEmpty()) {
      line.put("reason", request.reason());
    }
    if (request.decidedMicros() != Request.NO_TIME) {
      line.put("decidedMicros", request.decidedMicros());
    }
    if (request.lookedUp()) {
      line.put("lookedUp", true);
    }
    if (request.followedAccount() != Request.NO_ACCOUNT) {
      line.put("follows", Names.formatAccount(request.followedAccount()));
    }
    ArrayNode legs = line.putArray("legs");
    for (OrderLeg leg : request.legs()) {
      if (leg.maxNetCost() != null) {
        line.put("maxNetCost", leg.maxNetCost().toPlainString());
      }
      legs.addObject()
          .put("venue", Names.formatVenue(leg.venue()))
          .put("symbol", leg.symbol())
          .put("side", leg.side().name())
          .putRawValue("quantity", new RawValue(leg.quantity().toPlainString()))
          .put("limitPrice", leg.limitPrice().toPlainString());
    }
    for (LegFill fill : request.fills()) {
      while (legs.size() <= fill.legIndex()) {
        legs.addObject();
      }
      legs.get(fill.legIndex())
          .withArrayProperty("fills")
          .addObject()
          .putRawValue("quantity", new RawValue(fill.quantity().toPlainString()))
          .put("price", fill.price().toPlainString());
    }
    return line;
  }

  private static @Nullable LocalDate parseTradeDate(JsonFields line) {
    try {
      return line.hasField("tradeDate") ? LocalDate.parse(line.readText("tradeDate")) : null;
    } catch (DateTimeParseException e) {
      throw line.createError("tradeDate", "YYYY-MM-DD");
    }
  }

  /** {@code request} is null for a ledger line. */
  private static OrderLeg parseLeg(
      JsonFields leg, int index, @Nullable JsonFields request, List<String> venueNames) {
    return new OrderLeg(
        index,
        leg.readVenue(venueNames),
        Names.normalizeSymbol(leg.readText("symbol")),
        leg.readEnum("side", OrderLeg.Side.values()),
        leg.readDecimal("quantity"),
        request == null ? BigDecimal.ZERO : leg.readDecimal("limitPrice"),
        request != null && request.hasField("maxNetCost")
            ? request.readDecimal("maxNetCost")
            : null,
        request == null && leg.hasField("multiplier")
            ? leg.readDecimal("multiplier")
            : BigDecimal.ONE);
  }

  private static void parseFills(JsonFields leg, int legIndex, List<LegFill> fills) {
    for (JsonFields fill : leg.readObjects("fills")) {
      fills.add(new LegFill(legIndex, fill.readDecimal("quantity"), fill.readDecimal("price")));
    }
  }
}
