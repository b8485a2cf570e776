package io.leglock.harness.fault;

import io.leglock.checker.model.Fault;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.VenueOperator;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ScheduleConfig;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Gives venues trading hours in advance, so that they close and reopen without a command. */
final class VenueClosure {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("HH:mm:ss").withZone(ZoneOffset.UTC);

  private VenueClosure() {}

  /** Commits the schedules, and returns the record of the closure. It starts on a whole second. */
  static Fault scheduleClosure(ClusterDirectory directory, ResolvedFault fault, long startMicros) {
    long closingSecond = TimeUnit.MICROSECONDS.toSeconds(startMicros) + 1;
    long openingSecond = closingSecond + Math.max(1, Math.round(fault.durationNs() / 1e9));
    List<String> hours = List.of(formatTime(openingSecond) + "-" + formatTime(closingSecond));
    new VenueOperator(directory, LocalCluster.READY_TIMEOUT, line -> {})
        .changeSchedules(
            fault.targets(),
            entry -> new ScheduleConfig(entry.venue(), false, null, "UTC", hours, null, List.of()));
    long closingMicros = TimeUnit.SECONDS.toMicros(closingSecond);
    long openingMicros = TimeUnit.SECONDS.toMicros(openingSecond);
    return fault.toRecord(closingMicros, closingMicros, openingMicros, openingMicros);
  }

  private static String formatTime(long epochSecond) {
    return TIME_FORMAT.format(Instant.ofEpochSecond(epochSecond));
  }
}
