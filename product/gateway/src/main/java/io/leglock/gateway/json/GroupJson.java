package io.leglock.gateway.json;

import static io.leglock.gateway.json.JsonFields.readDecimal;
import static io.leglock.gateway.json.JsonFields.readInteger;
import static io.leglock.gateway.json.JsonFields.readString;
import static io.leglock.gateway.json.JsonFields.requirePresent;
import static io.leglock.gateway.json.JsonFields.requireToken;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.group.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of groups and their statuses, for HTTP, the command line and trace files. Reading
 * checks the syntax of each field; {@code Catalog.validateGroup} checks the group against a
 * cluster.
 */
public final class GroupJson {
  /** Rejects duplicate fields, because two values for one quantity are ambiguous. */
  public static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(StreamReadConstraints.builder().maxNameLength(256).build())
          .build();

  private static final long MAX_AT_MICROS = Duration.ofDays(365).toNanos() / 1_000;

  private GroupJson() {}

  /** Reads a document of exactly one group. Any defect is an {@link InvalidGroupException}. */
  public static GroupRequest readRequest(byte[] json) {
    try (JsonParser parser = FACTORY.createParser(json)) {
      GroupRequest request = readRequest(parser);
      if (parser.nextToken() != null) {
        throw JsonFields.createError(parser, "the content after the group", "nothing");
      }
      return request;
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String position = location == null ? "" : " (" + location.offsetDescription() + ")";
      throw new InvalidGroupException("malformed JSON" + position + ": " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new InvalidGroupException("malformed JSON: " + e.getMessage());
    }
  }

  /**
   * Reads the group that starts at the parser's current token, or at the first token of a new
   * parser, and leaves the parser on the group's closing brace.
   */
  public static GroupRequest readRequest(JsonParser parser) throws IOException {
    if (!parser.hasCurrentToken()) {
      parser.nextToken();
    }
    requireToken(parser, JsonToken.START_OBJECT, "the group", "an object");
    String id = null;
    String account = null;
    List<Leg> legs = null;
    Duration timeout = null;
    Long atMicros = null;
    for (String field = readFieldName(parser); field != null; field = readFieldName(parser)) {
      switch (field) {
        case "id" -> id = readString(parser, field);
        case "account" -> account = readName(parser, field);
        case "legs" -> legs = readLegs(parser);
        case "timeoutMs" ->
            timeout = Duration.ofMillis(readInteger(parser, field, 1, GroupRequest.MAX_TIMEOUT_MS));
        case "atMicros" -> atMicros = readInteger(parser, field, 0, MAX_AT_MICROS);
        default -> throw createUnknownFieldError(field, "id, account, timeoutMs or legs");
      }
    }
    Group group =
        Group.of(
            requirePresent(account, "account"),
            requirePresent(id, "id"),
            requirePresent(legs, "legs"));
    return new GroupRequest(group, timeout, atMicros);
  }

  public static void writeRequest(JsonGenerator out, GroupRequest request) throws IOException {
    out.writeStartObject();
    if (request.atMicros() != null) {
      out.writeNumberField("atMicros", request.atMicros());
    }
    writeId(out, request.group());
    if (request.timeout() != null) {
      out.writeNumberField("timeoutMs", request.timeout().toMillis());
    }
    writeLegs(out, request.group(), null);
    out.writeEndObject();
  }

  /** Writes a group with its outcome, or as PENDING if {@code outcome} is null. */
  public static void writeStatus(JsonGenerator out, Group group, @Nullable Outcome outcome)
      throws IOException {
    AbortReason reason = outcome == null ? null : outcome.abortReason();
    out.writeStartObject();
    writeId(out, group);
    if (reason == null) {
      out.writeStringField("status", outcome == null ? "PENDING" : "COMMITTED");
      out.writeNullField("reason");
    } else {
      out.writeStringField("status", "ABORTED");
      out.writeStringField("reason", reason.toString());
      out.writeStringField("reasonCode", reason.code().name());
      if (reason.legIndex() >= 0) {
        out.writeNumberField("reasonLegIndex", reason.legIndex());
      }
    }
    writeLegs(out, group, outcome == null ? List.of() : outcome.fills());
    out.writeEndObject();
  }

  /** Advances to the value of the next field. A field whose value is null counts as absent. */
  private static @Nullable String readFieldName(JsonParser parser) throws IOException {
    String field = parser.nextFieldName();
    while (field != null && parser.nextToken() == JsonToken.VALUE_NULL) {
      field = parser.nextFieldName();
    }
    return field;
  }

  private static List<Leg> readLegs(JsonParser parser) throws IOException {
    requireToken(parser, JsonToken.START_ARRAY, "legs", "an array");
    List<Leg> legs = new ArrayList<>(Group.MAX_LEG_COUNT);
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (!parser.hasToken(JsonToken.START_OBJECT)) {
        throw JsonFields.createError(parser, "legs[" + legs.size() + "]", "an object");
      }
      try {
        legs.add(readLeg(parser));
      } catch (InvalidGroupException e) {
        throw e.withLegIndex(legs.size());
      }
    }
    return legs;
  }

