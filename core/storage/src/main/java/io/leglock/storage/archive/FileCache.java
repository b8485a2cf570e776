package io.leglock.storage.archive;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.util.concurrent.Semaphore;

/** Bounds the descriptors and mappings of a node's archives, whose file count clients control. */
final class FileCache {
  static final int MAX_CHANNEL_COUNT = 8_192;

  /** A quarter of the default {@code vm.max_map_count}. */
  static final int MAX_MAPPING_COUNT = 16_384;

  /** Clients may take three quarters of the descriptors, and logs and other nodes need some. */
  private static final int DESCRIPTOR_LIMIT_DIVISOR = 8;

  final ResourceCache<FileChannel> channels;
  final ResourceCache<FileMapping> mappings;

  /** A file needs a permit to stay pinned from a write until a later sync. */
  final Semaphore unsyncedFilePermits;

  FileCache(int maxChannelCount, int maxMappingCount) {
    channels = new ResourceCache<>(maxChannelCount);
    mappings = new ResourceCache<>(maxMappingCount);
    unsyncedFilePermits = new Semaphore(maxChannelCount / 2);
  }

  /** Returns a cache that fits this process's {@code ulimit -n}. */
  static FileCache createForProcess() {
    long channelCount = 0;
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix) {
      channelCount =
          Math.min(MAX_CHANNEL_COUNT, unix.getMaxFileDescriptorCount() / DESCRIPTOR_LIMIT_DIVISOR);
    }
    return new FileCache(
        channelCount > 0 ? (int) channelCount : MAX_CHANNEL_COUNT, MAX_MAPPING_COUNT);
  }
}
