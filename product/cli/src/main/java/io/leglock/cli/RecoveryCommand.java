package io.leglock.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.json.GroupJson;
import io.leglock.operations.AdminClient;
import io.leglock.operations.ClusterException;
import io.leglock.operations.ConfigClient;
import io.leglock.operations.ShardHealth;
import io.leglock.operations.recovery.Backup;
import io.leglock.operations.recovery.BackupChain;
import io.leglock.operations.recovery.BackupWriter;
import io.leglock.operations.recovery.ClusterRecovery;
import io.leglock.operations.recovery.ConfigRecovery;
import io.leglock.operations.recovery.ControlRecovery;
import io.leglock.operations.recovery.GzipBackup;
import io.leglock.operations.recovery.LedgerSet;
import io.leglock.operations.recovery.Reconciler;
import io.leglock.operations.recovery.ShardClient;
import io.leglock.operations.recovery.StoppedVenues;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.ClusterClients;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that copy, restore and verify the shards' outcomes. */
abstract class RecoveryCommand implements Callable<Integer> {
  private static final ObjectMapper JSON = new ObjectMapper();

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  abstract ClusterDirectory getDirectory();

  abstract int runOnShards(ClusterConfig config, Markets markets, List<ShardClient> shards)
      throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = getDirectory();
    ClusterConfig config = new ConfigClient(directory, TIMEOUT, System.err::println).fetchConfig();
    try (LeglockClient client =
        ClusterClients.connectToShards(directory, config, directory.readCallerToken())) {
      return runOnShards(
          config,
          client.getMarkets().join(),
          IntStream.range(0, config.shards().size())
              .mapToObj(shard -> new ShardClient(client::sendRecoveryRequest, shard))
              .toList());
    } catch (CompletionException e) {
      throw new ClusterException(String.valueOf(e.getMessage()), e);
    }
  }

  ConfigRecovery createConfigRecovery() {
    return new ConfigRecovery(getDirectory(), TIMEOUT, System.err::println);
  }

  Backup openBackup(Path backupDirectory) {
    ClusterConfig config = getDirectory().readConfig();
    return Backup.openVerified(backupDirectory, config.clusterId(), config.shards().size());
  }

  private static void printFinding(Markets markets, GroupId id, @Nullable String finding) {
    ObjectNode line =
        JSON.createObjectNode()
            .put("account", markets.formatAccount(id.account()))
            .put("id", id.text());
    if (id.tradeDate() != null) {
      line.put("tradeDate", TradeDates.formatEpochDay(id.epochDay()));
    }
    printLine(line.put("finding", finding).toString());
  }

  /** Syncs a file, because the caller then deletes what may be the only other copy. */
  private static void printDroppedOutcomes(Markets markets, List<FinalGroup> groups) {
    groups.forEach(group -> printDroppedOutcome(markets, group));
    if (!groups.isEmpty() && Files.isRegularFile(Path.of("/dev/stdout"))) {
      try {
        FileDescriptor.out.sync();
      } catch (IOException e) {
        throw new ClusterException("cannot sync standard output", e);
      }
    }
  }

  private static void printDroppedOutcome(Markets markets, FinalGroup group) {
    StringWriter line = new StringWriter();
    try (JsonGenerator out = GroupJson.FACTORY.createGenerator(line)) {
      out.writeStartObject();
      GroupJson.writeStatusFields(out, group.group(), group.outcome(), markets);
      out.writeStringField("finding", "dropped with its trade date");
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    printLine(line.toString());
  }

  /** Throws if the write fails, because a repeat may be unable to print {@code line} again. */
  private static void printLine(String line) {
    System.out.println(line);
    if (System.out.checkError()) {
      throw new ClusterException("cannot write to standard output");
    }
  }

  /** A command that reads the venues' data directories too. */
  abstract static class LedgerReadingCommand extends RecoveryCommand {
    @Mixin private ClusterOption cluster = new ClusterOption();
    @Mixin LedgerOption ledgers = new LedgerOption();

    @Override
    ClusterDirectory getDirectory() {
      return cluster.getDirectory();
    }
  }

  /** The option that locates every venue's data directory. */
  static final class LedgerOption {
    @Option(
        names = "--ledgers",
        paramLabel = "DIRECTORY",
        description = "Holds copies of the venues' data directories, such as DIRECTORY/V00.")
    private @Nullable Path root;

    List<Path> listDirectories(ClusterDirectory directory, ClusterConfig config) {
      return config.venues().stream()
          .map(
              venue ->
                  root == null ? directory.getDataDirectory(venue) : root.resolve(venue.name()))
          .toList();
    }

    LedgerSet createLedgerSet(
        ClusterDirectory directory, ClusterConfig config, Set<Integer> incompleteVenues) {
      return new LedgerSet(
          listDirectories(directory, config).stream().map(path -> path.resolve("ledger")).toList(),
          config.clusterId(),
          incompleteVenues);
    }
  }

  @Command(
      name = "backup",
      description = "Copies the new outcomes and the config from a running cluster.")
  static final class BackupCommand extends RecoveryCommand {
    @Parameters(
        paramLabel = "BACKUP",
        description = "A new directory for a full backup, or that of a chain to extend.")
    private Path backupDirectory = Path.of("");

    @Option(names = "--verify", description = "Only checks every file that a recovery needs.")
    private boolean verifiesOnly;

    @Option(
        names = "--dir",
        paramLabel = "DIRECTORY",
        defaultValue = "${env:LEGLOCK_DIR}",
        description =
            "The directory that holds cluster.yaml (default: $LEGLOCK_DIR). --verify of a chain needs none.")
    private @Nullable Path root;

    @Override
    ClusterDirectory getDirectory() {
      if (root == null) {
        throw new IllegalArgumentException(
            "no cluster directory is set: expected --dir or LEGLOCK_DIR");
      }
      return ClusterOption.openDirectory(root);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (!verifiesOnly) {
        return super.call();
      }
      if (GzipBackup.isStoredIn(backupDirectory)) {
        ((GzipBackup) openBackup(backupDirectory)).verifyConfig();
        System.err.println("The backup is whole.");
      } else {
        // A host that only stores backups has no cluster directory.
        BackupChain chain = BackupChain.open(backupDirectory);
        chain.verifyFiles();
        System.err.println("The backup is whole: " + chain.describeChain() + ".");
      }
      return 0;
    }

    @Override
    int runOnShards(ClusterConfig config, Markets markets, List<ShardClient> shards)
        throws IOException {
      new BackupWriter(
              backupDirectory,
              config.clusterId(),
              shards,
              createConfigRecovery()::exportConfig,
              System.err::println)
          .writeLink();
      return 0;
    }
  }

  @Command(
      name = "recover",
      description = "Stops every shard, and gives it what only a backup or the ledgers have.")
  static final class RecoverCommand extends LedgerReadingCommand {
    private static final String CONFIG_INPUT = "config";

    @Option(
        names = "--backup",
        paramLabel = "DIRECTORY",
        description = "What `backup` wrote, or the link at which to end.")
    private @Nullable Path backupDirectory;

    @Option(
        names = "--accept-incomplete",
        split = ",",
        paramLabel = "INPUT",
        description = "Venues, or `config`, of which no whole and current copy exists.")
    private List<String> incompleteInputs = new ArrayList<>();

    private @Nullable StoppedVenues stoppedVenues;
    private @Nullable Backup backup;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (StoppedVenues venues = new StoppedVenues(getDirectory())) {
        stoppedVenues = venues;
        recoverConfig();
        return super.call();
      }
    }

    private void recoverConfig() throws IOException, InterruptedException {
      ClusterConfig config = getDirectory().readConfig();
      requireProcessStates(config);
      backup = backupDirectory == null ? null : openBackup(backupDirectory);
      ledgers.createLedgerSet(getDirectory(), config, Set.of()).requireOwnLedgers();
      // Nodes with a rolled-back config pass no request to a shard, so the config comes first.
      ConfigRecovery recovery = createConfigRecovery();
      ConfigRecovery.Plan plan =
          recovery.checkInputs(
              backup == null ? null : backup.getConfigDirectory(),
              ledgers.listDirectories(getDirectory(), config),
              incompleteInputs.contains(CONFIG_INPUT));
      plan.unknowns().forEach(unknown -> System.err.println("Warning: " + unknown + "."));
      recovery.reinstateConfig(plan);
    }

    @Override
    int runOnShards(ClusterConfig config, Markets markets, List<ShardClient> shards)
        throws IOException {
      requireProcessStates(config);
      ClusterDirectory directory = getDirectory();
      LedgerSet ledgerSet =
          ledgers.createLedgerSet(directory, config, parseIncompleteVenues(config));
      AdminClient admin = new AdminClient(directory);
      requireFinishedDrains(config, admin);
      ClusterRecovery recovery =
          new ClusterRecovery(
              shards,
              markets,
              backup,
              ledgerSet,
              (id, finding) -> printFinding(markets, id, finding),
              groups -> printDroppedOutcomes(markets, groups),
              System.err::println);
      ControlRecovery controls =
          recovery.loadShards(
              () -> config.venues().forEach(venue -> ledgerSet.requireCurrentLedger(venue, admin)));
      requireProcessStates(config);
      // An interrupted command must not leave serving shards that accept an earlier data directory.
      admin.recordRecovery(ledgers.listDirectories(directory, config));
      recovery.resumeShards(controls);
      System.err.println(
          "Recovered every shard, with the kill switch on. Start the venues, and run `leglock reconcile`.");
      return 0;
    }

    private Set<Integer> parseIncompleteVenues(ClusterConfig config) {
      return incompleteInputs.stream()
          .filter(name -> !name.equals(CONFIG_INPUT))
          .map(name -> config.getProcess(name).requireRole("venue").getIndex())
          .collect(Collectors.toSet());
    }

    /**
     * A drained node takes no part in the recovery. The desired nodes could start its shard again
     * beside it, and its replicas, which may be a majority, would be quarantined afterwards.
     */
    private static void requireFinishedDrains(ClusterConfig config, AdminClient admin) {
      for (ShardHealth shard : admin.fetchHealth(config.coordinators()).shards()) {
        for (ProcessConfig node : config.coordinators()) {
          if (node.drained()
              && shard.votingNodes().contains(node.name())
              && admin.isListening(node.name())) {
            throw new ClusterException(
                "%s is drained, but still votes in shard %d: finish `leglock node drain %s`, or stop that node"
                    .formatted(node.name(), shard.shard(), node.name()));
          }
        }
      }
    }

    /** A running venue still writes its ledger, and would not ask for the restored trades. */
    private void requireProcessStates(ClusterConfig config) throws IOException {
      Objects.requireNonNull(stoppedVenues).requireStopped(config);
      AdminClient admin = new AdminClient(getDirectory());
      for (ProcessConfig node : config.coordinators()) {
        if (!node.drained() && !admin.isListening(node.name())) {
          throw new ClusterException(
              node.name()
                  + " is down, and may have outcomes: start it, with an empty disk if its own is lost");
        }
      }
    }
  }

  @Command(
      name = "reconcile",
      description = "Compares every outcome with the ledgers. Exits with 1 on a difference.")
  static final class ReconcileCommand extends LedgerReadingCommand {
    /** With the TTL, the time in which an open group must end. */
    private static final long TERMINATION_MS = 2_000;

    @Override
    int runOnShards(ClusterConfig config, Markets markets, List<ShardClient> shards)
        throws InterruptedException {
      createConfigRecovery().verifyVenueConfigs(ledgers.listDirectories(getDirectory(), config));
      LedgerSet ledgerSet = ledgers.createLedgerSet(getDirectory(), config, Set.of());
      ledgerSet.acceptEmptiedLedgers();
      try (Reconciler reconciler = new Reconciler(shards, ledgerSet)) {
        long outcomeCount = reconciler.scanRanges();
        if (reconciler.hasDifferingRange()) {
          Thread.sleep(config.computeMaxLockTtlMs() + TERMINATION_MS);
        }
        long differenceCount =
            reconciler.reportDifferences(
                markets, (id, finding) -> printFinding(markets, id, finding));
        System.err.printf(
            "Compared %d outcomes: %d groups differ.%n", outcomeCount, differenceCount);
        return differenceCount == 0 ? 0 : 1;
      }
    }
  }
}
