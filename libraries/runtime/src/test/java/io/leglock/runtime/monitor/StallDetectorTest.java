package io.leglock.runtime.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.FileLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StallDetectorTest {
  @AutoClose private FileLog log;

  @BeforeEach
  void openLog(@TempDir Path directory) throws IOException {
    log = FileLog.open(directory, new FileLabel("test"), () -> {}, new DiskFaults());
  }

  @Test
  void reportsAnUnsyncedRecordButNotAnIdleLog() throws InterruptedException {
    StallDetector detector = new StallDetector(log, Runnable::run);
    assertThat(isStalledAfterProbes(detector)).isFalse();
    long position = log.append(out -> out.writeInt(1));
    assertThat(isStalledAfterProbes(detector)).isTrue();
    log.flush();
    while (log.getDurablePosition() < position) {
      Thread.sleep(1);
    }
    log.append(out -> out.writeInt(2));
    detector.sendProbe();
    assertThat(detector.isStalled()).isFalse();
  }

  @Test
  void reportsABlockedThreadAndQueuesOneProbe() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    StallDetector detector = new StallDetector(log, tasks::add);
    assertThat(isStalledAfterProbes(detector)).isTrue();
    assertThat(tasks).hasSize(1);
    tasks.remove().run();
    assertThat(detector.isStalled()).isFalse();
  }

  @Test
  @Timeout(120)
  void blockedThreadWithoutALogFailsReadiness() throws InterruptedException {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    try (ProcessMonitor monitor = new ProcessMonitor(new Metrics())) {
      monitor.watchThread("gateway client 1", tasks::add);
      while (monitor.findWaitReason().isEmpty()) {
        Thread.sleep(50);
      }
      assertThat(monitor.findWaitReason().orElseThrow()).contains("gateway client 1");
    }
  }

  @Test
  @Timeout(120)
  void hungLogWriterFailsReadinessAlthoughNoRecordWaits(@TempDir Path directory) throws Exception {
    Semaphore resumption = new Semaphore(0);
    try (FileLog hungLog =
            FileLog.open(
                directory,
                new FileLabel("test"),
                resumption::acquireUninterruptibly,
                new DiskFaults());
        ProcessMonitor monitor = new ProcessMonitor(new Metrics())) {
      try {
        hungLog.append(out -> out.writeInt(1));
        hungLog.flush();
        monitor.watchLog("idle", log, Runnable::run);
        monitor.watchLog("ledger", hungLog, Runnable::run);
        while (!monitor.findWaitReason().orElse("").contains("ledger writer")) {
          Thread.sleep(50);
        }
      } finally {
        resumption.release(1_000);
      }
      while (monitor.findWaitReason().isPresent()) {
        Thread.sleep(50);
      }
      assertThat(hungLog.getDurablePosition()).isPositive();
    }
  }

  private static boolean isStalledAfterProbes(StallDetector detector) {
    for (int probe = 0; probe <= StallDetector.MAX_FAILED_PROBES; probe++) {
      detector.sendProbe();
    }
    return detector.isStalled();
  }
}
