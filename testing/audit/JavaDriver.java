import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.client.FeedBatch;
import io.leglock.client.FeedListener;
import io.leglock.client.GroupResult;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs one LeglockClient call for each JSON line of stdin, and prints each result as a JSON line.
 * The first line has the seeds, the token and the optional CA file.
 */
public class JavaDriver {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The batches and the failure of the subscription, until the next poll. */
  private static final BlockingQueue<Object> STREAM_EVENTS = new LinkedBlockingQueue<>();

  public static void main(String[] arguments) throws IOException {
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    // A full pipe must not block the client's thread.
    var outputExecutor = Executors.newSingleThreadExecutor();
    try (LeglockClient client = connectClient(MAPPER.readTree(input.readLine()))) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        JsonNode request = MAPPER.readTree(line);
        startCall(client, request)
            .exceptionally(error -> Map.of("error", error.toString()))
            .thenApply(result -> Map.of("requestId", request.get("requestId"), "result", result))
            .thenApply(response -> MAPPER.valueToTree(response).toString())
            .thenAcceptAsync(System.out::println, outputExecutor);
      }
    } finally {
      outputExecutor.shutdown();
    }
  }

  private static LeglockClient connectClient(JsonNode settings) {
    List<Endpoint> seeds = new ArrayList<>();
    for (JsonNode seed : settings.get("seeds")) {
      seeds.add(new Endpoint(seed.get(0).asText(), seed.get(1).asInt()));
    }
    Path caFile = settings.hasNonNull("caFile") ? Path.of(settings.get("caFile").asText()) : null;
    return LeglockClient.connect(seeds, settings.get("token").asText(), caFile);
  }

  private static CompletableFuture<Object> startCall(LeglockClient client, JsonNode request) {
    String method = request.get("method").asText();
    return switch (method) {
      case "connect" -> client.getTopology().thenApply(topology -> Map.of());
      case "submit" -> submitGroup(client, request);
      case "status" ->
          client
              .getStatus(parseGroup(request).id(), request.get("node").asInt())
              .thenApply(JavaDriver::formatResult);
      case "feed" ->
          client.readFeed(request.get("cursor").asText()).thenApply(JavaDriver::formatBatch);
      case "subscribe" -> subscribeFeed(client);
      case "poll" -> pollStream();
      default -> throw new IllegalArgumentException("unknown method " + method);
    };
  }

  private static CompletableFuture<Object> subscribeFeed(LeglockClient client) {
    client.subscribeFeed(
        LeglockClient.FIRST_CURSOR,
        new FeedListener() {
          @Override
          public void onBatch(FeedBatch batch) {
            STREAM_EVENTS.add(formatBatch(batch));
          }

          @Override
          public void onFailure(RequestFailedException failure) {
            STREAM_EVENTS.add(Map.of("error", failure.toString()));
          }
        });
    return CompletableFuture.completedFuture(Map.of());
  }

  private static CompletableFuture<Object> pollStream() {
    List<Object> events = new ArrayList<>();
    STREAM_EVENTS.drainTo(events);
    return CompletableFuture.completedFuture(Map.of("events", events));
  }

  private static CompletableFuture<Object> submitGroup(LeglockClient client, JsonNode request) {
    Duration startTimeout = Duration.ofMillis(request.get("timeoutMs").asLong());
    CompletableFuture<GroupResult> future =
        client.submit(parseGroup(request), startTimeout, request.get("tag").asText());
    double sentSeconds = System.currentTimeMillis() / 1e3;
    return future.thenApply(
        result -> {
          Map<String, Object> reply = formatResult(result);
          reply.put("sent_s", sentSeconds);
          return reply;
        });
  }

  private static Group parseGroup(JsonNode request) {
    List<Leg> legs = new ArrayList<>();
    for (JsonNode leg : request.path("legs")) {
      Side side = Side.valueOf(leg.get(2).asText());
      BigDecimal limit = BigDecimal.valueOf(leg.get(4).asLong(), 2);
      legs.add(Leg.of(leg.get(0).asText(), leg.get(1).asText(), side, leg.get(3).asLong(), limit));
    }
    JsonNode key = request.get("key");
    JsonNode netLimit = request.path("netLimitTicks");
    return Group.of(key.get(0).asText(), key.get(1).asText(), legs)
        .withTradeDate(key.hasNonNull(2) ? LocalDate.parse(key.get(2).asText()) : null)
        .withMaxNetCost(netLimit.isNumber() ? BigDecimal.valueOf(netLimit.asLong(), 2) : null);
  }

  private static Map<String, Object> formatResult(GroupResult result) {
    Map<String, Object> reply = formatReply(result.status().name(), result.group(), result.outcome());
    if (result.errorCode() != null) {
      reply.put("code", result.errorCode());
      reply.put("looked_up", result.lookedUp());
    }
    return reply;
  }

  private static Object formatBatch(FeedBatch batch) {
    List<Object> outcomes = new ArrayList<>();
    for (var entry : batch.groups()) {
      GroupId id = entry.group().id();
      String status = entry.outcome().isCommitted() ? "COMMITTED" : "ABORTED";
      String tradeDate = Objects.toString(id.tradeDate(), null);
      List<String> key = Arrays.asList("A%04d".formatted(id.account()), id.text(), tradeDate);
      outcomes.add(List.of(key, formatReply(status, entry.group(), entry.outcome())));
    }
    return Map.of("outcomes", outcomes, "cursor", batch.cursor(), "atEnd", batch.atEnd());
  }

  private static Map<String, Object> formatReply(String status, Group group, Outcome outcome) {
    Map<String, Object> reply = new HashMap<>(Map.of("status", status));
    if (outcome != null) {
      if (outcome.getDecidedAt() != null) {
        reply.put("decided_ms", outcome.getDecidedAt().toEpochMilli());
      }
      reply.put("submitted_by", outcome.getSubmittedBy());
      reply.put("legs", group.legs().stream().map(JavaDriver::formatLeg).toList());
      reply.put(
          "fills",
          outcome.fills().stream()
              .map(fill -> new long[] {fill.legIndex(), fill.quantity(), fill.priceTicks()})
              .toList());
      reply.put("tag", Objects.toString(outcome.getTag(), ""));
      reply.put("abort_amount", "");
      if (!outcome.isCommitted()) {
        AbortReason reason = outcome.abortReason();
        reply.put("code", reason.code());
        reply.put("abort_leg_index", reason.legIndex() < 0 ? null : reason.legIndex());
        reply.put(
            "abort_amount",
            formatAmount("availableQuantity", reason.availableQuantity())
                + formatAmount("quotedNetCost", reason.quotedNetCost()));
      }
    }
    return reply;
  }

  private static String formatAmount(String name, BigDecimal amount) {
    return amount == null ? "" : name + " " + amount.stripTrailingZeros().toPlainString();
  }

  private static List<Object> formatLeg(Leg leg) {
    String venue = "V%02d".formatted(leg.venue());
    String symbol = "S%04d".formatted(leg.symbol());
    return List.of(venue, symbol, leg.side(), leg.quantity(), leg.limitTicks());
  }
}
