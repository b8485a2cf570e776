package io.leglock.checker.input;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LedgerSize;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.RecordSink;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.VenueEvent;
import java.util.ArrayList;
import java.util.List;

/** The JSON Lines forms of a ledger event and of a client request. */
final class JsonRecords {
  /** The rules keep a set of legs in the bits of a {@code long}. */
  private static final int MAX_LEG_INDEX = Long.SIZE - 1;

  private enum Side {
    BUY,
    SELL
  }

  private JsonRecords() {}

  static void parseLedgerLine(JsonFields line, RecordSink sink) {
    sink.addEvent(parseEvent(line));
    for (JsonFields size : line.readObjects("ledgerSizes")) {
      sink.addLedgerSize(new LedgerSize(size.readName("venue", 'V'), size.readLong("lineCount")));
    }
  }

  private static VenueEvent parseEvent(JsonFields line) {
    OrderLeg leg = parseLeg(line, (int) line.readInteger("legIndex", MAX_LEG_INDEX), 0);
    List<LegFill> fills = new ArrayList<>();
    parseFills(line, leg.index(), fills);
    return new VenueEvent(
        new GroupKey(line.readName("account", 'A'), line.readText("groupId")),
        line.readEnum("event", VenueEvent.Type.values()),
        leg.venue(),
        line.readOptionalInt("shard", -1),
        line.hasField("sequence") ? line.readLong("sequence") : -1,
        List.of(leg),
        fills,
        line.readLong("hostMicros"),
        line.readOptionalInt("replacedDisk", 0));
  }

  static Request parseRequest(JsonFields line) {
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
        legs.add(parseLeg(leg, index, leg.readPriceTicks("limitPrice")));
      }
      parseFills(leg, index, fills);
    }
    long sentMicros = line.readLong("sentMicros");
    long answeredMicros = line.readLong("answeredMicros");
    if (answeredMicros < sentMicros) {
      throw line.createError("answeredMicros", "at least sentMicros " + sentMicros);
    }
    return new Request(
        new GroupKey(line.readName("account", 'A'), line.readText("id")),
        kind,
        line.readOptionalInt("client", 0),
        line.hasField("node") ? line.readName("node", 'C') : -1,
        line.readOptionalInt("shard", -1),
        legs,
        line.hasField("scheduledMicros") ? line.readLong("scheduledMicros") : sentMicros,
        sentMicros,
        answeredMicros,
        line.readEnum("status", Request.Result.values()),
        line.hasField("reason") ? line.readText("reason") : "",
        fills);
  }

  static ObjectNode formatRequest(Request request) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("kind", request.kind().name())
            .put("account", Names.formatAccount(request.key().account()))
            .put("id", request.key().id())
            .put("client", request.client());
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
    ArrayNode legs = line.putArray("legs");
    for (OrderLeg leg : request.legs()) {
      legs.addObject()
          .put("venue", Names.formatVenue(leg.venue()))
          .put("symbol", Names.formatSymbol(leg.symbol()))
          .put("side", Names.formatSide(leg.buy()))
          .put("quantity", leg.quantity())
          .put("limitPrice", Names.formatPrice(leg.limitTicks()));
    }
    for (LegFill fill : request.fills()) {
      while (legs.size() <= fill.legIndex()) {
        legs.addObject();
      }
      legs.get(fill.legIndex())
          .withArrayProperty("fills")
          .addObject()
          .put("quantity", fill.quantity())
          .put("price", Names.formatPrice(fill.priceTicks()));
    }
    return line;
  }

  private static OrderLeg parseLeg(JsonFields leg, int index, long limitTicks) {
    return new OrderLeg(
        index,
        leg.readName("venue", 'V'),
        leg.readName("symbol", 'S'),
        leg.readEnum("side", Side.values()) == Side.BUY,
        leg.readLong("quantity"),
        limitTicks);
  }

  private static void parseFills(JsonFields leg, int legIndex, List<LegFill> fills) {
    for (JsonFields fill : leg.readObjects("fills")) {
      fills.add(new LegFill(legIndex, fill.readLong("quantity"), fill.readPriceTicks("price")));
    }
  }
}
