package io.leglock.runtime;

import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data directory that a process last used on this host. Its file is in no host bundle, so it
 * outlasts a {@code cluster.yaml} that loses or changes the {@code dataDirectory}.
 */
final class LastDataDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(LastDataDirectory.class);

  private final ClusterDirectory directory;
  private final Path file;

  LastDataDirectory(ClusterDirectory directory, String name) {
    this.directory = directory;
    file = directory.getPidFile(name).resolveSibling(name + ".data");
  }

  static boolean hasData(Path dataPath) {
    return Files.exists(dataPath.resolve(DurableFiles.IDENTITY_FILE));
  }

  /** Throws if {@code process} would leave its data for a directory that is empty or older. */
  void requireNoAbandonedData(ProcessConfig process) throws IOException {
    if (Files.notExists(file)) {
      return;
    }
    Path lastPath = directory.root().resolve(Files.readString(file).strip());
    Path path = directory.getDataDirectory(process);
    if (hasData(lastPath) && !(Files.exists(path) && Files.isSameFile(path, lastPath))) {
      throw new IllegalArgumentException(
          "%s last ran with its data in %s, but the config has the dataDirectory %s: set dataDirectory to the former in %s, or move the former to the latter. If the latter is a current copy, rename the former"
              .formatted(process.name(), lastPath, path, directory.configFile()));
    }
  }

  /** A path in the cluster directory is stored as relative, so that both can move together. */
  void recordPath(Path dataPath) {
    Path root = directory.root();
    try {
      Files.createDirectories(file.getParent());
      AtomicFiles.writeText(
          file, (dataPath.startsWith(root) ? root.relativize(dataPath) : dataPath) + "\n");
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("cannot write {}: {}", file, e.getMessage());
    }
  }
}
