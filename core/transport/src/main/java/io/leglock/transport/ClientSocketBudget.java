package io.leglock.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the client connections of all listeners of a process. A log that cannot open its next
 * segment stops the node, so clients must never take the last file descriptors.
 */
public final class ClientSocketBudget {
  /** Leaves a quarter of the process's descriptors for files and for other nodes. */
  public static final ClientSocketBudget PROCESS =
      new ClientSocketBudget(getDescriptorLimit() / 4 * 3);

  private final long maxSocketCount;
  private final AtomicLong socketCount = new AtomicLong();

  ClientSocketBudget(long maxSocketCount) {
    this.maxSocketCount = maxSocketCount;
  }

  /** Counts the accepted {@code channel} until it closes. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void countChannel(Channel channel) {
    channel.closeFuture().addListener(closed -> socketCount.decrementAndGet());
    socketCount.incrementAndGet();
  }

  long getMaxSocketCount() {
    return maxSocketCount;
  }

  public boolean isExceeded() {
    return socketCount.get() > maxSocketCount;
  }

  /**
   * Returns how many sockets a listener may accept at once. They evict others only later, so the
   * count may pass the budget by one batch. Beyond that, this returns 0.
   */
  public int getAcceptBatchSize() {
    int batchSize = (int) Math.min(maxSocketCount / 32 + 1, Integer.MAX_VALUE);
    return socketCount.get() - maxSocketCount < batchSize ? batchSize : 0;
  }

  private static long getDescriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && unix.getMaxFileDescriptorCount() > 0
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }
}
