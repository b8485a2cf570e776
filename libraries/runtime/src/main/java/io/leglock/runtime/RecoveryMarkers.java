package io.leglock.runtime;

import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.MarkerFile;
import io.leglock.storage.disk.Quarantine;
import io.leglock.transport.RecoveryFence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Stores a node's {@link RecoveryFence.Times}, and quarantines replicas that miss a recovery. A
 * recovery's time follows that of every recovery that a node or a venue knows, whatever the clocks.
 */
public final class RecoveryMarkers implements RecoveryFence {
  /** A recovery posts its host's time here on every node, and gets the node's latest marker. */
  public static final String PREPARE_PATH = "/v1/recovery/prepare";

  /** It then posts its time here on every node, and only then to {@link #COMPLETE_PATH}. */
  public static final String JOIN_PATH = "/v1/recovery/join";

  public static final String COMPLETE_PATH = "/v1/recovery/complete";

  static final String RECOVERED_AT_FILE = "recovered-at";

  /** Less than a recovery takes, so that the clock orders two of which no disk has the first. */
  private static final long MAX_CLOCK_SKEW_MS = 5_000;

  private static final long NOT_NEW = -1;

  private static final Pattern REPLICA_DIRECTORY =
      Pattern.compile("log-\\d+|config-log|" + ServerContext.ARCHIVE_DIRECTORY);

  private final MarkerFile validSince;
  private final MarkerFile recoveredAt;
  private final Runnable restarter;
  private volatile Times times;

  /** If this process started without replicas, the latest recovery that they cannot predate. */
  private final long createdAtMs;

  private boolean hasMetPeer;

  /**
   * Call it before any replica opens.
   *
   * @param restarter closes the replicas and creates this object again
   */
  RecoveryMarkers(Path dataPath, FileLabel label, long nowMs, Runnable restarter)
      throws IOException {
    this.restarter = restarter;
    validSince = new MarkerFile(dataPath.resolve("valid-since"), label);
    recoveredAt = new MarkerFile(dataPath.resolve(RECOVERED_AT_FILE), label);
    long recoveredAtMs = readOrCreate(recoveredAt, 0);
    List<Path> replicaPaths =
        DurableFiles.listEntries(dataPath).stream()
            .filter(
                entry -> REPLICA_DIRECTORY.matcher(String.valueOf(entry.getFileName())).matches())
            .toList();
    createdAtMs = replicaPaths.isEmpty() ? nowMs : NOT_NEW;
    // No reading of this node's clock is stored, since a fast one would outrank later recoveries.
    if (readOrCreate(validSince, recoveredAtMs)
        > Math.max(nowMs + MAX_CLOCK_SKEW_MS, recoveredAtMs)) {
      // An earlier release stored a fast clock, or a recovery was interrupted.
      validSince.writeValue(recoveredAtMs);
    }
    times = new Times(validSince.readValue(), recoveredAtMs);
    if (times.predates(times)) {
      for (Path path : replicaPaths) {
        Quarantine.moveFile(
            path,
            path + " predates the recovery of " + Instant.ofEpochMilli(times.recoveredAtMs()));
      }
      advanceValidSince(times.recoveredAtMs());
    }
  }

  @Override
  public Times getTimes() {
    return times;
  }

  /** Returns the time that a new recovery must follow. Refuses a clock far from this node's. */
  long prepareRecovery(long timeMs, long nowMs) {
    if (Math.abs(timeMs - nowMs) > MAX_CLOCK_SKEW_MS) {
      throw new IllegalArgumentException(
          "the recovery's time %s differs from this node's %s: correct the clocks, and repeat it"
              .formatted(Instant.ofEpochMilli(timeMs), Instant.ofEpochMilli(nowMs)));
    }
    return Math.max(times.validSinceMs(), times.recoveredAtMs());
  }

  void joinRecovery(long timeMs) {
    advanceValidSince(timeMs);
  }

  private synchronized void advanceValidSince(long timeMs) {
    if (timeMs > times.validSinceMs()) {
      writeMarker(validSince, timeMs);
      times = new Times(timeMs, times.recoveredAtMs());
    }
  }

  @Override
  public synchronized void recordRecovery(long recoveredAtMs) {
    // New replicas have no entry of a recovered cluster before this, and none of another if this is
    // their first peer.
    if (createdAtMs != NOT_NEW && (!hasMetPeer || recoveredAtMs <= createdAtMs)) {
      advanceValidSince(recoveredAtMs);
    }
    hasMetPeer = true;
    if (recoveredAtMs > times.recoveredAtMs() && !mayBeOfLostRecovery(recoveredAtMs)) {
      writeMarker(recoveredAt, recoveredAtMs);
      times = new Times(times.validSinceMs(), recoveredAtMs);
      if (times.predates(times)) {
        restarter.run();
      }
    }
  }

  /**
   * Returns whether {@code timeMs} may be of a recovery with fast clocks, of which this node's
   * recovery found no trace. One stale peer would then quarantine every current replica.
   */
  private boolean mayBeOfLostRecovery(long timeMs) {
    long expectedMs = Math.max(System.currentTimeMillis(), times.validSinceMs());
    return times.recoveredAtMs() != 0 && timeMs - expectedMs > MAX_CLOCK_SKEW_MS;
  }

  /** A damaged marker counts as absent. */
  private static long readOrCreate(MarkerFile marker, long defaultValue) throws IOException {
    if (!marker.exists() || marker.readValue() == MarkerFile.INVALID) {
      marker.writeValue(defaultValue);
    }
    return marker.readValue();
  }

  private static void writeMarker(MarkerFile marker, long value) {
    try {
      marker.writeValue(value);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + marker.path(), e);
    }
  }
}
