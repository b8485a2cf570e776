package io.leglock.gateway.json;

import static io.leglock.gateway.json.JsonFields.readDecimal;
import static io.leglock.gateway.json.JsonFields.readInteger;
import static io.leglock.gateway.json.JsonFields.readString;
import static io.leglock.gateway.json.JsonFields.requirePresent;
import static io.leglock.gateway.json.JsonFields.requireToken;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.SerializedString;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillTotal;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.JsonErrors;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of groups and their statuses, for HTTP, the command line and trace files. Reading
 * checks the syntax of each field; {@code Markets.validateGroup} checks the group against a
 * cluster.
 */
public final class GroupJson {
  /** Rejects duplicate fields, because two values for one quantity are ambiguous. */
  public static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .streamReadConstraints(StreamReadConstraints.builder().maxNameLength(256).build())
          .build();

  private static final long MAX_AT_MICROS = Duration.ofDays(365).toNanos() / 1_000;

  /** Always has three decimal places, so that times sort as text. */
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  // The names that each leg repeats are encoded once, since an export writes millions.
  private static final SerializedString VENUE = new SerializedString("venue");
  private static final SerializedString SYMBOL = new SerializedString("symbol");
  private static final SerializedString SIDE = new SerializedString("side");
  private static final SerializedString QUANTITY = new SerializedString("quantity");
  private static final SerializedString LIMIT_PRICE = new SerializedString("limitPrice");
  private static final SerializedString FILLED_QUANTITY = new SerializedString("filledQuantity");
  private static final SerializedString AVERAGE_PRICE = new SerializedString("averagePrice");
  private static final SerializedString PRICE = new SerializedString("price");
  private static final SerializedString FILLS = new SerializedString("fills");

  private GroupJson() {}

  /** Reads a document of exactly one group. Any defect is an {@link InvalidGroupException}. */
  public static GroupRequest readRequest(byte[] json, Markets markets) {
    try (JsonParser parser = FACTORY.createParser(json)) {
      GroupRequest request = readRequest(parser, markets);
      if (parser.nextToken() != null) {
        throw JsonFields.createError(parser, "the content after the group", "nothing");
      }
      return request;
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String position = location == null ? "" : " (" + location.offsetDescription() + ")";
      throw new InvalidGroupException(
          "malformed JSON" + position + ": " + JsonErrors.describeCause(e));
    } catch (IOException e) {
      throw new InvalidGroupException("malformed JSON: " + e.getMessage());
    }
  }

  /**
   * Reads the group that starts at the parser's current token, or at the first token of a new
   * parser, and leaves the parser on the group's closing brace.
   */
  public static GroupRequest readRequest(JsonParser parser, Markets markets) throws IOException {
    if (!parser.hasCurrentToken()) {
      parser.nextToken();
    }
    requireToken(parser, JsonToken.START_OBJECT, "the group", "an object");
    JsonStreamContext parent = parser.getParsingContext().getParent();
    try {
      return readGroupFields(parser, markets);
    } catch (JsonProcessingException e) {
      String path = formatPath(parser.getParsingContext(), parent);
      throw new JsonParseException(
          parser,
          JsonErrors.describeCause(e) + (path.isEmpty() ? "" : " near " + path),
          parser.currentLocation(),
          e);
    }
  }

  /** Returns the path from {@code root} to the latest field, such as {@code legs[1].quantity}. */
  private static String formatPath(JsonStreamContext context, JsonStreamContext root) {
    if (context.getNestingDepth() <= root.getNestingDepth()) {
      return "";
    }
    String path = formatPath(context.getParent(), root);
    if (context.inArray()) {
      return path + "[" + context.getCurrentIndex() + "]";
    }
    String separator = path.isEmpty() ? "" : ".";
    return context.hasCurrentName() ? path + separator + context.getCurrentName() : path;
  }

  private static GroupRequest readGroupFields(JsonParser parser, Markets markets)
      throws IOException {
    String id = null;
    String account = null;
    LocalDate tradeDate = null;
    List<Leg> legs = null;
    Duration timeout = null;
    Long atMicros = null;
    BigDecimal maxNetCost = null;
    String tag = "";
    for (String field = readFieldName(parser); field != null; field = readFieldName(parser)) {
      switch (field) {
        case "id" -> id = readString(parser, field);
        case "account" -> account = readString(parser, field);
        case "tradeDate" -> tradeDate = TradeDates.parseDate(readString(parser, field));
        case "legs" -> legs = readLegs(parser, markets);
        case "timeoutMs" ->
            timeout = Duration.ofMillis(readInteger(parser, field, 1, GroupRequest.MAX_TIMEOUT_MS));
        case "maxNetCost" -> maxNetCost = readDecimal(parser, field);
        case "tag" -> tag = readString(parser, field);
        case "atMicros" -> atMicros = readInteger(parser, field, 0, MAX_AT_MICROS);
        default ->
            throw createUnknownFieldError(
                field, "id, account, tradeDate, timeoutMs, maxNetCost, tag or legs");
      }
    }
    Group group =
        markets.createGroup(
            requirePresent(account, "account"),
            requirePresent(id, "id"),
            requirePresent(legs, "legs"));
    return new GroupRequest(
        group.withTradeDate(tradeDate).withMaxNetCost(maxNetCost), timeout, atMicros, tag);
  }

