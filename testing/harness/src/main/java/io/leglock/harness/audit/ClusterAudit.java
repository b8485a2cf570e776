package io.leglock.harness.audit;

import io.leglock.checker.Checker;
import io.leglock.checker.input.InputFiles;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.Resources;
import io.leglock.checker.result.AuditResult;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Feeds the ledgers on the venues' disks to the checker, without an export in between. */
public final class ClusterAudit {
  private ClusterAudit() {}

  public static AuditResult audit(
      List<Path> ledgerDirectories,
      Path historyDirectory,
      AuditSettings settings,
      Path temporaryDirectory)
      throws IOException {
    List<AuditInput> inputs =
        new ArrayList<>(InputFiles.openHistories(historyDirectory, List.of()));
    inputs.addAll(openLedgers(ledgerDirectories, 0, Markets.NUMBERED));
    return Checker.audit(inputs, settings, Resources.createDefault(temporaryDirectory));
  }

  /**
   * Opens each ledger and those of the disks that it replaced. Throws if one lacks its start.
   * {@code clockOffsetMicros} is added to every time.
   */
  public static List<AuditInput> openLedgers(
      List<Path> ledgerDirectories, long clockOffsetMicros, Markets markets) throws IOException {
    List<AuditInput> inputs = new ArrayList<>();
    for (Path current : ledgerDirectories) {
      inputs.addAll(openLedger(current, 0, clockOffsetMicros, markets));
      for (int disk = 1; Files.exists(getReplacedLedger(current, disk)); disk++) {
        inputs.addAll(
            openLedger(getReplacedLedger(current, disk), disk, clockOffsetMicros, markets));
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
      Path directory, int replacedDisk, long clockOffsetMicros, Markets markets)
      throws IOException {
    List<LedgerSegment> segments =
        Files.isDirectory(directory) ? LedgerSegment.listSegments(List.of(directory)) : List.of();
    if (segments.isEmpty()
        || (segments.get(0).number() != 0
            && LedgerRetention.readDroppedEpochDays(directory).isEmpty())) {
      throw new IOException(
          "the audit is incomplete: the ledger " + directory + " or its first segment is missing");
    }
    return segments.stream()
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

  /** Returns the ledger directory of every venue. */
  public static List<Path> listLedgers(ClusterDirectory cluster) {
    return cluster.readConfig().venues().stream()
        .map(venue -> cluster.getDataDirectory(venue).resolve("ledger"))
        .toList();
  }

  /** Returns the ledger directories that exist on this host. */
  public static List<Path> listLocalLedgers(ClusterDirectory cluster) {
    return listLedgers(cluster).stream().filter(Files::isDirectory).toList();
  }
}
