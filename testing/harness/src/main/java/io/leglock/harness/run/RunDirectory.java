package io.leglock.harness.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leglock.harness.scenario.Scenario;
import io.leglock.runtime.config.YamlFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.CloseHelper;

/**
 * The output and data directories, which one run at a time locks. docs/scenarios.md lists its
 * files.
 */
final class RunDirectory implements Closeable {
  private static final String SCENARIO_FILE = "resolved-scenario.yaml";
  private static final List<String> OUTPUT_NAMES =
      List.of("cluster", "history", "audit", "faults.json", "report.json", "report.html");

  private final Path root;
  private final Path dataRoot;
  private final List<FileChannel> lockChannels = new ArrayList<>();

  /**
   * Replaces the files of an earlier run, and refuses to replace any others. The two roots may be
   * the same.
   */
  RunDirectory(Path root, Path dataRoot, Scenario scenario) throws IOException {
    this.root = Files.createDirectories(root).toRealPath();
    this.dataRoot = Files.createDirectories(dataRoot).toRealPath();
    try {
      for (Path directory : Set.copyOf(List.of(this.root, this.dataRoot))) {
        claimDirectory(directory, scenario);
      }
      if (!this.root.equals(this.dataRoot)) {
        Files.createSymbolicLink(
            Files.createDirectories(getClusterDirectory()).resolve("logs"),
            Files.createDirectories(this.root.resolve("cluster/logs")));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private void claimDirectory(Path directory, Scenario scenario) throws IOException {
    List<Path> outputs = OUTPUT_NAMES.stream().map(directory::resolve).toList();
    for (Path path : outputs) {
      if (Files.exists(path) && !Files.exists(directory.resolve(SCENARIO_FILE))) {
        throw new IllegalArgumentException(
            path + " exists and is not from an earlier run: choose another directory");
      }
    }
    FileChannel channel = FileChannel.open(directory.resolve(SCENARIO_FILE), CREATE, WRITE);
    lockChannels.add(channel);
    if (channel.tryLock() == null) {
      throw new IllegalArgumentException("another run is using the directory " + directory);
    }
    deletePaths(outputs);
    Channels.newOutputStream(channel.truncate(0))
        .write(YamlFiles.formatValue(scenario).getBytes(UTF_8));
  }

  Path getClusterDirectory() {
    return dataRoot.resolve("cluster");
  }

  Path getHistoryDirectory() {
    return dataRoot.resolve("history");
  }

  Path getAuditDirectory() {
    return dataRoot.resolve("audit");
  }

  Path getFaultFile() {
    return root.resolve("faults.json");
  }

  void deleteBulkData() throws IOException {
    deletePaths(
        List.of(getClusterDirectory().resolve("data"), getHistoryDirectory(), getAuditDirectory()));
  }

  @Override
  public void close() {
    CloseHelper.closeAll(lockChannels);
  }

  /** Follows no symbolic link, so the logs in an earlier output directory stay. */
  private static void deletePaths(List<Path> roots) throws IOException {
    for (Path root : roots.stream().filter(Files::exists).toList()) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
