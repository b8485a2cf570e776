package io.leglock.cli.trade;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.json.GroupJson;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.market.Markets;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints results to stdout as JSON Lines, and derives the exit code from them. */
final class ResultPrinter {
  private final Map<GroupStatus, Long> countsByStatus = new EnumMap<>(GroupStatus.class);
  private final JsonGenerator out;

  private final LeglockClient client;
  private Markets markets;

  ResultPrinter(LeglockClient client) throws IOException {
    this.client = client;
    markets = ClientOptions.awaitReply(client.getMarkets());

    // Unlike System.out, this stream reports a closed pipe or a full disk.
    out = GroupJson.FACTORY.createGenerator(new FileOutputStream(FileDescriptor.out));
    out.setRootValueSeparator(null);
  }

  void printResult(GroupResult result) throws IOException {
    countsByStatus.merge(result.status(), 1L, Long::sum);
    if (result.errorCode() == null) {
      printGroup(Objects.requireNonNull(result.group()), result.outcome());
      return;
    }
    out.writeStartObject();
    out.writeStringField("id", result.id().text());
    out.writeStringField("account", markets.formatAccount(result.id().account()));
    out.writeStringField("status", result.status().name());
    out.writeStringField("reason", result.detail());
    out.writeStringField("reasonCode", result.errorCode().name());
    out.writeEndObject();
    out.writeRaw('\n');
  }

  void printGroup(Group group, @Nullable Outcome outcome) throws IOException {
    if (!markets.hasDefinitions(group)) {
      markets = ClientOptions.awaitReply(client.getMarkets());
      markets.validateGroup(group);
    }
    GroupJson.writeStatus(out, group, outcome, markets);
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

  int getExitCode() {
    return countsByStatus.keySet().stream()
        .mapToInt(
            status ->
                switch (status) {
                  case COMMITTED -> 0;
                  case ABORTED, REFUSED, NOT_FOUND -> 1;
                  case REJECTED -> 2;
                  case PENDING, UNKNOWN -> 3;
                })
        .max()
        .orElse(0);
  }
}
