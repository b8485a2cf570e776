package io.leglock.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.market.VenueSchedule;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.ProblemException;
import io.leglock.runtime.http.Route;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The venues with their states, and their instruments. */
final class MarketRoutes {
  private static final int PAGE_SIZE = 1_000;

  /** All callers share one reading for this time, so that none can load the leaders. */
  private static final long READING_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private enum VenueState {
    OPEN,
    DEGRADED,
    UNAVAILABLE,
    CLOSED,
    SUSPENDED,
    RETIRED
  }

  private final TokenQuota quota = new TokenQuota("market reads", 8);
  private final LeglockClient client;
  private final PolicySource policy;
  private final Executor workers;
  private @Nullable CompletableFuture<List<List<Integer>>> reading;
  private long readingStartNs;

  MarketRoutes(LeglockClient client, PolicySource policy, Executor workers) {
    this.client = client;
    this.policy = policy;
    this.workers = workers;
  }

  List<Route> listRoutes() {
    return List.of(
        new Route(HttpMethod.GET, "/v1/venues", Route.Access.TOKEN, this::listVenues),
        new Route(HttpMethod.GET, "/v1/instruments", Route.Access.TOKEN, this::listInstruments));
  }

  private CompletableFuture<ApiResponse> listVenues(ApiRequest request) {
    request.validateParameters();
    return quota.runRequest(
        request.grant,
        () ->
            fetchAvailableVenues()
                .thenApplyAsync(
                    byShard -> ApiResponse.ofJson(out -> writeVenues(out, byShard)), workers));
  }

  private synchronized CompletableFuture<List<List<Integer>>> fetchAvailableVenues() {
    long nowNs = System.nanoTime();
    if (reading == null || (reading.isDone() && nowNs - readingStartNs >= READING_LIFETIME_NS)) {
      reading = client.listAvailableVenuesByShard();
      readingStartNs = nowNs;
    }
    return reading;
  }

  private void writeVenues(JsonGenerator out, List<List<Integer>> availableVenuesByShard)
      throws IOException {
    AccessPolicy current = policy.getPolicy();
    Markets markets = current.markets();
    int[] shardCountByVenue = new int[markets.getCatalog().venueCount()];
    availableVenuesByShard.stream()
        .flatMap(List::stream)
        .filter(venue -> venue < shardCountByVenue.length)
        .forEach(venue -> shardCountByVenue[venue]++);
    long nowMs = System.currentTimeMillis();
    out.writeStartObject();
    out.writeArrayFieldStart("venues");
    for (int venue = 0; venue < shardCountByVenue.length; venue++) {
      VenueSchedule schedule = current.getSchedule(venue);
      long openingMs = schedule.findOpeningMs(nowMs);
      int shardCount = shardCountByVenue[venue];
      VenueState state =
          switch (markets.getVenueStatus(venue)) {
            case RETIRED -> VenueState.RETIRED;
            case SUSPENDED -> VenueState.SUSPENDED;
            case ACTIVE ->
                openingMs > nowMs
                    ? VenueState.CLOSED
                    : findLinkState(shardCount, availableVenuesByShard.size());
          };
      out.writeStartObject();
      out.writeStringField("name", markets.formatVenue(venue));
      out.writeStringField("state", state.name());
      if (state == VenueState.CLOSED && openingMs != VenueSchedule.NEVER) {
        out.writeStringField("opensAt", Instant.ofEpochMilli(openingMs).toString());
      }
      out.writeEndObject();
    }
    out.writeEndArray();
    out.writeEndObject();
  }

  private static VenueState findLinkState(int availableShardCount, int shardCount) {
    if (availableShardCount == shardCount) {
      return VenueState.OPEN;
    }
    return availableShardCount == 0 ? VenueState.UNAVAILABLE : VenueState.DEGRADED;
  }

