package io.leglock.runtime.monitor;

import io.leglock.protocol.metrics.Metrics;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the free bytes and inodes of a data directory. A log or the archive can have a mount of
 * its own, so each pair of gauges describes the fullest file system.
 */
final class DiskSpaceSampler {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceSampler.class);

  /** The JDK reports no inode count, so each of these samples starts a process. */
  private static final int SAMPLES_PER_INODE_SAMPLE = 10;

  private record Usage(long freeCount, long totalCount) {}

  private final File dataDirectory;
  private final Metrics metrics;
  private int sampleCount;
  private boolean hasWarned;

  DiskSpaceSampler(Path dataDirectory, Metrics metrics) {
    this.dataDirectory = dataDirectory.toFile();
    this.metrics = metrics;
    // Both stay 0 while the count is unknown.
    metrics.getGauge("disk_free_inodes");
    metrics.getGauge("disk_size_inodes");
  }

  void sampleSpace() {
    List<File> directories = new ArrayList<>(List.of(dataDirectory));
    directories.addAll(
        List.of(
            Objects.requireNonNullElse(dataDirectory.listFiles(File::isDirectory), new File[0])));
    setGauges(
        "bytes",
        directories.stream().map(path -> new Usage(path.getUsableSpace(), path.getTotalSpace())));
    // A process with no subdirectory, such as a gateway, creates no files.
    if (directories.size() > 1 && sampleCount++ % SAMPLES_PER_INODE_SAMPLE == 0) {
      setGauges("inodes", readInodeUsages(directories));
    }
  }

  /** A file system that allocates inodes on demand reports a total of 0. */
  private void setGauges(String unit, Stream<Usage> usages) {
    usages
        .filter(usage -> usage.totalCount > 0)
        .min(Comparator.comparingDouble(usage -> (double) usage.freeCount / usage.totalCount))
        .ifPresent(
            usage -> {
              metrics.getGauge("disk_free_" + unit).set(usage.freeCount);
              metrics.getGauge("disk_size_" + unit).set(usage.totalCount);
            });
  }

  private Stream<Usage> readInodeUsages(List<File> directories) {
    List<String> command = new ArrayList<>(List.of("stat", "-f", "-c", "%d %c"));
    directories.forEach(directory -> command.add(directory.getAbsolutePath()));
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
      return new String(process.getInputStream().readAllBytes(), StandardCharsets.US_ASCII)
          .lines()
          .filter(line -> line.matches("\\d{1,18} \\d{1,18}"))
          .map(line -> line.split(" ", 2))
          .map(fields -> new Usage(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
    } catch (IOException e) {
      if (!hasWarned) {
        hasWarned = true;
        LOG.warn("cannot count the free inodes: {}", e.getMessage());
      }
      return Stream.empty();
    }
  }
}
