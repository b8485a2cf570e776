package io.leglock.operations;

import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.market.VenueSchedule;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ScheduleConfig;
import io.leglock.runtime.monitor.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Closes, opens and schedules the venues of a running cluster. Each method can be repeated. */
public final class VenueOperator {
  private final ClusterDirectory directory;
  private final Duration timeout;
  private final Consumer<String> progress;

  /** {@code timeout} bounds each wait for the cluster. */
  public VenueOperator(ClusterDirectory directory, Duration timeout, Consumer<String> progress) {
    this.directory = directory;
    this.timeout = timeout;
    this.progress = progress;
  }

  /** Returns the venues that {@code names} have as process names or as trading names. */
  public static List<ProcessConfig> resolveVenues(ClusterConfig config, List<String> names) {
    return names.stream().map(name -> resolveVenue(config, name)).distinct().toList();
  }

  private static ProcessConfig resolveVenue(ClusterConfig config, String name) {
    ProcessConfig process = config.getProcess(name.strip());
    if (!process.isVenue()) {
      throw new IllegalArgumentException(
          "VENUE \"%s\" is a %s: expected a venue, such as V00"
              .formatted(name, process.isGateway() ? "gateway" : "coordinator node"));
    }
    return process;
  }

  /** Says whether {@code venue} is open at {@code timeMs}, and until when. */
  public static String describeHours(ClusterConfig config, ProcessConfig venue, long timeMs) {
    TradingStatus status = config.toCatalog().manifest().getVenue(venue.getIndex()).status();
    if (status == TradingStatus.RETIRED) {
      return "retired, until `leglock markets apply` lists it as active";
    }
    VenueSchedule schedule = getEntry(config, venue).toSchedule();
    boolean isOpen = schedule.isOpen(timeMs);
    long changeMs =
        isOpen
            ? schedule.findClosingMs(timeMs, VenueSchedule.NEVER)
            : schedule.findOpeningMs(timeMs);
    String hours =
        changeMs != VenueSchedule.NEVER
            ? (isOpen ? "open until " : "closed until ") + schedule.formatTime(changeMs)
            : isOpen ? "open" : "closed until `leglock venue open`";
    return status == TradingStatus.SUSPENDED ? hours + ", and suspended" : hours;
  }

  public static ScheduleConfig getEntry(ClusterConfig config, ProcessConfig venue) {
    return config.schedules().stream()
        .filter(entry -> entry.venue().equals(venue.name()))
        .findFirst()
        .orElseGet(() -> ScheduleConfig.ofVenue(venue.name()));
  }

  /** Returns the committed config, once no process starts a group under an earlier one. */
  public ClusterConfig changeSchedules(List<String> names, UnaryOperator<ScheduleConfig> change) {
    return new ConfigClient(directory, timeout, progress)
        .changeConfig(
            config -> {
              Map<Integer, ScheduleConfig> entryByVenue = new TreeMap<>();
              config
                  .schedules()
                  .forEach(
                      entry ->
                          entryByVenue.put(config.getProcess(entry.venue()).getIndex(), entry));
              for (ProcessConfig venue : resolveVenues(config, names)) {
                entryByVenue.put(venue.getIndex(), change.apply(getEntry(config, venue)));
              }
              entryByVenue
                  .values()
                  .removeIf(entry -> entry.equals(ScheduleConfig.ofVenue(entry.venue())));
              return config.withSchedules(List.copyOf(entryByVenue.values()));
            });
  }

  /** Waits until the closed {@code venues} may be switched off, or until they open again. */
  public void awaitClosure(ClusterConfig config, List<ProcessConfig> venues) {
    AdminClient admin = new AdminClient(directory, config);
    List<ProcessConfig> processes = new ArrayList<>(config.coordinators());
    processes.addAll(venues);
    Polling.waitUntilClear(
        timeout,
        () -> {
          ClusterHealth health = admin.fetchHealth(processes);
          long nowMs = System.currentTimeMillis();
          return venues.stream()
              .filter(venue -> !getEntry(config, venue).toSchedule().isOpen(nowMs))
              .map(venue -> findUnfinishedWork(health, venue.name()))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
        },
        progress);
  }

  /** A shard closes an aborted group before its venue has released the lock. */
  private static @Nullable String findUnfinishedWork(ClusterHealth health, String name) {
    ProcessReport report = health.reports().get(name);
    NodeStatus status = report == null ? null : report.status();
    if (!health.isClosed(name)) {
      return name
          + " takes no new groups, but a shard still needs it: "
          + (status == null
              ? "it is down, so start it if it has open groups, and see `leglock cluster status`"
              : "see `leglock cluster status`");
    }
    return status != null && status.streamValues("locks_open").sum() > 0
        ? name + " has open locks"
        : null;
  }
}
