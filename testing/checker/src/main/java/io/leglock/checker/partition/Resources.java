package io.leglock.checker.partition;

import java.nio.file.Path;

/**
 * What an audit may use.
 *
 * @param maxMemoryBytes for stored records, and as much again for the partitions being audited
 */
public record Resources(Path temporaryDirectory, long maxMemoryBytes, long maxDiskBytes) {
  public static final long DEFAULT_MAX_DISK_BYTES = 12_000_000_000L;
  private static final long MAX_MEMORY_BYTES = 2L << 30;

  public static Resources createDefault(Path temporaryDirectory) {
    return new Resources(
        temporaryDirectory,
        Math.min(MAX_MEMORY_BYTES, Runtime.getRuntime().maxMemory() / 5),
        DEFAULT_MAX_DISK_BYTES);
  }

  public Resources withMaxDiskBytes(long bytes) {
    return new Resources(temporaryDirectory, maxMemoryBytes, bytes);
  }
}