  private static Leg readLeg(JsonParser parser) throws IOException {
    String venue = null;
    String symbol = null;
    Side side = null;
    Long quantity = null;
    BigDecimal limitPrice = null;
    for (String field = readFieldName(parser); field != null; field = readFieldName(parser)) {
      switch (field) {
        case "venue" -> venue = readName(parser, field);
        case "symbol" -> symbol = readName(parser, field);
        case "side" -> side = readSide(parser);
        case "quantity" -> quantity = readInteger(parser, field, 1, Leg.MAX_QUANTITY);
        case "limitPrice" -> limitPrice = readDecimal(parser, field);
        default ->
            throw createUnknownFieldError(field, "venue, symbol, side, quantity or limitPrice");
      }
    }
    return Leg.of(
        requirePresent(venue, "venue"),
        requirePresent(symbol, "symbol"),
        requirePresent(side, "side"),
        requirePresent(quantity, "quantity"),
        requirePresent(limitPrice, "limitPrice"));
  }

  private static Side readSide(JsonParser parser) throws IOException {
    return switch (readName(parser, "side")) {
      case "BUY" -> Side.BUY;
      case "SELL" -> Side.SELL;
      default -> throw JsonFields.createError(parser, "side", "BUY or SELL");
    };
  }

  private static String readName(JsonParser parser, String field) throws IOException {
    return readString(parser, field).toUpperCase(Locale.ROOT);
  }

  private static InvalidGroupException createUnknownFieldError(String field, String expected) {
    return new InvalidGroupException(field + " is an unknown field: expected " + expected);
  }

  private static void writeId(JsonGenerator out, Group group) throws IOException {
    out.writeStringField("id", group.id().text());
    out.writeStringField("account", NameFormat.ACCOUNT.format(group.id().account()));
  }

  private static void writeLegs(JsonGenerator out, Group group, @Nullable List<Fill> fills)
      throws IOException {
    out.writeArrayFieldStart("legs");
    for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
      Leg leg = group.legs().get(legIndex);
      out.writeStartObject();
      out.writeStringField("venue", NameFormat.VENUE.format(leg.venue()));
      out.writeStringField("symbol", NameFormat.SYMBOL.format(leg.symbol()));
      out.writeStringField("side", leg.side().name());
      out.writeNumberField("quantity", leg.quantity());
      out.writeStringField("limitPrice", Prices.toDecimal(leg.limitTicks()).toString());
      if (fills != null) {
        writeFills(out, legIndex, fills);
      }
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  private static void writeFills(JsonGenerator out, int legIndex, List<Fill> fills)
      throws IOException {
    out.writeArrayFieldStart("fills");
    for (Fill fill : fills) {
      if (fill.legIndex() == legIndex) {
        out.writeStartObject();
        out.writeNumberField("quantity", fill.quantity());
        out.writeStringField("price", fill.getPrice().toString());
        out.writeEndObject();
      }
    }
    out.writeEndArray();
  }
}
