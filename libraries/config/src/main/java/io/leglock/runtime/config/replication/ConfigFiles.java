package io.leglock.runtime.config.replication;

import io.leglock.protocol.market.MarketTable;
import io.leglock.runtime.config.AccountCounts;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.MarketDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The config files of one process: {@code cluster.yaml}, and each {@link RecordFile}. */
final class ConfigFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigFiles.class);

  private final ClusterDirectory directory;
  private final ClusterConfig fileConfig;
  private final ProcessConfig self;
  private final Path dataPath;

  ConfigFiles(ClusterDirectory directory, String name) {
    this.directory = directory;
    fileConfig = directory.readConfig();
    self = fileConfig.getProcess(name);
    dataPath = directory.getDataDirectory(self);
  }

  /** Returns the valid records, by a name for messages. The process's own is the first. */
  Map<String, ConfigRecord> readCopies() {
    List<RecordFile> files = new ArrayList<>(List.of(RecordFile.ofDirectory(dataPath)));
    if (self.isCoordinator()) {
      files.add(RecordFile.ofHost(directory));
    }
    files.addAll(RecordFile.listStamps(dataPath));
    Map<String, ConfigRecord> copies = new LinkedHashMap<>();
    for (RecordFile file : files) {
      try {
        file.readRecord(fileConfig.clusterId())
            .ifPresent(copy -> copies.put(formatSource(file), copy));
      } catch (ClusterVersions.UnsupportedException e) {
        throw e;
      } catch (IllegalArgumentException | UncheckedIOException e) {
        LOG.warn("the config will be fetched from other nodes: {}", e.getMessage());
      }
    }
    return copies;
  }

  /** Returns the revision with which the process starts. */
  ConfigRecord selectRecord(Map<String, ConfigRecord> copies) {
    ConfigRecord stored = findUsableCopy(copies, RecordFile.ofDirectory(dataPath));
    ConfigRecord hostCopy = findUsableCopy(copies, RecordFile.ofHost(directory));
    if (hostCopy != null && (stored == null || hostCopy.isDescendantOf(stored))) {
      stored = hostCopy;
    }
    // A new node waits for a revision that lists it.
    if (stored == null
        || stored.config().listProcesses().stream()
            .noneMatch(process -> process.name().equals(self.name()))) {
      ConfigRecord uncommitted = ConfigRecord.ofFile(fileConfig);
      if (!isUsable(uncommitted)) {
        throw new IllegalArgumentException(
            "%s has no tokens, like a venue's copy: %s needs the file of a coordinator's or an operator's host"
                .formatted(directory.configFile(), self.name()));
      }
      fileConfig.validateSize();
      return uncommitted;
    }
    return stored;
  }

  /** Returns whether the file's settings may be committed as the successor of {@code stored}. */
  boolean isEditOf(ClusterConfig stored) {
    // Each host may have edited only its own processes, and a new revision would outdate that.
    return fileConfig.revision() == stored.revision()
        && fileConfig.listProcesses().equals(stored.listProcesses());
  }

  /**
   * Throws if {@code selected} leaves the file's data directory for one that may be empty or old.
   */
  void validateDataDirectory(ClusterConfig selected) {
    Path selectedPath = directory.getDataDirectory(selected.getProcess(self.name()));
    for (ProcessConfig process : directory.readEditedConfig().listProcesses()) {
      Path path = directory.getDataDirectory(process);
      if (process.name().equals(self.name())
          && !path.normalize().equals(selectedPath.normalize())
          && Files.exists(RecordFile.ofDirectory(path).path())) {
        throw new IllegalArgumentException(
            "%s has its data in %s, but %s is ignored, and revision %d has the dataDirectory %s: run `leglock cluster pull` or copy %s over that file, and repeat the edit"
                .formatted(
                    self.name(),
                    path,
                    directory.configFile(),
                    selected.revision(),
                    selectedPath,
                    directory.getFallbackConfigFile()));
      }
    }
  }

  private @Nullable ConfigRecord findUsableCopy(Map<String, ConfigRecord> copies, RecordFile file) {
    ConfigRecord copy = copies.get(formatSource(file));
    return copy != null && isUsable(copy) ? copy : null;
  }

  /** To a node, a venue's copy is only evidence that its revision exists. */
  private boolean isUsable(ConfigRecord copy) {
    return copy.hasPolicy() || !self.isCoordinator();
  }

  private String formatSource(RecordFile file) {
    return self.name() + "'s " + directory.root().relativize(file.path());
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
    RecordFile.ofDirectory(dataPath).writeIfNewer(committed);
    for (RecordFile stamp : RecordFile.listStamps(dataPath)) {
      stamp.writeIfNewer(committed.withoutPolicy());
    }
    if (self.isCoordinator()) {
      tryUpdateFile(directory, committed, /* writesHostCopy= */ true);
    } else {
      updateFileWithoutPolicy(directory, committed);
    }
  }

  /** A config without tokens must not replace the file of a node or an operator. */
  static void updateFileWithoutPolicy(ClusterDirectory directory, ConfigRecord committed) {
    if (!directory.hasAdminCredentials(committed.config())) {
      tryUpdateFile(directory, committed.withoutPolicy(), /* writesHostCopy= */ false);
    }
  }

  private static void tryUpdateFile(
      ClusterDirectory directory, ConfigRecord committed, boolean writesHostCopy) {
    try {
      directory
          .writeConfigIfNewer(committed.config(), committed::containsFile)
          .ifPresent(LOG::warn);
      if (writesHostCopy) {
        RecordFile.writeHostCopy(directory, committed);
      }
    } catch (IllegalArgumentException | UncheckedIOException e) {
      LOG.warn("cannot update {}: {}", directory.configFile(), e.getMessage());
    }
  }

  /**
   * Takes the addresses and the start-up settings from the file, so that a stopped cluster can be
   * moved. Tokens, limits, markets and placement change only through the log.
   */
  ClusterConfig mergeFileSettings(ClusterConfig stored) {
    if (fileConfig.revision() < stored.revision()) {
      return stored;
    }
    String problem = "it changes a setting that is fixed for the life of the cluster";
    if (FixedSettings.formatImmutableSettings(fileConfig)
        .equals(FixedSettings.formatImmutableSettings(stored))) {
      try {
        ClusterConfig merged = fileConfig.withReplicatedState(stored);
        if (!merged.equals(stored)) {
          merged.validateSize();
          validateAccountCount(stored);
        }
        return merged;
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

  /** Each account keeps one index, under which its IDs, limits and kill switch are stored. */
  private void validateAccountCount(ClusterConfig stored) {
    int accountCount = fileConfig.accountCount();
    if (accountCount < stored.accountCount()) {
      throw new IllegalArgumentException(
          "accountCount is %d: expected at least %d, since accounts may have stored outcomes"
              .formatted(accountCount, stored.accountCount()));
    }
    String hash = stored.toCatalog().manifest().accountsHash();
    if (hash == null || accountCount == stored.accountCount()) {
      return;
    }
    MarketTable accounts = openMarketStore().findStoredTable(hash);
    if (accounts == null) {
      throw new IllegalArgumentException(
          "accountCount cannot change until this process has fetched the market table " + hash);
    }
    AccountCounts.requireDistinctNames(accounts, stored.accountCount(), accountCount);
  }
}
