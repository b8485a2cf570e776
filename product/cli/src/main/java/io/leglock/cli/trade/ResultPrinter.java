package io.leglock.cli.trade;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.json.GroupJson;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.market.Markets;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Prints results to stdout as JSON Lines, and derives the exit code from them. */
final class ResultPrinter {
  private static final Duration MARKETS_TIMEOUT = Duration.ofSeconds(10);

  private final Map<GroupStatus, Long> countsByStatus = new EnumMap<>(GroupStatus.class);
  private final JsonGenerator out;

  private final LeglockClient client;
  private Markets markets;
  private long replayedCount;
  private long refusedWithoutLookupCount;

  ResultPrinter(LeglockClient client) throws IOException {
    // Unlike System.out, this stream reports a closed pipe or a full disk.
    this(client, new FileOutputStream(FileDescriptor.out));
  }

  ResultPrinter(LeglockClient client, OutputStream stream) throws IOException {
    this.client = client;
    markets = ClientOptions.awaitReply(client.getMarkets());

    out = GroupJson.FACTORY.createGenerator(stream);
    out.setRootValueSeparator(null);
  }

  void printResult(GroupResult result) throws IOException {
    countsByStatus.merge(result.status(), 1L, Long::sum);
    if (result.errorCode() == null) {
      Group group = Objects.requireNonNull(result.group());
      startGroupLine(group);
      if (result.replayed()) {
        replayedCount++;
        out.writeBooleanField("replayed", true);
      }
      GroupJson.writeStatusFields(out, group, result.outcome(), result.orderDetails(), markets);
      endLine();
      return;
    }
    out.writeStartObject();
    GroupJson.writeId(out, result.id(), markets);
    out.writeStringField("status", result.status().name());
    out.writeStringField("reason", result.detail());
    out.writeStringField("reasonCode", result.errorCode().name());
    if (result.status() == GroupStatus.REFUSED) {
      out.writeBooleanField("lookedUp", result.lookedUp());
      refusedWithoutLookupCount += result.lookedUp() ? 0 : 1;
    }
    endLine();
  }

  void printGroup(Group group, Outcome outcome) throws IOException {
    startGroupLine(group);
    GroupJson.writeStatusFields(out, group, outcome, markets);
    endLine();
  }

  private void startGroupLine(Group group) throws IOException {
    if (!markets.hasDefinitions(group)) {
      // The node that sent the group can be ahead of the one that sent the topology.
      Polling.waitUntilClear(
          MARKETS_TIMEOUT,
          () -> {
            markets = ClientOptions.awaitReply(client.getMarkets());
            return markets.hasDefinitions(group)
                ? null
                : "the token's markets lack a name in group \"" + group.id().text() + '"';
          });
    }
    out.writeStartObject();
  }

  private void endLine() throws IOException {
    out.writeEndObject();
    out.writeRaw('\n');
  }

  void flushOutput() throws IOException {
    out.flush();
  }

  String formatCounts() {
    return countsByStatus.entrySet().stream()
        .map(entry -> entry.getValue() + " " + entry.getKey())
        .collect(Collectors.joining(", "));
  }

  long getReplayedCount() {
    return replayedCount;
  }

  long getRefusedWithoutLookupCount() {
    return refusedWithoutLookupCount;
  }

  int getExitCode() {
    return countsByStatus.keySet().stream()
        .mapToInt(
            status ->
                switch (status) {
                  case COMMITTED -> 0;
                  case ABORTED, NOT_FOUND -> 1;
                  case REFUSED -> refusedWithoutLookupCount == 0 ? 1 : 3;
                  case REJECTED -> 2;
                  case PENDING, UNKNOWN -> 3;
                })
        .max()
        .orElse(0);
  }
}
