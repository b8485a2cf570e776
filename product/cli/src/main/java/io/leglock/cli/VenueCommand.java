package io.leglock.cli;

import io.leglock.operations.VenueOperator;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ScheduleConfig;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Closes, opens and schedules venues. The testing tools extend it with the simulated venue. */
@Command(name = "venue", description = "Closes, opens and schedules venues.")
public class VenueCommand {
  /** The venues that a subcommand acts on, and their cluster. */
  static final class Target {
    @Mixin OperatorOptions options = new OperatorOptions();

    @Parameters(
        paramLabel = "VENUE",
        arity = "1..*",
        split = ",",
        description = "A process name such as V03, or a name from the markets file.")
    private List<String> names = new ArrayList<>();

    ClusterConfig changeSchedules(UnaryOperator<ScheduleConfig> change) {
      ClusterConfig config = createOperator().changeSchedules(names, change);
      printHours(config, VenueOperator.resolveVenues(config, names));
      return config;
    }

    VenueOperator createOperator() {
      return new VenueOperator(options.getDirectory(), options.getTimeout(), System.err::println);
    }
  }

  @Command(
      name = "close",
      description = "Refuses new groups at venues, and waits until they may be switched off.")
  void closeVenues(
      @Mixin Target target,
      @Option(
              names = "--until",
              paramLabel = "TIME",
              description = "Such as 2027-01-11T09:30-05:00 (default: until `venue open`).")
          @Nullable String until) {
    if (until != null && !ScheduleConfig.parseTime("--until", until).isAfter(Instant.now())) {
      throw new IllegalArgumentException("--until " + until + " has passed: expected a later time");
    }
    ClusterConfig config = target.changeSchedules(entry -> entry.withClosure(until == null, until));
    target.createOperator().awaitClosure(config, VenueOperator.resolveVenues(config, target.names));
    System.err.println("No shard needs these venues while they are closed.");
  }

  @Command(name = "open", description = "Ends a `venue close`. A schedule still applies.")
  void openVenues(@Mixin Target target) {
    target.changeSchedules(entry -> entry.withClosure(false, null));
  }

  @Command(
      name = "schedule",
      description =
          "Sets the trading hours of venues. An option that is not given keeps its value.")
  void scheduleVenues(
      @Mixin Target target,
      @Option(names = "--time-zone", paramLabel = "ZONE", description = "Such as America/New_York.")
          @Nullable String timeZone,
      @Option(
              names = "--hours",
              paramLabel = "PERIOD",
              split = ",",
              description = "Such as 09:30-16:00, or 18:00-17:00 to end on the next day.")
          @Nullable List<String> hours,
      @Option(
              names = "--days",
              paramLabel = "DAYS",
              split = ",",
              description = "On which a period starts, such as Mon-Fri. At first, all.")
          @Nullable List<String> days,
      @Option(
              names = "--holidays",
              paramLabel = "DATE",
              split = ",",
              description = "On which no period starts, such as 2027-12-24. Replaces the list.")
          @Nullable List<String> holidays,
      @Option(names = "--clear", description = "First remove the schedule.") boolean clears) {
    if (!clears && Stream.of(timeZone, hours, days, holidays).allMatch(Objects::isNull)) {
      throw new IllegalArgumentException(
          "expected --time-zone, --hours, --days, --holidays or --clear");
    }
    target.changeSchedules(
        entry -> {
          ScheduleConfig base = clears ? ScheduleConfig.ofVenue(entry.venue()) : entry;
          return new ScheduleConfig(
              entry.venue(),
              entry.closed(),
              entry.closedUntil(),
              timeZone != null ? timeZone : base.timeZone(),
              hours != null ? hours : base.hours(),
              days != null ? days : base.days(),
              holidays != null ? holidays : base.holidays());
        });
  }

  @Command(name = "list", description = "Prints whether each venue is open, and its schedule.")
  void listVenues(@Mixin OperatorOptions options) {
    ClusterConfig config = options.createConfigClient().fetchOrReadConfig();
    printHours(config, config.venues());
  }

  private static void printHours(ClusterConfig config, List<ProcessConfig> venues) {
    long nowMs = System.currentTimeMillis();
    for (ProcessConfig venue : venues) {
      String displayName = config.getDisplayName(venue);
      System.out.printf(
          "%s: %s%s%n",
          displayName.equals(venue.name()) ? displayName : displayName + " (" + venue.name() + ")",
          VenueOperator.describeHours(config, venue, nowMs),
          formatSchedule(VenueOperator.getEntry(config, venue)));
    }
  }

  private static String formatSchedule(ScheduleConfig entry) {
    return entry.timeZone() == null
        ? ""
        : Stream.of(entry.days(), entry.hours(), List.of(entry.timeZone()))
                .filter(Objects::nonNull)
                .map(values -> String.join(",", values))
                .collect(Collectors.joining(" ", "; trades ", ""))
            + (entry.holidays().isEmpty() ? "" : ", except " + String.join(",", entry.holidays()));
  }
}
