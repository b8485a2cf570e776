package io.leglock.transport;

import java.nio.file.Path;

/**
 * The certificates of a cluster's two CAs. Clients trust only the coordinators' CA, so no venue can
 * pass as a coordinator or a gateway, even with a client that checks no name.
 */
public record AuthorityFiles(Path coordinatorCaFile, Path venueCaFile) {
  public Path getCaFile(boolean isCoordinator) {
    return isCoordinator ? coordinatorCaFile : venueCaFile;
  }
}
