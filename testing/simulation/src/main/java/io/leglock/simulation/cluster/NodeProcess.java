package io.leglock.simulation.cluster;

import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.simulation.runtime.EventLoop;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.SimulatedExecutor;
import io.leglock.simulation.runtime.SimulatedProcess;
import io.leglock.storage.disk.BackgroundExecutor;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.LogQuarantine;
import io.leglock.storage.log.MemoryLog;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A coordinator or venue process, with its disk and a backup of it. */
public abstract class NodeProcess extends SimulatedProcess {
  private static final int MAX_CRASH_OPERATION_COUNT = 20;

  final Cluster cluster;
  final DiskFaults diskFaults = new DiskFaults();

  private final int index;

  /** For each thread that writes to the disk, the action that runs all its pending writes. */
  private final List<Runnable> writers = new ArrayList<>();

  private MemoryDisk disk = new MemoryDisk();
  private MemoryDisk backup = new MemoryDisk();
  private @Nullable ConfigRecord storedConfig;
  private @Nullable ConfigRecord backupConfig;

  NodeProcess(Cluster cluster, NameFormat nameFormat, int index) {
    super(cluster.getContext(), nameFormat.format(index));
    this.cluster = cluster;
    this.index = index;
  }

  public final int getIndex() {
    return index;
  }

  public final MemoryDisk getBackup() {
    return backup;
  }

  /** Keeps a copy of what is durable now. Before the first call, the backup is an empty disk. */
  public final void takeBackup() {
    backup = disk.copySynced();
    backupConfig = storedConfig;
  }

  public final void discardBackup() {
    backup = new MemoryDisk();
    backupConfig = null;
  }

  /** Replaces the disk of this stopped process with its backup. */
  public void restoreBackup() {
    disk = backup.copySynced();
    storedConfig = backupConfig;
  }

  public final void setDiskFull(boolean isDiskFull) {
    diskFaults.setDiskFull(isDiskFull);
  }

  /** Passes the cluster's current topology to the running actors. */
  abstract void reloadTopology();

  /** Called after a crash, when the disk has what the next start will find. */
  abstract void onStopped();

  /** Creates the actors from what is on disk, in lane order. */
  abstract List<EventLoop> openActors();

  /**
   * Returns null in a run without config actors. The config actor's loop gets {@code loopIndex}.
   */
  final @Nullable ConfigHost startConfigHost(int loopIndex) {
    ConfigOperator operator = cluster.getConfigOperator();
    return operator == null
        ? null
        : operator.startHost(
            this,
            storedConfig,
            stored -> storedConfig = stored,
            task -> submitTask(loopIndex, task));
  }

  final Path getPath(String relativePath) {
    return disk.getRoot().resolve(relativePath);
  }

  final MemoryLog openLog(String directoryName) {
    MemoryLog log = new MemoryLog(disk, directoryName, diskFaults);
    writers.add(
        () -> {
          log.completeWrites(context.random().nextInt(log.getPendingWriteCount() + 1));
          log.completeSync();
        });
    return log;
  }

  final BackgroundExecutor createExecutor() {
    BackgroundExecutor executor = new SimulatedExecutor(this);
    writers.add(executor::awaitTasks);
    return executor;
  }

  /** As the server does, moves each damaged log aside and starts again. */
  @Override
  protected final List<EventLoop> createLoops() {
    while (true) {
      try {
        return openActors();
      } catch (CorruptLogException damage) {
        context.trace().recordEvent(this + " finds that " + damage.getMessage());
        context.metrics().countEvent("log_quarantined");
        quarantineLog(damage);
        stopProcess(/* isHostUp= */ true);
      }
    }
  }

  private void quarantineLog(CorruptLogException damage) {
    try {
      LogQuarantine.moveDamagedLog(disk.getRoot(), damage);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  protected final void crashDisk(boolean isPowerLoss) {
    SeededRandom random = context.random();
    disk.failAfter((int) random.nextLogUniform(1, MAX_CRASH_OPERATION_COUNT) - 1);
    random.pickElements(writers, writers.size()).forEach(Runnable::run);
    writers.clear();
    if (disk.hasFailed()) {
      context.metrics().countEvent("crash_during_write");
    }
    disk = isPowerLoss ? disk.copyAfterPowerLoss(random) : disk.reopenAfterKill();
    onStopped();
  }
}
