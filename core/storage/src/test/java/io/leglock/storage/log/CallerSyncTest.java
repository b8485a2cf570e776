package io.leglock.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallerSyncTest {
  @Test
  void leavesALargeWriteToTheWriterThread(@TempDir Path directory) throws Exception {
    Semaphore wakeUps = new Semaphore(0);
    try (FileLog log =
        FileLog.open(directory, FileLabel.NO_CLUSTER, wakeUps::release, new DiskFaults())) {
      synchronized (log) {
        LongSupplier callerSync = log.enableCallerSync();
        log.append(out -> out.writeRaw(new byte[100_000], 0, 100_000));
        log.flush();
        assertThat(callerSync.getAsLong()).isEqualTo(Long.MAX_VALUE);
        assertThat(log.getDurablePosition()).isZero();
      }
      assertThat(wakeUps.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
      assertThat(log.getDurablePosition()).isEqualTo(1);
    }
  }

  @Test
  void reportsAFailedWrite(@TempDir Path directory) throws Exception {
    DiskFaults faults = new DiskFaults();
    try (FileLog log = FileLog.open(directory, FileLabel.NO_CLUSTER, () -> {}, faults)) {
      LongSupplier callerSync = log.enableCallerSync();
      faults.setWriteFailing(true);
      log.append(out -> out.writeInt(1));
      log.flush();
      long unused = callerSync.getAsLong();
      assertThatThrownBy(log::getDurablePosition).hasMessageContaining("No space left");
    }
  }

  @Test
  void leavesSyncsToTheWriterThreadAfterASlowOne(@TempDir Path directory) throws Exception {
    DiskFaults faults = new DiskFaults();
    Semaphore wakeUps = new Semaphore(0);
    try (FileLog log = FileLog.open(directory, FileLabel.NO_CLUSTER, wakeUps::release, faults)) {
      LongSupplier callerSync = log.enableCallerSync();
      faults.setSyncDelay(Duration.ofMillis(30));
      log.append(out -> out.writeInt(1));
      log.flush();
      while (log.getDurablePosition() < 1) {
        long unused = callerSync.getAsLong();
      }
      // Waits for the writer thread, in case it took the first sync and has yet to time it.
      synchronized (log) {
        log.append(out -> out.writeInt(2));
        log.flush();
      }
      assertThat(callerSync.getAsLong()).isEqualTo(Long.MAX_VALUE);
      while (log.getDurablePosition() < 2) {
        assertThat(wakeUps.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
      }
    }
  }
}
