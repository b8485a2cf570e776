package io.leglock.runtime.control;

import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.MarketDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two copies of the config on a process's host: {@code cluster.yaml}, and the stored record.
 */
final class ConfigFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigFiles.class);

  private final ClusterDirectory directory;
  private final ClusterConfig fileConfig;
  private final ProcessConfig self;
  private final Path recordFile;

  ConfigFiles(ClusterDirectory directory, String name) {
    this.directory = directory;
    fileConfig = directory.readConfig();
    self = fileConfig.getProcess(name);
    recordFile = directory.getDataDirectory(self).resolve("config");
  }

  /** Returns the config with which the process starts. */
  ConfigRecord readRecord() {
    ConfigRecord stored = findStoredRecord();
    // The data directory's identity check refuses the data of another cluster.
    if (stored == null || !stored.config().clusterId().equals(fileConfig.clusterId())) {
      return ConfigRecord.of(List.of(), fileConfig);
    }
    return fileConfig.revision() < stored.config().revision()
        ? stored
        : stored.withConfig(mergeFileSettings(stored.config()));
  }

  MarketStore openMarketStore() {
    return new MarketStore(
        manifest ->
            self.isCoordinator()
                ? manifest.listHashes()
                : manifest.listVenueHashes(self.getIndex()),
        List.of(
            MarketDirectory.ofParent(directory.getDataDirectory(self)),
            directory.getMarketDirectory()));
  }

  void writeRecord(ConfigRecord committed) {
    AtomicFiles.writeSecret(recordFile, committed.formatText());
    // A venue's config has no tokens, so it must not replace the file of a node or an operator.
    if (self.isCoordinator() || !hasAdminCredentials(committed.config())) {
      try {
        directory.writeConfigIfNewer(committed.config());
      } catch (IllegalArgumentException | UncheckedIOException e) {
        LOG.warn("cannot update {}: {}", directory.configFile(), e.getMessage());
      }
    }
  }

  /**
   * Takes the addresses and the start-up settings from the file, so that a stopped cluster can be
   * moved. Tokens, limits, markets and placement change only through the log.
   */
  private ClusterConfig mergeFileSettings(ClusterConfig stored) {
    String problem = "it changes a setting that is fixed for the life of the cluster";
    if (FixedSettings.formatImmutableSettings(fileConfig)
        .equals(FixedSettings.formatImmutableSettings(stored))) {
      try {
        return fileConfig.withReplicatedState(stored);
      } catch (IllegalArgumentException e) {
        problem = e.getMessage();
      }
    }
    LOG.warn(
        "starting with revision {} instead of {}: {}",
        stored.revision(),
        directory.configFile(),
        problem);
    return stored;
  }

  private boolean hasAdminCredentials(ClusterConfig config) {
    return Files.exists(directory.getAdminTokenFile())
        || config.coordinators().stream()
            .anyMatch(node -> Files.exists(directory.getServiceTokenFile(node.name())));
  }

  private @Nullable ConfigRecord findStoredRecord() {
    try {
      String text = new String(Files.readAllBytes(recordFile), StandardCharsets.UTF_8);
      return ConfigRecord.parseText(recordFile.toString(), text);
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("the config will be fetched from other nodes: {}", e.getMessage());
      return null;
    }
  }
}
