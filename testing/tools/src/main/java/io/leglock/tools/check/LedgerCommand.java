package io.leglock.tools.check;

import io.leglock.cli.ClusterOption;
import io.leglock.cli.trade.ClientOptions;
import io.leglock.cli.trade.TradeDateOption;
import io.leglock.client.LeglockClient;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.harness.audit.LedgerExporter;
import io.leglock.operations.ClusterException;
import io.leglock.operations.ExportFile;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.LedgerDigestServer;
import io.leglock.runtime.ServerRunner;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Reads the venues' ledgers from disk. */
@Command(
    name = "ledger",
    description = "Exports and hashes the ledgers of the venues, and drops trade dates from them.")
public final class LedgerCommand {
  @Spec private @Nullable CommandSpec spec;

  @Command(
      name = "export",
      description =
          "Prints every ledger on this host as JSON Lines, whether the venues run or not.")
  void exportLedgers(@Mixin ClusterOption cluster, @Mixin TradeDateOption tradeDate)
      throws IOException {
    List<StoredLedger> ledgers = listLocalLedgers(cluster.getDirectory());
    LedgerExporter.exportLedgers(
        ledgers,
        tradeDate.parseDate(),
        /* skipsDamage= */ false,
        cluster.getDirectory().readMarkets(),
        CheckedOutput.openBytes());
  }

  @Command(
      name = "drop",
      description =
          "Moves a trade date that the cluster has dropped from every ledger on this host to an export.")
  void dropTradeDate(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "DATE", description = "Such as 2027-01-08.") String dateText,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "DIRECTORY",
              description = "Receives DATE.VENUE.jsonl and its checksum file.")
          Path outputDirectory,
      @Option(
              names = "--accept-incomplete",
              split = ",",
              paramLabel = "VENUE",
              description =
                  "Exports only the readable events of these venues, which then rebuild a damaged segment.")
          @Nullable List<String> incompleteVenues)
      throws IOException {
    LocalDate date = TradeDates.parseDate(dateText);
    try (LeglockClient client = options.connectClient()) {
      TradeDateStatus.State state =
          ClientOptions.awaitReply(client.listTradeDates()).getStatus(date).state();
      if (state != TradeDateStatus.State.DROPPED) {
        throw new ClusterException(
            "tradeDate " + date + " is " + state + ": run `trade-date drop` first");
      }
    }
    Markets markets = options.getDirectory().readMarkets();
    ClusterConfig config = options.getDirectory().readConfig();
    List<Integer> incompleteIndexes =
        Objects.requireNonNullElse(incompleteVenues, List.<String>of()).stream()
            .map(name -> config.getProcess(name).requireRole("venue").getIndex())
            .toList();
    for (StoredLedger ledger : listLocalLedgers(options.getDirectory())) {
      String fileName = date + "." + ledger.getVenueName() + ".jsonl";
      boolean isIncomplete = incompleteIndexes.contains(ledger.venue());
      LedgerRetention.Exporter exporter =
          () ->
              new ExportFile(outputDirectory.resolve(fileName), ledger.clusterId())
                  .writeFiles(
                      out ->
                          LedgerExporter.exportLedgers(
                              List.of(ledger), date, isIncomplete, markets, out));
      if (isIncomplete) {
        LedgerRetention.hideTradeDate(ledger, date, exporter);
        Objects.requireNonNull(spec)
            .commandLine()
            .getErr()
            .printf(
                "leglock: %s can lack events. Once %s has rebuilt its segment, repeat the command without --accept-incomplete to free the space%n",
                fileName, ledger.getVenueName());
      } else {
        LedgerRetention.dropTradeDate(ledger, date, exporter);
      }
    }
  }

  @Command(
      name = "serve-digest",
      description =
          "Lets `recover` verify copies of the ledgers of this host's stopped venues. Runs until Ctrl-C.")
  void serveDigests(@Mixin ClusterOption cluster) throws IOException, InterruptedException {
    ServerRunner.installHaltHandlers();
    ClusterDirectory directory = cluster.getDirectory();
    ClusterConfig config = directory.readConfig();
    try (LedgerDigestServer server = new LedgerDigestServer()) {
      List<String> names =
          listLocalLedgers(directory).stream().map(StoredLedger::getVenueName).toList();
      for (String name : names) {
        server.addVenue(directory, config.getProcess(name), config.usesTls());
      }
      System.out.println("Serving the ledger digests of " + String.join(", ", names) + ".");
      Thread.currentThread().join();
    }
  }

  private List<StoredLedger> listLocalLedgers(ClusterDirectory directory) throws IOException {
    CommandSpec command = Objects.requireNonNull(spec);
    List<StoredLedger> ledgers = ClusterAudit.listLocalLedgers(directory);
    if (ledgers.isEmpty()) {
      throw new IOException(directory.root() + " has no ledger: no venue has run on this host");
    }
    int venueCount = directory.readConfig().venues().size();
    if (ledgers.size() < venueCount) {
      command
          .commandLine()
          .getErr()
          .printf(
              "leglock: only %d of %d venues have a ledger on this host%n",
              ledgers.size(), venueCount);
    }
    return ledgers;
  }
}
