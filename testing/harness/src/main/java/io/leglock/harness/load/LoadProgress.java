package io.leglock.harness.load;

import io.leglock.client.GroupStatus;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;

/** Waits for the load to reach a given time, and prints its result rates meanwhile. */
public final class LoadProgress {
  private static final long CHECK_INTERVAL_NS = 1_000_000_000L;
  private static final long PRINT_INTERVAL_NS = 4_900_000_000L;
  private static final List<GroupStatus> COLUMNS =
      List.of(GroupStatus.COMMITTED, GroupStatus.ABORTED, GroupStatus.REFUSED, GroupStatus.UNKNOWN);

  private final LoadGenerator generator;
  private final RunClock clock;
  private final PrintStream output;
  private final long[] printedCounts = new long[COLUMNS.size()];
  private long printedOffsetNs;

  public LoadProgress(LoadGenerator generator, RunClock clock, PrintStream output) {
    this.generator = generator;
    this.clock = clock;
    this.output = output;
    printedOffsetNs = clock.getOffsetNs();
  }

  /** Runs {@code healthCheck} each second, which throws to end the run. */
  public void waitUntil(long endOffsetNs, Runnable healthCheck) throws InterruptedException {
    while (clock.getOffsetNs() < endOffsetNs) {
      generator.checkThreads();
      healthCheck.run();
      clock.sleepUntil(Math.min(endOffsetNs, clock.getOffsetNs() + CHECK_INTERVAL_NS));
      if (clock.getOffsetNs() - printedOffsetNs >= PRINT_INTERVAL_NS) {
        printRates(clock.getOffsetNs());
      }
    }
  }

  private void printRates(long offsetNs) {
    double intervalSeconds = (double) (offsetNs - printedOffsetNs) / 1e9;
    StringBuilder line = new StringBuilder(formatOffset(offsetNs));
    line.append(offsetNs < 0 ? "warm-up" : "load   ");
    for (int index = 0; index < COLUMNS.size(); index++) {
      long count = generator.getCounters().getResultCount(COLUMNS.get(index));
      double rate = (double) (count - printedCounts[index]) / intervalSeconds;
      String name = COLUMNS.get(index).name().toLowerCase(Locale.ROOT);
      line.append(String.format(Locale.ROOT, " %,7.0f %s/s", rate, name));
      printedCounts[index] = count;
    }
    printedOffsetNs = offsetNs;
    output.println(line);
  }

  /** Returns the prefix of a progress line. */
  public static String formatOffset(long offsetNs) {
    return String.format(Locale.ROOT, "%6.1f s  ", (double) offsetNs / 1e9);
  }
}
