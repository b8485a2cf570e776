package io.leglock.simulation.fault;

import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.CoordinatorProcess;
import io.leglock.simulation.cluster.NodeProcess;
import io.leglock.simulation.cluster.VenueProcess;
import io.leglock.simulation.runtime.DiskFiles;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.SeededRandom;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** Damages a random part of a node's files. The caller decides how much the cluster tolerates. */
final class DiskDamage {
  private static final int HEADER_BYTES = 32;

  private final RunContext context;
  private final SeededRandom random;

  DiskDamage(Cluster cluster) {
    context = cluster.getContext();
    random = context.random();
  }

  void damageGroupFile(CoordinatorProcess node, int shard) {
    damageAnyFile(node, node.listGroupFiles(shard), listArchiveKinds(node));
  }

  void damageIndex(CoordinatorProcess node, int shard) {
    damageAnyFile(node, node.listIndexRuns(shard), listArchiveKinds(node));
  }

  /** Requires a stopped {@code node}, because a log is read only at a start. */
  void damageLog(CoordinatorProcess node, int lane) {
    damageAnyFile(node, node.listLogSegments(lane), FileDamage.LOG_KINDS);
  }

  /** Damages the last segment of the stopped {@code venue}, which may never read the others. */
  void damageLedger(VenueProcess venue) {
    List<Path> segments = venue.listLedgerSegments();
    damageAnyFile(
        venue,
        segments.subList(Math.max(0, segments.size() - 1), segments.size()),
        FileDamage.LOG_KINDS);
    venue.onLedgerChanged();
  }

  void damageFile(NodeProcess node, Path file, FileDamage kind, int offset) {
    context.trace().recordEvent(kind + " at " + node + " in " + file + " at offset " + offset);
    String fileType = file.toString().substring(file.toString().lastIndexOf('.') + 1);
    context.metrics().countEvent("damage_" + fileType + "_" + kind.name().toLowerCase(Locale.ROOT));
    kind.applyTo(node, file, offset, random);
  }

  private static List<FileDamage> listArchiveKinds(NodeProcess node) {
    return node.isRunning() ? FileDamage.IN_PLACE_KINDS : List.of(FileDamage.values());
  }

  private void damageAnyFile(NodeProcess node, List<Path> files, List<FileDamage> kinds) {
    if (!files.isEmpty()) {
      Path file = random.pickElement(files);
      damageFile(node, file, random.pickElement(kinds), drawOffset(DiskFiles.readFile(file)));
    }
  }

  /** Favors the header, and avoids the preallocated zeros that end a log segment. */
  private int drawOffset(byte[] bytes) {
    int endOffset = random.nextBoolean(0.15) ? Math.min(HEADER_BYTES, bytes.length) : bytes.length;
    while (endOffset > 1 && bytes[endOffset - 1] == 0) {
      endOffset--;
    }
    return random.nextInt(endOffset);
  }
}
