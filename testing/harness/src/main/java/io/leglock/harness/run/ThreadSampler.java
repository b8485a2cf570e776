package io.leglock.harness.run;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Sums the times of each thread of one process, across its restarts, from {@code /proc}. */
final class ThreadSampler {
  private static final double TICKS_PER_SECOND = 100;

  /** Positions among the fields of {@code stat} that follow the name. */
  private static final int USER_FIELD_INDEX = 11;

  private static final int KERNEL_FIELD_INDEX = 12;

  private final String processName;
  private final Map<Path, ThreadTimes> lastTotalsByThread = new HashMap<>();

  /** In seconds. */
  private final Map<Path, ThreadTimes> timesByThread = new HashMap<>();

  ThreadSampler(String processName) {
    this.processName = processName;
  }

  /**
   * Adds the {@code elapsedSeconds} since the last sample, which are 0 for the first. It adds
   * nothing if the process has ended or the system has no {@code /proc}.
   */
  void sampleThreads(Path processDirectory, double elapsedSeconds) {
    for (String id :
        Objects.requireNonNullElse(
            processDirectory.resolve("task").toFile().list(), new String[0])) {
      Path thread = processDirectory.resolve("task").resolve(id);
      try {
        addSample(
            thread,
            Files.readString(thread.resolve("stat"), StandardCharsets.ISO_8859_1),
            Files.readString(thread.resolve("schedstat")),
            elapsedSeconds);
      } catch (IOException e) {
        // The thread has ended.
      }
    }
  }

  /** Returns each thread's times in seconds. */
  Collection<ThreadTimes> listTimes() {
    return timesByThread.values();
  }

  private void addSample(Path thread, String stat, String schedulerStat, double elapsedSeconds) {
    int nameEnd = stat.lastIndexOf(')');
    String[] fields = stat.substring(nameEnd + 2).split(" ", KERNEL_FIELD_INDEX + 2);
    ThreadTimes totals =
        new ThreadTimes(
            processName + " " + stat.substring(stat.indexOf('(') + 1, nameEnd),
            Long.parseLong(fields[USER_FIELD_INDEX]) / TICKS_PER_SECOND,
            Long.parseLong(fields[KERNEL_FIELD_INDEX]) / TICKS_PER_SECOND,
            Long.parseLong(schedulerStat.split(" ", -1)[1]) / 1e9,
            0);
    ThreadTimes last =
        Objects.requireNonNullElse(
            lastTotalsByThread.put(thread, totals), new ThreadTimes("", 0, 0, 0, 0));
    if (elapsedSeconds > 0) {
      timesByThread.merge(
          thread,
          new ThreadTimes(
              totals.name(),
              totals.computing() - last.computing(),
              totals.kernel() - last.kernel(),
              totals.cpuWait() - last.cpuWait(),
              fields[0].equals("D") ? elapsedSeconds : 0),
          ThreadTimes::addTimes);
    }
  }
}
