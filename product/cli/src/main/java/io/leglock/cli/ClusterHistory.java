package io.leglock.cli;

import io.leglock.client.LeglockClient;
import io.leglock.operations.ClusterException;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.server.ClusterClients;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** The output of {@code cluster history}: config revisions and kill switch changes, by time. */
final class ClusterHistory {
  private record Row(String revision, Instant time, String author, String description) {}

  private ClusterHistory() {}

  static void printChanges(OperatorOptions options) {
    List<Row> rows = new ArrayList<>();
    for (ConfigChange change : options.createConfigClient().fetchHistory()) {
      rows.add(
          new Row(
              Long.toString(change.revision()),
              Instant.parse(change.time()),
              change.author(),
              change.description()));
    }
    ClusterDirectory directory = options.getDirectory();
    try (LeglockClient client =
        ClusterClients.connectToShards(
            directory, directory.readConfigOrFallback(), directory.readCallerToken())) {
      List<HaltChange> changes = client.listHaltChanges().join();
      Markets markets = client.getMarkets().join();
      changes.forEach(change -> rows.add(toRow(change, markets)));
    } catch (CompletionException e) {
      throw new ClusterException(
          "the history lacks the kill switch changes: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    } finally {
      rows.sort(Comparator.comparing(Row::time));
      rows.forEach(
          row ->
              System.out.println(
                  String.join(
                      "\t", row.revision, row.time.toString(), row.author, row.description)));
    }
  }

  private static Row toRow(HaltChange change, Markets markets) {
    String account =
        change.account() == LeglockClient.ALL_ACCOUNTS
            ? "all accounts"
            : markets.formatAccount(change.account());
    return new Row(
        "-",
        Instant.ofEpochMilli(change.unixTimeMs()),
        change.author().replaceAll("\\P{Print}", "?"),
        "kill switch for " + account + (change.halted() ? ": on" : ": off"));
  }
}