  /** A position counts the numbered symbols and then the table's entries, which never move. */
  private CompletableFuture<ApiResponse> listInstruments(ApiRequest request) {
    request.validateParameters("venue", "symbol", "cursor");
    Markets markets = policy.getMarkets();
    String venueName = request.requireParameter("venue");
    int venue = markets.parseVenue(venueName);
    if (venue >= markets.getCatalog().venueCount()) {
      throw ProblemException.ofInvalid("venue \"%.80s\" is unknown".formatted(venueName));
    }
    String cursor = request.findParameter("cursor").orElse("0");
    if (!cursor.matches("[0-9]{1,9}")) {
      throw ProblemException.ofInvalid(
          "query parameter cursor is \"%.80s\": expected that of an earlier page"
              .formatted(cursor));
    }
    String symbol = request.findParameter("symbol").orElse(null);
    if (symbol != null && request.findParameter("cursor").isPresent()) {
      throw ProblemException.ofInvalid(
          "query parameters symbol and cursor are both set: expected one");
    }
    ApiResponse.JsonWriter writer =
        symbol == null
            ? createPageWriter(markets, venue, Integer.parseInt(cursor))
            : out -> writePage(out, List.of(getInstrument(markets, venue, symbol)), null);
    return quota.runRequest(
        request.grant,
        () -> CompletableFuture.supplyAsync(() -> ApiResponse.ofJson(writer), workers));
  }

  private static ApiResponse.JsonWriter createPageWriter(
      Markets markets, int venue, int startPosition) {
    MarketTable table = markets.getInstruments(venue);
    int numberedCount = markets.getCatalog().symbolCount();
    int positionCount = numberedCount + table.listEntries().size();
    int endPosition = Math.min(positionCount, startPosition + PAGE_SIZE);
    return out -> {
      List<Instrument> page = new ArrayList<>();
      for (int position = startPosition; position < endPosition; position++) {
        if (position < numberedCount) {
          page.add(getInstrument(markets, venue, NameFormat.SYMBOL.format(position)));
        } else if (table.findEntry(position - numberedCount) instanceof Instrument instrument) {
          page.add(instrument);
        }
      }
      page.removeIf(instrument -> instrument.status() == TradingStatus.RETIRED);
      writePage(out, page, endPosition < positionCount ? Integer.toString(endPosition) : null);
    };
  }

  private static Instrument getInstrument(Markets markets, int venue, String symbol) {
    MarketTable table = markets.getInstruments(venue);
    if (table.findEntry(table.findIndex(symbol)) instanceof Instrument instrument) {
      return instrument;
    }
    int index = NameFormat.SYMBOL.findIndex(MarketTable.toKey(symbol));
    if (index < 0 || index >= markets.getCatalog().symbolCount()) {
      throw new ProblemException(
          ErrorCode.NOT_FOUND,
          "symbol \"%.80s\" is unknown at %s".formatted(symbol, markets.formatVenue(venue)));
    }
    Instrument numbered = Instrument.NUMBERED;
    return new Instrument(
        NameFormat.SYMBOL.format(index),
        numbered.contract(),
        numbered.referenceTicks(),
        numbered.collarTicks(),
        numbered.status());
  }

  private static void writePage(JsonGenerator out, List<Instrument> page, @Nullable String cursor)
      throws IOException {
    out.writeStartObject();
    out.writeArrayFieldStart("instruments");
    for (Instrument instrument : page) {
      Units units = instrument.contract().units();
      out.writeStartObject();
      out.writeStringField("symbol", instrument.name());
      out.writeStringField("status", instrument.status().name());
      out.writeStringField("currency", instrument.contract().currency());
      out.writeStringField("tickSize", units.tickSize().toPlainString());
      out.writeStringField("lotSize", units.lotSize().toPlainString());
      out.writeStringField("multiplier", units.multiplier().toPlainString());
      out.writeStringField(
          "referencePrice", units.toPrice(instrument.referenceTicks()).toPlainString());
      if (instrument.collarTicks() != Instrument.NO_COLLAR) {
        out.writeStringField(
            "priceCollar", units.toPrice(instrument.collarTicks()).toPlainString());
      }
      for (Map.Entry<InstrumentField, String> field :
          new TreeMap<>(instrument.contract().attributes()).entrySet()) {
        out.writeStringField(field.getKey().getFieldName(), field.getValue());
      }
      out.writeEndObject();
    }
    out.writeEndArray();
    out.writeStringField("cursor", cursor);
    out.writeEndObject();
  }
}