  public static void writeRequest(JsonGenerator out, GroupRequest request, Markets markets)
      throws IOException {
    out.writeStartObject();
    if (request.atMicros() != null) {
      out.writeNumberField("atMicros", request.atMicros());
    }
    writeId(out, request.group().id(), markets);
    if (request.timeout() != null) {
      out.writeNumberField("timeoutMs", request.timeout().toMillis());
    }
    writeLegs(out, request.group(), null, request.toOrderDetails(), markets);
    out.writeEndObject();
  }

  /** Writes a group with its outcome. */
  public static void writeStatus(JsonGenerator out, Group group, Outcome outcome, Markets markets)
      throws IOException {
    out.writeStartObject();
    writeStatusFields(out, group, outcome, markets);
    out.writeEndObject();
  }

  /** Like {@link #writeStatus}, within an object that the caller has started. */
  public static void writeStatusFields(
      JsonGenerator out, Group group, Outcome outcome, Markets markets) throws IOException {
    writeStatusFields(out, group, outcome, outcome.getOrderDetails(), markets);
  }

  /** Writes the group as PENDING if {@code outcome} is null. */
  public static void writeStatusFields(
      JsonGenerator out,
      Group group,
      @Nullable Outcome outcome,
      OrderDetails details,
      Markets markets)
      throws IOException {
    AbortReason reason = outcome == null ? null : outcome.abortReason();
    writeId(out, group.id(), markets);
    if (reason == null) {
      out.writeStringField("status", outcome == null ? "PENDING" : "COMMITTED");
      out.writeNullField("reason");
    } else {
      out.writeStringField("status", "ABORTED");
      writeReason(out, reason, markets);
    }
    if (outcome != null) {
      writeProvenance(out, outcome);
    }
    if (group.maxNetCost() != null
        && outcome != null
        && outcome.isCommitted()
        && IntStream.range(0, group.legs().size()).noneMatch(outcome::hasLostFills)) {
      out.writeStringField("netCost", group.computeNetCost(outcome.fills()).toPlainString());
    }
    writeLegs(out, group, outcome == null ? List.of() : outcome.fills(), details, markets);
  }

  private static void writeReason(JsonGenerator out, AbortReason reason, Markets markets)
      throws IOException {
    out.writeStringField("reason", markets.formatReason(reason));
    out.writeStringField("reasonCode", reason.code().name());
    if (reason.legIndex() >= 0) {
      out.writeNumberField("reasonLegIndex", reason.legIndex());
    }
    if (reason.availableQuantity() != null) {
      out.writeFieldName("availableQuantity");
      writeQuantity(out, reason.availableQuantity());
    }
    if (reason.quotedNetCost() != null) {
      out.writeStringField("quotedNetCost", reason.quotedNetCost().toPlainString());
    }
  }

  /**
   * Advances to the value of the next field. Null is invalid, since JavaScript writes NaN as null.
   */
  private static @Nullable String readFieldName(JsonParser parser) throws IOException {
    String field = parser.nextFieldName();
    if (field != null) {
      parser.nextToken();
    }
    return field;
  }

