package io.leglock.gateway.monitor;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.monitor.LockHistory;
import io.leglock.runtime.monitor.NodeStatus;
import io.leglock.runtime.monitor.ProcessMonitor;
import io.leglock.runtime.monitor.RecentCounts;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What the statuses of the reachable processes say about trading. The operator page and {@code
 * cluster status} both show it.
 *
 * @param alerts errors first
 * @param haltedAccounts the accounts whose own kill switch is on at every shard
 * @param partialHalts the kill switches that only some shards confirm
 * @param halts every kill switch that is on at any shard
 * @param failingVenues the process names of the venues that fail most of their groups
 * @param overdueLocks the open locks, and then the finished ones, each newest first
 * @param delays the threads, disks and network paths with the longest delays
 */
public record Diagnosis(
    List<Alert> alerts,
    boolean allAccountsHalted,
    List<String> haltedAccounts,
    List<HaltReport> partialHalts,
    List<HaltReport> halts,
    List<String> failingVenues,
    List<ClosedVenue> closedVenues,
    List<LockReport> overdueLocks,
    List<DelayReport> delays,
    List<StageReport> stages) {
  private static final Duration EXPIRY_WARNING = Duration.ofDays(30);

  /** The FIX gateway starts no list whose SendingTime differs from its clock by more. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(5);

  private static final int MIN_FREE_DISK_PERCENT = 10;
  private static final int MIN_FREE_INODE_COUNT = 100;
  private static final Comparator<LockReport> LOCK_ORDER =
      Comparator.comparing((LockReport lock) -> lock.nextStep() != null)
          .thenComparing(LockReport::overdueAt)
          .reversed();

  /** The statuses were requested at {@code startTime}, and had all arrived at {@code endTime}. */
  public static Diagnosis analyzeStatuses(
      Map<String, NodeStatus> statusesByName,
      int shardCount,
      Markets markets,
      Instant startTime,
      Instant endTime) {
    List<NodeStatus> nodes = new ArrayList<>();
    List<NodeStatus.Sample> recentCounts = new ArrayList<>();
    statusesByName.forEach(
        (name, status) -> {
          if (name.startsWith("C")) {
            nodes.add(status);
          }
          // A refusal at a gateway reaches no leader.
          if (!ProcessConfig.getRoleOf(name).equals("venue")) {
            recentCounts.addAll(status.recentCounts());
          }
        });
    List<ShardStatus> replicas = nodes.stream().flatMap(node -> node.shards().stream()).toList();
    List<Alert> alerts = new ArrayList<>();
    RecentResults results = new RecentResults(new RecentCounts(recentCounts));
    results.findAlert(markets).ifPresent(alerts::add);
    List<DelayReport> delays = DelayReport.listDelays(statusesByName, markets);
    DelayReport.findAlert(delays).ifPresent(alerts::add);
    List<String> failingVenues = results.listFailingVenues(statusesByName);
    addAlert(
        alerts,
        Alert.Level.WARNING,
        "Venues that failed most of their groups in the last %d s"
            .formatted(ProcessMonitor.WINDOW_SECONDS),
        failingVenues.stream().map(name -> Alert.formatProcess(name, markets)).toList());
    addAlert(
        alerts,
        Alert.Level.ERROR,
        "Venues with overdue locks",
        selectNames(
            statusesByName, markets, status -> status.streamValues("overdue_locks").sum() > 0));

    addAlert(
        alerts,
        Alert.Level.ERROR,
        "New groups are refused, because the disk is full or its writes are backlogged",
        selectNames(statusesByName, markets, status -> status.streamValues("log_full").sum() > 0));
    addAlert(
        alerts,
        Alert.Level.ERROR,
        "Venues that do not answer a shard leader within the lock TTL",
        listPaths(nodes, NodeStatus::listUnreachableVenues, markets));
    addAlert(
        alerts,
        Alert.Level.ERROR,
        "Venues whose minOneWayDelayMs is ignored, because a round trip took less than twice that",
        listPaths(nodes, node -> node.listVenues("venue_min_delay_disproved_shards"), markets));

    List<HaltReport> halts = HaltReport.listHalts(replicas, shardCount, markets);
    alerts.addAll(HaltReport.listAlerts(halts));
    List<HaltReport> completeHalts = halts.stream().filter(HaltReport::coversEveryShard).toList();

    addAlert(
        alerts,
        Alert.Level.WARNING,
        "Less than " + MIN_FREE_DISK_PERCENT + "% of the disk is free",
        selectNames(statusesByName, markets, status -> isDiskLow(status, "bytes")));
    addAlert(
        alerts,
        Alert.Level.WARNING,
        "Less than " + MIN_FREE_DISK_PERCENT + "% of the disk's inodes are free",
        selectNames(statusesByName, markets, status -> isDiskLow(status, "inodes")));
    addAlert(
        alerts,
        Alert.Level.ERROR,
        "The disk has under %d free inodes, and the process exits if it cannot create a file"
            .formatted(MIN_FREE_INODE_COUNT),
        selectNames(statusesByName, markets, Diagnosis::hasExhaustedInodes));
    addAlert(
        alerts,
        Alert.Level.WARNING,
        "A damaged, deleted or misplaced file is quarantined in a corrupt-N directory",
        selectNames(
            statusesByName, markets, status -> status.streamValues("quarantined_files").sum() > 0));
    addAlert(
        alerts,
        Alert.Level.WARNING,
        "A ledger or log has a damaged or missing file, which the process's output names",
        selectNames(
            statusesByName, markets, status -> status.streamValues("damaged_log_files").sum() > 0));
    addAlert(
        alerts,
        Alert.Level.WARNING,
        "A ledger lacks old executions, which its venue is restoring from the shards",
        listBackfills(statusesByName, markets));
    alerts.addAll(listTimeAlerts(statusesByName, markets, startTime, endTime));
    alerts.addAll(Mismatches.listAlerts(statusesByName, markets));
    alerts.sort(Comparator.comparing(Alert::level));
    return new Diagnosis(
        alerts,
        completeHalts.stream().anyMatch(halt -> halt.account() == null),
        completeHalts.stream().map(HaltReport::account).filter(Objects::nonNull).toList(),
        halts.stream().filter(halt -> !halt.coversEveryShard()).toList(),
        halts,
        failingVenues,
        ClosedVenue.listVenues(replicas, shardCount),
        listLocks(statusesByName, replicas, markets),
        delays,
        StageReport.listStages(statusesByName));
  }

  private static List<String> listBackfills(
      Map<String, NodeStatus> statusesByName, Markets markets) {
    List<String> backfills = new ArrayList<>();
    statusesByName.forEach(
        (name, status) -> {
          long remainingCount = status.streamValues("backfill_remaining_groups").sum();
          if (remainingCount > 0) {
            backfills.add(
                Alert.formatProcess(name, markets) + " (" + remainingCount + " groups remain)");
          }
        });
    return backfills;
  }

  /** Names each node with each of the venues that {@code venueLister} returns for it. */
  private static List<String> listPaths(
      List<NodeStatus> nodes, Function<NodeStatus, List<String>> venueLister, Markets markets) {
    return nodes.stream()
        .flatMap(
            node ->
                venueLister.apply(node).stream()
                    .map(venue -> Alert.formatProcess(venue, markets) + " from " + node.name()))
        .toList();
  }

  private static List<Alert> listTimeAlerts(
      Map<String, NodeStatus> statusesByName, Markets markets, Instant startTime, Instant endTime) {
    List<Alert> alerts = new ArrayList<>();
    long minSeconds = startTime.minus(MAX_CLOCK_SKEW).getEpochSecond();
    long maxSeconds = endTime.plus(MAX_CLOCK_SKEW).getEpochSecond();
    Predicate<NodeStatus> isSkewed =
        status ->
            status
                .streamValues("clock_timestamp_seconds")
                .anyMatch(seconds -> seconds < minSeconds || seconds > maxSeconds);
    boolean hasSkewedNode =
        statusesByName.entrySet().stream()
            .anyMatch(entry -> entry.getKey().startsWith("C") && isSkewed.test(entry.getValue()));
    addAlert(
        alerts,
        hasSkewedNode ? Alert.Level.ERROR : Alert.Level.WARNING,
        "Clocks that differ by over %d s from that of the host which reports this"
            .formatted(MAX_CLOCK_SKEW.toSeconds()),
        selectNames(statusesByName, markets, isSkewed));
    addAlert(
        alerts,
        Alert.Level.ERROR,
        "A certificate or CA has expired, so run `leglock cluster renew` and copy its files",
        selectNames(statusesByName, markets, status -> expiresBefore(status, endTime)));
    addAlert(
        alerts,
        Alert.Level.WARNING,
        "A certificate expires within %d days, so run `leglock cluster renew` and copy its files"
            .formatted(EXPIRY_WARNING.toDays()),
        selectNames(
            statusesByName,
            markets,
            status ->
                expiresBefore(status, endTime.plus(EXPIRY_WARNING))
                    && !expiresBefore(status, endTime)));
    return alerts;
  }

  private static boolean expiresBefore(NodeStatus status, Instant time) {
    return status
        .streamValues("certificate_expiry_timestamp_seconds")
        .anyMatch(expiry -> expiry < time.getEpochSecond());
  }

  /** Adds those of {@code previousLocks} that belong to {@code unreachableVenues}. */
  Diagnosis withLastKnownLocks(List<LockReport> previousLocks, Set<String> unreachableVenues) {
    List<LockReport> locks = new ArrayList<>(overdueLocks);
    previousLocks.stream()
        .filter(lock -> unreachableVenues.contains(lock.venue()))
        .map(LockReport::withUnreachableVenue)
        .forEach(locks::add);
    locks.sort(LOCK_ORDER);
    return new Diagnosis(
        alerts,
        allAccountsHalted,
        haltedAccounts,
        partialHalts,
        halts,
        failingVenues,
        closedVenues,
        locks,
        delays,
        stages);
  }

  public boolean hasError() {
    return alerts.stream().anyMatch(alert -> alert.level() == Alert.Level.ERROR);
  }

  private static List<LockReport> listLocks(
      Map<String, NodeStatus> statusesByName, List<ShardStatus> replicas, Markets markets) {
    Set<Integer> servingShards =
        replicas.stream()
            .filter(
                replica -> replica.leaderNode() == replica.node() && replica.waitReason() == null)
            .map(ShardStatus::shard)
            .collect(Collectors.toSet());
    List<LockReport> locks = new ArrayList<>();
    statusesByName.forEach(
        (name, status) -> {
          for (LockHistory.Entry entry : status.overdueLocks()) {
            locks.add(
                LockReport.describeEntry(
                    NameFormat.VENUE.parse(name),
                    entry,
                    statusesByName.keySet(),
                    servingShards,
                    markets));
          }
        });
    locks.sort(LOCK_ORDER);
    return locks;
  }

  private static boolean hasExhaustedInodes(NodeStatus status) {
    return status.streamValues("disk_size_inodes").sum() > 0
        && status.streamValues("disk_free_inodes").sum() < MIN_FREE_INODE_COUNT;
  }

  private static boolean isDiskLow(NodeStatus status, String unit) {
    return status.streamValues("disk_free_" + unit).sum()
        < status.streamValues("disk_size_" + unit).sum() / 100 * MIN_FREE_DISK_PERCENT;
  }

  private static List<String> selectNames(
      Map<String, NodeStatus> statusesByName, Markets markets, Predicate<NodeStatus> condition) {
    return statusesByName.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(entry -> Alert.formatProcess(entry.getKey(), markets))
        .toList();
  }

  private static void addAlert(
      List<Alert> alerts, Alert.Level level, String text, List<String> names) {
    if (!names.isEmpty()) {
      alerts.add(new Alert(level, text + ": " + Alert.formatNames(names)));
    }
  }
}
