package io.leglock.runtime;

import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.MarkerFile;
import io.leglock.transport.RecoveryFence;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest recovery that a venue has heard of, so that the next one follows it even if
 * every node is emptied. A venue refuses no node for it.
 */
public final class VenueRecoveryMarker implements RecoveryFence {
  private static final Logger LOG = LoggerFactory.getLogger(VenueRecoveryMarker.class);

  private final MarkerFile marker;

  public VenueRecoveryMarker(Path dataPath, FileLabel label) {
    marker = new MarkerFile(dataPath.resolve(RecoveryMarkers.RECOVERED_AT_FILE), label);
  }

  /** Returns 0 if the marker is absent or damaged. */
  public long readTimeMs() throws IOException {
    return marker.exists() ? Math.max(0, marker.readValue()) : 0;
  }

  @Override
  public Times getTimes() {
    return new Times(0, 0);
  }

  @Override
  public synchronized void recordRecovery(long recoveredAtMs) {
    try {
      if (recoveredAtMs > 0 && recoveredAtMs > readTimeMs()) {
        marker.writeValue(recoveredAtMs);
      }
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", marker.path(), e.toString());
    }
  }
}
