package io.leglock.storage.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Disk faults that a scenario injects, from any thread. A new instance injects none. */
public final class DiskFaults {
  private volatile long syncDelayNs;
  private volatile boolean isDiskFull;
  private volatile boolean isWriteFailing;

  /** Adds {@code delay} to every sync. */
  public void setSyncDelay(Duration delay) {
    syncDelayNs = delay.toNanos();
  }

  /** Reports that only the reserve is free: new work is refused, and writes succeed. */
  public void setDiskFull(boolean isDiskFull) {
    this.isDiskFull = isDiskFull;
  }

  /** Fails every write as a disk with no free block does, which stops the node. */
  public void setWriteFailing(boolean isWriteFailing) {
    this.isWriteFailing = isWriteFailing;
  }

  boolean isDiskFull() {
    return isDiskFull;
  }

  /** Called by a writer thread before each synced write. */
  public void applyToWrite() throws IOException {
    try {
      TimeUnit.NANOSECONDS.sleep(syncDelayNs);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted during an injected sync delay", e);
    }
    if (isWriteFailing) {
      throw new IOException("No space left on device (injected)");
    }
  }
}
