package io.leglock.harness.audit;

import io.leglock.checker.Checker;
import io.leglock.checker.input.InputFiles;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.CreditBound;
import io.leglock.checker.model.TtlGrants;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.Resources;
import io.leglock.checker.result.AuditResult;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Feeds the ledgers on the venues' disks to the checker, without an export in between. */
public final class ClusterAudit {
  /**
   * A changed credit limit applies once its command returns, which is assumed to take no longer.
   */
  private static final long CREDIT_CHANGE_MICROS = TimeUnit.SECONDS.toMicros(30);

  private ClusterAudit() {}

  /** Ledgers have no currency, so this omits limits that share an account with another currency. */
  public static List<CreditBound> listCreditBounds(
      ClusterConfig config, Supplier<Markets> marketsReader) {
    if (config.creditLimits().isEmpty()) {
      return List.of();
    }
    Markets markets = marketsReader.get();
    List<CreditLimit> limits = config.toAccessPolicy(markets).creditLimits();
    return limits.stream()
        .filter(limit -> limit.accounts().countAccounts() > 0)
        .filter(
            limit ->
                limits.stream()
                    .allMatch(
                        other ->
                            other.currency().equals(limit.currency())
                                || other.accounts().intersect(limit.accounts()).countAccounts()
                                    == 0))
        .map(limit -> toCreditBound(limit, markets))
        .toList();
  }

  /** The time 0 stands for the cluster's first config. */
  private static long computeEffectMicros(long changedAtMs) {
    return changedAtMs == 0 ? 0 : changedAtMs * 1_000 + CREDIT_CHANGE_MICROS;
  }

  private static CreditBound toCreditBound(CreditLimit limit, Markets markets) {
    SortedSet<String> accountNames = new TreeSet<>();
    if (!limit.accounts().equals(AccountSet.ALL)) {
      for (int account : limit.accounts().listAccounts()) {
        accountNames.add(markets.formatAccount(account).toUpperCase(Locale.ROOT));
      }
    }
    return new CreditBound(
        limit.name(),
        accountNames,
        limit.perAccount(),
        CreditLimit.toNotional(limit.maxAmount()),
        computeEffectMicros(limit.sinceMs()),
        computeEffectMicros(limit.loweredAtMs()));
  }

  public static TtlGrants readTtlGrants(ClusterConfig config, int maxTemporaryTtlMs) {
    Map<Integer, Integer> ttlsMsByVenue = new HashMap<>();
    for (var venue : config.venues()) {
      Integer ttlMs = venue.getVenueConfig().lockTtlMs();
      if (ttlMs != null) {
        ttlsMsByVenue.put(venue.getIndex(), ttlMs);
      }
    }
    return new TtlGrants(ttlsMsByVenue, maxTemporaryTtlMs);
  }

  public static AuditResult audit(
      List<StoredLedger> ledgers,
      Path historyDirectory,
      AuditSettings settings,
      Path temporaryDirectory)
      throws IOException {
    List<AuditInput> inputs =
        new ArrayList<>(InputFiles.openHistories(historyDirectory, List.of()));
    inputs.addAll(openLedgers(ledgers, 0, Markets.NUMBERED));
    return Checker.audit(inputs, settings, Resources.createDefault(temporaryDirectory));
  }

  /**
   * Opens each ledger and those of the disks that it replaced. Throws if one is absent. {@code
   * clockOffsetMicros} is added to every time.
   */
  public static List<AuditInput> openLedgers(
      List<StoredLedger> ledgers, long clockOffsetMicros, Markets markets) throws IOException {
    List<AuditInput> inputs = new ArrayList<>();
    for (StoredLedger current : ledgers) {
      inputs.addAll(openLedger(current, 0, clockOffsetMicros, markets));
      for (int disk = 1; Files.exists(getReplacedLedger(current.directory(), disk)); disk++) {
        StoredLedger replaced =
            new StoredLedger(
                getReplacedLedger(current.directory(), disk), current.clusterId(), current.venue());
        inputs.addAll(openLedger(replaced, disk, clockOffsetMicros, markets));
      }
    }
    return inputs;
  }

  /**
   * Returns where the ledger of a venue's replaced {@code disk} is kept: beside its data directory.
   */
  public static Path getReplacedLedger(Path ledgerDirectory, int disk) {
    return Path.of(ledgerDirectory.toAbsolutePath().getParent() + ".replaced-ledger-" + disk);
  }

  private static List<AuditInput> openLedger(
      StoredLedger ledger, int replacedDisk, long clockOffsetMicros, Markets markets)
      throws IOException {
    if (!Files.isDirectory(ledger.directory())) {
      throw new IOException(
          "the audit is incomplete: the ledger "
              + ledger.directory()
              + " or its first segment is missing");
    }
    if (replacedDisk == 0) {
      ledger.requireNoGap();
    }
    return LedgerSegment.listSegments(List.of(ledger)).stream()
        .<AuditInput>map(
            segment ->
                partitioner ->
                    segment.readEvents(
                        event ->
                            partitioner.addEvent(
                                Conversions.toVenueEvent(
                                    event, replacedDisk, clockOffsetMicros, markets))))
        .toList();
  }

  /** Returns the names of the nodes that host each shard. */
  public static List<List<String>> listShardReplicas(Topology topology) {
    return topology.shards().stream()
        .map(shard -> shard.nodes().stream().map(NameFormat.COORDINATOR::format).toList())
        .toList();
  }

  /** Returns the ledger of every venue. */
  public static List<StoredLedger> listLedgers(ClusterDirectory cluster) {
    ClusterConfig config = cluster.readConfig();
    return config.venues().stream()
        .map(
            venue ->
                new StoredLedger(
                    cluster.getDataDirectory(venue).resolve("ledger"),
                    config.clusterId(),
                    venue.getIndex()))
        .toList();
  }

  /** Returns the ledgers that exist on this host. */
  public static List<StoredLedger> listLocalLedgers(ClusterDirectory cluster) {
    ClusterConfig config = cluster.readConfig();
    return listLedgers(cluster).stream()
        .filter(ledger -> Files.isDirectory(ledger.directory()))
        .filter(
            ledger -> !cluster.hasDataOfAnotherProcess(config.getProcess(ledger.getVenueName())))
        .toList();
  }
}