  private static List<Leg> readLegs(JsonParser parser, Markets markets) throws IOException {
    requireToken(parser, JsonToken.START_ARRAY, "legs", "an array");
    List<Leg> legs = new ArrayList<>(Group.MAX_LEG_COUNT);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (!parser.hasToken(JsonToken.START_OBJECT)) {
        throw JsonFields.createError(parser, "legs[" + legs.size() + "]", "an object");
      }
      try {
        legs.add(readLeg(parser, markets));
      } catch (InvalidGroupException e) {
        throw e.withLegIndex(legs.size());
      }
    }
    return legs;
  }

  private static Leg readLeg(JsonParser parser, Markets markets) throws IOException {
    String venue = null;
    String symbol = null;
    Side side = null;
    BigDecimal quantity = null;
    BigDecimal limitPrice = null;
    for (String field = readFieldName(parser); field != null; field = readFieldName(parser)) {
      switch (field) {
        case "venue" -> venue = readString(parser, field);
        case "symbol" -> symbol = readString(parser, field);
        case "side" -> side = readSide(parser);
        case "quantity" -> quantity = readDecimal(parser, field);
        case "limitPrice" -> limitPrice = readDecimal(parser, field);
        default ->
            throw createUnknownFieldError(field, "venue, symbol, side, quantity or limitPrice");
      }
    }
    return markets.createLeg(
        requirePresent(venue, "venue"),
        requirePresent(symbol, "symbol"),
        requirePresent(side, "side"),
        requirePresent(quantity, "quantity"),
        requirePresent(limitPrice, "limitPrice"));
  }

  private static Side readSide(JsonParser parser) throws IOException {
    return switch (readString(parser, "side").toUpperCase(Locale.ROOT)) {
      case "BUY" -> Side.BUY;
      case "SELL" -> Side.SELL;
      case "SELL_SHORT" -> Side.SELL_SHORT;
      case "SELL_SHORT_EXEMPT" -> Side.SELL_SHORT_EXEMPT;
      default ->
          throw JsonFields.createError(
              parser, "side", "BUY, SELL, SELL_SHORT or SELL_SHORT_EXEMPT");
    };
  }

  private static InvalidGroupException createUnknownFieldError(String field, String expected) {
    return new InvalidGroupException(field + " is an unknown field: expected " + expected);
  }

  /** Writes the fields that identify a group. */
  public static void writeId(JsonGenerator out, GroupId id, Markets markets) throws IOException {
    out.writeStringField("id", id.text());
    out.writeStringField("account", markets.formatAccount(id.account()));
    if (id.epochDay() != TradeDates.NONE) {
      out.writeStringField("tradeDate", TradeDates.formatEpochDay(id.epochDay()));
    }
  }

  private static void writeProvenance(JsonGenerator out, Outcome outcome) throws IOException {
    Instant decidedAt = outcome.getDecidedAt();
    if (decidedAt != null) {
      out.writeStringField("decidedAt", TIME_FORMAT.format(decidedAt));
    }
    if (outcome.getSubmittedBy() != null) {
      out.writeStringField("submittedBy", outcome.getSubmittedBy());
    }
  }

  private static void writeLegs(
      JsonGenerator out,
      Group group,
      @Nullable List<Fill> fills,
      OrderDetails details,
      Markets markets)
      throws IOException {
    if (group.maxNetCost() != null) {
      out.writeStringField("maxNetCost", group.maxNetCost().toPlainString());
    }
    if (!details.tag().isEmpty()) {
      out.writeStringField("tag", details.tag());
    }
    out.writeArrayFieldStart("legs");
    for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
      if (fills != null && FillTotal.isLostLeg(fills, legIndex)) {
        // A filledQuantity of 0 would deny its trade.
        continue;
      }
      Leg leg = group.legs().get(legIndex);
      out.writeStartObject();
      out.writeFieldName(VENUE);
      out.writeString(markets.formatVenue(leg.venue()));
      out.writeFieldName(SYMBOL);
      out.writeString(markets.formatSymbol(leg));
      out.writeFieldName(SIDE);
      out.writeString(leg.side().name());
      out.writeFieldName(QUANTITY);
      writeQuantity(out, markets.getQuantity(leg));
      if (!(details.isUnpriced(legIndex) && group.isNetPriced(leg))) {
        out.writeFieldName(LIMIT_PRICE);
        writePrice(out, markets.getLimitPrice(leg));
      }
      if (fills != null) {
        writeFills(out, legIndex, fills);
      }
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  private static void writeFills(JsonGenerator out, int legIndex, List<Fill> fills)
      throws IOException {
    FillTotal total = FillTotal.sumLegFills(fills, legIndex);
    out.writeFieldName(FILLED_QUANTITY);
    writeQuantity(out, total.quantity());
    if (total.fillCount() > 0) {
      out.writeFieldName(AVERAGE_PRICE);
      writePrice(out, total.computeAveragePrice());
    }
    out.writeFieldName(FILLS);
    out.writeStartArray();
    for (Fill fill : fills) {
      if (fill.legIndex() == legIndex) {
        out.writeStartObject();
        out.writeFieldName(QUANTITY);
        writeQuantity(out, fill.getQuantity());
        out.writeFieldName(PRICE);
        writePrice(out, fill.getPrice());
        out.writeEndObject();
      }
    }
    out.writeEndArray();
  }

  /** {@code toString} is faster, and uses no exponent at these scales. */
  private static void writePrice(JsonGenerator out, BigDecimal price) throws IOException {
    out.writeString(
        price.scale() >= 0 && price.scale() <= 6 ? price.toString() : price.toPlainString());
  }

  private static void writeQuantity(JsonGenerator out, BigDecimal quantity) throws IOException {
    if (quantity.scale() == 0 && quantity.precision() <= 18) {
      out.writeNumber(quantity.longValue());
    } else {
      out.writeNumber(quantity);
    }
  }
}
