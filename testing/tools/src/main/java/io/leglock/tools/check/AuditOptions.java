package io.leglock.tools.check;

import io.leglock.checker.format.FaultFile;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.Split;
import io.leglock.checker.model.TtlGrants;
import io.leglock.checker.partition.Resources;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a command needs to know about the run that it audits, and what it may use. */
final class AuditOptions {
  private static final int DEFAULT_LOCK_TTL_MS = 50;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      arity = "1..*",
      description = "Fault records. Without one, no late lock is excused.")
  private List<Path> faultFiles = new ArrayList<>();

  @Option(
      names = "--lock-ttl-ms",
      paramLabel = "MS",
      description = "The lock TTL (default: the cluster's, or " + DEFAULT_LOCK_TTL_MS + ").")
  private @Nullable Integer lockTtlMs;

  @Option(
      names = "--max-venue-ttl-ms",
      paramLabel = "MS",
      description =
          "The longest TTL that any venue may have granted (default: its configured one).")
  private int maxVenueTtlMs;

  @Option(
      names = "--clock-tolerance-ms",
      paramLabel = "MS",
      description = "The most by which two host clocks differ (default: 0).")
  private int clockToleranceMs;

  @Option(
      names = "--max-restart-ms",
      paramLabel = "MS",
      description =
          "For how long after its repair began a fault can excuse a delay (default: ${DEFAULT-VALUE}).")
  private int maxRestartMs = AuditSettings.DEFAULT_MAX_RESTART_MS;

  @Option(
      names = "--measured-start-micros",
      paramLabel = "TIME",
      description = "Unix time at which the statistics start (default: the first group).")
  private long measuredStartMicros;

  @Option(
      names = "--measured-end-micros",
      paramLabel = "TIME",
      description = "Unix time at which the statistics end (default: the last group).")
  private long measuredEndMicros = Fault.NEVER;

  @Option(
      names = "--split-accounts",
      paramLabel = "FIRST-LAST",
      description = "Reports a range of accounts separately, such as A0000-A0009.")
  private List<String> accountRanges = new ArrayList<>();

  @Option(
      names = "--split-venue",
      paramLabel = "VENUE",
      description = "Reports the groups that use a venue, and those that avoid it, separately.")
  private List<String> venues = new ArrayList<>();

  @Option(
      names = "--temporary-directory",
      paramLabel = "DIRECTORY",
      description = "Where records that exceed the memory limit go (default: ${DEFAULT-VALUE}).")
  private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--max-temporary-bytes",
      paramLabel = "BYTES",
      description = "The limit of the temporary files (default: ${DEFAULT-VALUE}).")
  private long maxTemporaryBytes = Resources.DEFAULT_MAX_DISK_BYTES;

  AuditSettings readSettings(@Nullable ClusterDirectory cluster) throws IOException {
    ClusterConfig config = cluster == null ? null : cluster.readConfig();
    List<Fault> faults = new ArrayList<>();
    for (Path file : faultFiles) {
      faults.addAll(FaultFile.read(file));
    }
    return new AuditSettings(
        Objects.requireNonNullElse(
            lockTtlMs, config == null ? DEFAULT_LOCK_TTL_MS : config.lockTtlMs()),
        config == null
            ? new TtlGrants(Map.of(), maxVenueTtlMs)
            : ClusterAudit.readTtlGrants(config, maxVenueTtlMs),
        clockToleranceMs,
        maxRestartMs,
        measuredStartMicros,
        measuredEndMicros,
        config == null ? List.of() : ClusterAudit.listShardReplicas(config.toTopology()),
        listSplits(config),
        faults,
        config == null || config.toCatalog().venueCount() > 1,
        /* maxClockCorrectionMs= */ 0,
        cluster == null
            ? List.of()
            : ClusterAudit.listCreditBounds(cluster.readConfig(), cluster::readMarkets));
  }

  Resources getResources() {
    return Resources.createDefault(temporaryDirectory).withMaxDiskBytes(maxTemporaryBytes);
  }

  private List<Split> listSplits(@Nullable ClusterConfig config) {
    List<Split> splits = new ArrayList<>();
    for (String range : accountRanges) {
      String[] names = range.split("-", 2);
      Split split =
          Split.ofAccounts(
              range,
              NameFormat.ACCOUNT.parse(names[0]),
              NameFormat.ACCOUNT.parse(names[names.length - 1]));
      if (split.first() > split.last()) {
        throw new IllegalArgumentException("--split-accounts " + range + " ends before it starts");
      }
      splits.add(split);
    }
    for (String venue : venues) {
      int index =
          config == null
              ? NameFormat.VENUE.parse(venue)
              : config.getProcess(venue).requireRole("venue").getIndex();
      splits.add(Split.ofVenue("uses " + venue, index, true));
      splits.add(Split.ofVenue("avoids " + venue, index, false));
    }
    return splits;
  }
}
