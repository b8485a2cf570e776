package io.leglock.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.client.LeglockClient;
import io.leglock.operations.AdminClient;
import io.leglock.operations.ClusterException;
import io.leglock.operations.ConfigClient;
import io.leglock.operations.recovery.Backup;
import io.leglock.operations.recovery.GroupEvidence;
import io.leglock.operations.recovery.Reconciler;
import io.leglock.operations.recovery.ShardClient;
import io.leglock.operations.recovery.ShardRebuilder;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that copy, restore and verify the shards' outcomes. */
abstract class RecoveryCommand implements Callable<Integer> {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Mixin ClusterOption cluster = new ClusterOption();

  abstract int runOnShards(ClusterConfig config, Markets markets, List<ShardClient> shards)
      throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = cluster.getDirectory();
    ClusterConfig config =
        new ConfigClient(directory, Duration.ofMinutes(1), System.err::println).fetchConfig();
    try (LeglockClient client = directory.connectClient(config, directory.readCallerToken())) {
      return runOnShards(
          config,
          client.getMarkets().join(),
          IntStream.range(0, config.shards().size())
              .mapToObj(shard -> new ShardClient(client, shard))
              .toList());
    } catch (CompletionException e) {
      throw new ClusterException(String.valueOf(e.getMessage()), e);
    }
  }

  private static List<ShardClient> selectStoppedShards(List<ShardClient> shards) {
    List<ShardClient> stopped =
        shards.stream().filter(shard -> shard.readState().isStopped()).toList();
    if (stopped.isEmpty()) {
      throw new ClusterException(
          "no shard is stopped: a shard that has lost groups stops when its venues log on");
    }
    return stopped;
  }

  private static void printFinding(Markets markets, GroupId id, @Nullable String finding) {
    ObjectNode line =
        JSON.createObjectNode()
            .put("account", markets.formatAccount(id.account()))
            .put("id", id.text());
    if (id.tradeDate() != null) {
      line.put("tradeDate", TradeDates.formatEpochDay(id.epochDay()));
    }
    System.out.println(line.put("finding", finding));
  }

  /** The option that locates every venue's ledger. */
  static final class LedgerOption {
    @Option(
        names = "--ledgers",
        paramLabel = "DIRECTORY",
        description = "Holds copies such as V00/ledger (default: the venues' data directories).")
    private @Nullable Path root;

    List<Path> listLedgers(ClusterDirectory directory, ClusterConfig config) {
      List<Path> ledgers = new ArrayList<>();
      for (ProcessConfig venue : config.venues()) {
        Path ledger =
            (root == null ? directory.getDataDirectory(venue) : root.resolve(venue.name()))
                .resolve("ledger");
        if (!Files.isDirectory(ledger)) {
          throw new ClusterException(
              ledger + " is missing: every venue's ledger is needed, see --ledgers");
        }
        ledgers.add(ledger);
      }
      return ledgers;
    }
  }

  @Command(name = "backup", description = "Copies every outcome from a running cluster.")
  static final class BackupCommand extends RecoveryCommand {
    @Parameters(paramLabel = "BACKUP", description = "A new directory.")
    private Path outputDirectory = Path.of("");

    @Override
    int runOnShards(ClusterConfig config, Markets markets, List<ShardClient> shards)
        throws IOException {
      for (ShardClient shard : shards) {
        new Backup(outputDirectory, config.clusterId()).saveShard(shard);
        System.err.println("Saved shard " + shard.index() + ".");
      }
      return 0;
    }
  }

  @Command(name = "restore", description = "Loads a backup into the stopped shards.")
  static final class RestoreCommand extends RecoveryCommand {
    @Parameters(paramLabel = "BACKUP", description = "A directory that `backup` wrote.")
    private Path inputDirectory = Path.of("");

    @Override
    int runOnShards(ClusterConfig config, Markets markets, List<ShardClient> shards) {
      for (ShardClient shard : selectStoppedShards(shards)) {
        new Backup(inputDirectory, config.clusterId()).restoreShard(shard);
        System.err.println(
            "Restored shard " + shard.index() + ", which is stopped until `leglock rebuild`.");
      }
      return 0;
    }
  }

  @Command(
      name = "rebuild",
      description =
          "Rebuilds the stopped shards' lost outcomes from the ledgers, and lifts the stop.")
  static final class RebuildCommand extends RecoveryCommand {
    @Mixin private LedgerOption ledgers = new LedgerOption();

    @Override
    int runOnShards(ClusterConfig config, Markets markets, List<ShardClient> shards) {
      List<ShardClient> stopped = selectStoppedShards(shards);
      AdminClient admin = new AdminClient(cluster.getDirectory());
      List<Boolean> runningByVenue =
          config.venues().stream().map(venue -> admin.isListening(venue.name())).toList();
      List<Path> ledgerByVenue = ledgers.listLedgers(cluster.getDirectory(), config);
      stopped.forEach(shard -> ShardRebuilder.dropTradeDates(shard, ledgerByVenue));
      Reconciler reconciler = new Reconciler(stopped, ledgerByVenue);
      reconciler.scanRanges();
      reconciler.loadEvidence();
      ShardRebuilder rebuilder =
          new ShardRebuilder(
              reconciler,
              markets,
              runningByVenue::get,
              (id, finding) -> printFinding(markets, id, finding));
      for (ShardClient shard : stopped) {
        rebuilder.rebuildShard(shard);
        System.err.println("Rebuilt shard " + shard.index() + ", whose kill switch is now on.");
      }
      return 0;
    }
  }

  @Command(
      name = "reconcile",
      description = "Compares every outcome with the ledgers. Exits with 1 on a difference.")
  static final class ReconcileCommand extends RecoveryCommand {
    /** With the TTL, the time in which an open group must end. */
    private static final long TERMINATION_MS = 2_000;

    @Mixin private LedgerOption ledgers = new LedgerOption();

    @Override
    int runOnShards(ClusterConfig config, Markets markets, List<ShardClient> shards)
        throws InterruptedException {
      Reconciler reconciler =
          new Reconciler(shards, ledgers.listLedgers(cluster.getDirectory(), config));
      long outcomeCount = reconciler.scanRanges();
      Thread.sleep(config.lockTtlMs() + TERMINATION_MS);
      reconciler.loadEvidence();
      List<GroupEvidence> differences =
          shards.stream()
              .flatMap(shard -> reconciler.listDifferences(shard, markets).stream())
              .toList();
      differences.forEach(
          evidence -> printFinding(markets, evidence.getId(), evidence.findDifference(markets)));
      System.err.printf(
          "Compared %d outcomes: %d groups differ.%n", outcomeCount, differences.size());
      return differences.isEmpty() ? 0 : 1;
    }
  }
}
