package io.leglock.gateway.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.OverdueLock;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.VenueClosure;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.monitor.LockHistory;
import io.leglock.runtime.monitor.NodeStatus;
import io.leglock.runtime.monitor.ProcessMonitor;
import io.leglock.runtime.monitor.StatusJson;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiagnosisTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");
  private static final Markets NAMED_MARKETS =
      Markets.NUMBERED.withTables(
          MarketTable.EMPTY,
          List.of(new Markets.Listing("NASDAQ", TradingStatus.ACTIVE, MarketTable.EMPTY)));

  private final Metrics venueMetrics = new Metrics();
  private final Metrics metrics = new Metrics();

  @ParameterizedTest
  @CsvSource({
    "0,0,",
    "0,4,",
    "90,10,",
    "89,11,WARNING",
    "50,50,WARNING",
    "49,51,ERROR",
    "0,5,ERROR"
  })
  void alertsOnTheCommitRatio(int commitCount, int refusalCount, Alert.Level expectedLevel) {
    metrics.getCounter("groups_committed").set(commitCount);
    metrics.getNoLeaderCounter().set(refusalCount);

    assertThat(listAlerts()).map(Alert::level).isEqualTo(Stream.ofNullable(expectedLevel).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "groups_aborted,NO_LIQUIDITY,WARNING",
    "groups_aborted,NET_LIMIT_EXCEEDED,WARNING",
    "groups_refused,LIMIT_EXCEEDED,WARNING",
    "groups_aborted,LEASE_EXPIRED,ERROR"
  })
  void tradersOwnLimitsRaiseNoError(String counter, String reason, Alert.Level expectedLevel) {
    metrics.getCounter(counter, "reason", reason, "cause", reason).set(6);
    assertThat(listAlerts()).map(Alert::level).containsExactly(expectedLevel);
  }

  @Test
  void namesTheMainCauseAndTheWorstVenue() {
    metrics.getCounter("groups_aborted", "reason", "NO_LIQUIDITY").set(2);
    metrics.getCounter("groups_refused", "cause", "VENUE_SLOW").set(8);
    metrics.getCounter("groups_failed_at_venue", "venue", "V00").set(1);
    metrics.getCounter("groups_failed_at_venue", "venue", "V07").set(9);

    assertThat(listAlerts())
        .map(Alert::text)
        .containsExactly(
            "Only 0% of 10 submissions committed in the last 10 s. Main cause: VENUE_SLOW (80% of failures). Worst venue: V07 (90% of failures).");
  }

  @ParameterizedTest
  @CsvSource({
    "31,10,''",
    "29,10,A certificate.*: C0",
    "-1,10,A certificate or CA has expired.*: C0",
    "31,9,Less than 10%.*: C0"
  })
  void warnsOfExpiryAndLowDiskSpace(int remainingDays, int freePercent, String expectedRegex) {
    metrics
        .getGauge("certificate_expiry_timestamp_seconds")
        .set(NOW.plus(Duration.ofDays(remainingDays)).getEpochSecond());
    metrics.getGauge("disk_size_bytes").set(100);
    metrics.getGauge("disk_free_bytes").set(freePercent);

    assertThat(listAlerts().stream().map(Alert::text).collect(Collectors.joining()))
        .matches(expectedRegex);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "false|V01|, or reconnect V00 to V01.",
        "false|V02|.",
        "true|V01|.",
        "true|V02|, and start V01."
      })
  void suggestsOnlyStepsThatFormAQuorum(
      boolean precedesRestart, String reachableVenue, String expectedEnd) {
    OverdueLock lock =
        new OverdueLock(
            2, 0, 7, "a\nb", null, List.of(0, 1), precedesRestart, OverdueLock.State.IN_DOUBT);

    LockReport report =
        LockReport.describeEntry(
            0,
            new LockHistory.Entry(lock, 1, 0),
            Set.of(reachableVenue),
            Set.of(),
            Markets.NUMBERED);

    assertThat(report.nextStep()).isEqualTo("Return shard 2 to service" + expectedEnd);
    assertThat(report.groupId()).isEqualTo("a?b");
  }

  @ParameterizedTest
  @CsvSource({"-8,5,", "-9,0,ERROR", "6,0,ERROR", "0,6,WARNING"})
  void alertsOnClockSkewBeyondTheRequestDuration(
      int nodeOffsetSeconds, int venueOffsetSeconds, Alert.Level expectedLevel) {
    metrics.getGauge("clock_timestamp_seconds").set(NOW.getEpochSecond() + nodeOffsetSeconds);
    venueMetrics.getGauge("clock_timestamp_seconds").set(NOW.getEpochSecond() + venueOffsetSeconds);
    assertThat(analyzeWithVenue(List.of()).alerts())
        .map(Alert::level)
        .isEqualTo(Stream.ofNullable(expectedLevel).toList());
  }

  @Test
  void reportsAnUnreachableVenueWithoutSubmissions() {
    metrics.getGauge("venue_unreachable_shards", "venue", "V00").set(0);
    metrics.getGauge("venue_unreachable_shards", "venue", "V01").set(2);
    assertThat(listAlerts())
        .containsExactly(
            new Alert(
                Alert.Level.ERROR,
                "Venues that do not answer a shard leader within the lock TTL: V01 from C0"));
  }

  @Test
  void reportsADisprovedMinimumDelay() {
    metrics.getGauge("venue_min_delay_disproved_shards", "venue", "V01").set(1);
    assertThat(listAlerts())
        .singleElement()
        .extracting(Alert::toString)
        .asString()
        .contains("minOneWayDelayMs is ignored", "V01 from C0");
  }

  @Test
  void recentCountsLeaveTheWindow() {
    try (ProcessMonitor monitor = new ProcessMonitor(metrics)) {
      metrics.getNoLeaderCounter().set(100);
      for (int second = 0; second < ProcessMonitor.WINDOW_SECONDS; second++) {
        monitor.advanceWindow();
      }
      metrics.getNoLeaderCounter().set(103);

      assertThat(monitor.listRecentCounts()).map(NodeStatus.Sample::value).containsExactly(3L);
    }
  }

  @Test
  void omitsAVenueThatCausedAMinorityOfTheFailures() {
    metrics.getNoLeaderCounter().set(1_000);
    metrics.getCounter("groups_failed_at_venue", "venue", "V00").set(1);

    assertThat(listAlerts().get(0).text()).contains("Main cause").doesNotContain("Worst venue");
  }

  @ParameterizedTest
  @CsvSource({"50,0,true", "50,49,true", "50,50,false", "4,0,false"})
  void warnsOfAFailingVenueDespiteAHighCommitRatio(
      int failureCount, int executionCount, boolean expectsAlert) {
    metrics.getCounter("groups_committed").set(950);
    metrics.getCounter("groups_aborted", "reason", "VENUE_REFUSED").set(failureCount);
    metrics.getCounter("groups_failed_at_venue", "venue", "V00").set(failureCount);
    venueMetrics.getCounter("groups_executed").set(executionCount);

    String expectedText = "Venues that failed most of their groups in the last 10 s: NASDAQ (V00)";
    assertThat(analyzeWithVenue(List.of()).alerts())
        .map(Alert::text)
        .isEqualTo(expectsAlert ? List.of(expectedText) : List.of());
  }

  @Test
  void retainsTheOverdueLockOfAnUnreachableVenue() {
    venueMetrics.getGauge("overdue_locks").set(1);
    OverdueLock lock =
        new OverdueLock(2, 0, 7, "basket", null, List.of(0), false, OverdueLock.State.IN_DOUBT);
    Diagnosis before = analyzeWithVenue(List.of(new LockHistory.Entry(lock, 1, 0)));

    Diagnosis after =
        Diagnosis.analyzeStatuses(Map.of(), 1, NAMED_MARKETS, NOW, NOW)
            .withLastKnownLocks(before.overdueLocks(), Set.of("NASDAQ"));

    assertThat(before.alerts())
        .map(Alert::text)
        .containsExactly("Venues with overdue locks: NASDAQ (V00)");
    assertThat(after.overdueLocks())
        .map(LockReport::nextStep)
        .containsExactly("Start or reconnect NASDAQ. This is the last state that it reported.");
    assertThat(before.withLastKnownLocks(after.overdueLocks(), Set.of())).isEqualTo(before);
  }

  @Test
  void namesTheShardsThatMissedAKillSwitch() {
    List<ShardStatus> replicas =
        List.of(
            createReplica(0, 9, List.of(-1, 7, 8)),
            createReplica(1, 9, List.of(7)),
            createReplica(1, 8, List.of(-1)));
    NodeStatus status =
        new NodeStatus("C0", true, null, 0, replicas, List.of(), List.of(), List.of());

    Diagnosis diagnosis =
        Diagnosis.analyzeStatuses(Map.of("C0", status), 2, Markets.NUMBERED, NOW, NOW);

    assertThat(diagnosis.allAccountsHalted()).isFalse();
    assertThat(diagnosis.haltedAccounts()).containsExactly("A0007");
    assertThat(diagnosis.alerts())
        .filteredOn(alert -> alert.level() == Alert.Level.ERROR)
        .map(Alert::text)
        .containsExactly(
            "The kill switch for all accounts is on at only some shards, so turn it on or off again. Can still trade: shard 1",
            "The kill switch for A0008 is on at only some shards, so turn it on or off again. Can still trade: shard 1");
  }

  @Test
  void neverReportsAnUnreachableShardAsHalted() {
    Diagnosis diagnosis =
        analyzeReplicas(createReplica(0, 9, List.of(-1, 7)), createReplica(1, 9, List.of(-1, 7)));

    assertThat(diagnosis.allAccountsHalted()).isFalse();
    assertThat(diagnosis.haltedAccounts()).isEmpty();
    assertThat(diagnosis.partialHalts())
        .map(HaltReport::unavailableShards)
        .containsExactly(List.of(2), List.of(2));
    assertThat(diagnosis.alerts())
        .containsExactly(
            new Alert(
                Alert.Level.ERROR,
                "The kill switch for all accounts, A0007 is not confirmed at every shard. No reachable leader, so may still trade: shard 2"));
  }

  /** The majority of shard 1 can be partitioned from the caller, and have lifted the halt. */
  @Test
  void keepsTheAuthorOfAHaltThatOnlyAReplicaWithoutALeaderHas() {
    ShardStatus follower =
        new ShardStatus(1, 0, -1, 1, 9, List.of(0, 1, 2), "no leader", List.of(), null, List.of())
            .withHaltedAccounts(List.of(-1))
            .withHaltChanges(account -> new HaltChange(account, true, "risk", 1_000));

    Diagnosis diagnosis = analyzeReplicas(createReplica(0, 9, List.of()), follower);

    assertThat(diagnosis.halts())
        .containsExactly(
            new HaltReport(null, List.of(0), List.of(1, 2), "risk", "1970-01-01T00:00:01Z"));
    assertThat(diagnosis.alerts())
        .map(Alert::text)
        .containsExactly(
            "The kill switch for all accounts is on at only some shards, so turn it on or off again. Can still trade: shard 0. No reachable leader, so may still trade: shards 1, 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HALTED", "NOT_TRADABLE"})
  void staysHealthyWhileAControlRefusesEveryGroup(String reason) {
    metrics.getCounter("groups_refused", "reason", reason, "cause", reason).set(100);

    assertThat(listAlerts()).map(Alert::level).containsExactly(Alert.Level.WARNING);
  }

  @Test
  void raisesNoAlertForTheRefusalsOfAClosedVenue() {
    metrics
        .getCounter("groups_refused", "reason", "VENUE_CLOSED", "cause", "VENUE_CLOSED")
        .set(100);

    assertThat(listAlerts()).isEmpty();
  }

  @Test
  void venueIsClosedOnceEveryShardHasFinishedWithIt() {
    ShardStatus[] replicas = new ShardStatus[3];
    for (int shard = 0; shard < replicas.length; shard++) {
      replicas[shard] =
          ShardStatus.ofOpening(shard, 0)
              .withVenueClosures(
                  List.of(new VenueClosure(0, true, null), new VenueClosure(1, shard > 0, "time")));
    }

    assertThat(analyzeReplicas(replicas).closedVenues())
        .containsExactly(
            new ClosedVenue("V00", ClosedVenue.State.CLOSED, null),
            new ClosedVenue("V01", ClosedVenue.State.CLOSING, "time"));
  }

  /** The cluster has three shards. */
  private static Diagnosis analyzeReplicas(ShardStatus... replicas) {
    NodeStatus status =
        new NodeStatus("C0", true, null, 0, List.of(replicas), List.of(), List.of(), List.of());
    return Diagnosis.analyzeStatuses(
        Map.of("C0", StatusJson.decodeStatus(status.toJson())), 3, Markets.NUMBERED, NOW, NOW);
  }

  @Test
  void namesTheProcessesOfEachWireVersion() {
    metrics.getGauge("wire_version").set(6);
    assertThat(analyzeWithVenue(List.of()).alerts()).isEmpty();

    venueMetrics.getGauge("link_connections");
    assertThat(analyzeWithVenue(List.of()).alerts())
        .singleElement()
        .extracting(Alert::text)
        .asString()
        .contains("common wire version", "version 5 or lower at NASDAQ (V00)", "version 6 at C0");

    venueMetrics.getGauge("wire_version").set(6);
    assertThat(analyzeWithVenue(List.of()).alerts()).isEmpty();
  }

  @Test
  void acceptsWireVersionsThatOverlap() {
    metrics.getGauge("min_wire_version").set(8);
    metrics.getGauge("wire_version").set(9);
    venueMetrics.getGauge("min_wire_version").set(7);
    venueMetrics.getGauge("wire_version").set(8);
    assertThat(analyzeWithVenue(List.of()).alerts()).isEmpty();

    venueMetrics.getGauge("wire_version").set(7);
    assertThat(analyzeWithVenue(List.of()).alerts())
        .singleElement()
        .extracting(Alert::text)
        .asString()
        .contains("version 7 at NASDAQ (V00)", "versions 8 to 9 at C0");
  }

  @Test
  void namesAVenueAsItTrades() {
    metrics.getCounter("groups_refused", "cause", "VENUE_SLOW").set(8);
    metrics.getCounter("groups_failed_at_venue", "venue", "V00").set(8);
    metrics.getGauge("venue_unreachable_shards", "venue", "V00").set(1);

    assertThat(analyzeWithVenue(List.of()).alerts())
        .map(Alert::text)
        .anyMatch(text -> text.contains("Worst venue: NASDAQ (V00)"))
        .anyMatch(text -> text.endsWith("NASDAQ (V00) from C0"));
  }

  @Test
  void namesTheProcessesOfEachCa() {
    metrics.getGauge("ca_key_checksum", "certificate", "ca").set(1);
    metrics.getGauge("ca_key_checksum", "certificate", "venue-ca").set(2);
    venueMetrics.getGauge("ca_key_checksum", "certificate", "ca").set(1);
    venueMetrics.getGauge("ca_key_checksum", "certificate", "venue-ca").set(3);

    Diagnosis diagnosis = analyzeWithVenue(List.of());

    assertThat(diagnosis.hasError()).isTrue();
    assertThat(diagnosis.alerts())
        .singleElement()
        .extracting(Alert::text)
        .asString()
        .contains("venue-ca.pem", "key 00000002 at C0", "key 00000003 at NASDAQ (V00)");
  }

  private static ShardStatus createReplica(
      int shard, long appliedIndex, List<Integer> haltedAccounts) {
    return new ShardStatus(
        shard, 0, 0, 1, appliedIndex, List.of(0), null, List.of(), null, haltedAccounts);
  }

  @Test
  void countsTheRefusalsOfAGatewayAndNamesIt() {
    metrics.getNoLeaderCounter().set(5);
    metrics.getGauge("disk_size_bytes").set(1_000);
    Map<String, NodeStatus> statuses = Map.of("G0", createStatus("G0", metrics, List.of()));

    assertThat(Diagnosis.analyzeStatuses(statuses, 1, NAMED_MARKETS, NOW, NOW).alerts())
        .satisfiesExactly(
            ratio -> assertThat(ratio.level()).isEqualTo(Alert.Level.ERROR),
            disk -> assertThat(disk.text()).endsWith("of the disk is free: G0"));
  }

  @ParameterizedTest
  @CsvSource({"1000,", "999,WARNING", "99,ERROR"})
  void alertsOnFewFreeInodes(int freeCount, Alert.Level expectedLevel) {
    metrics.getGauge("disk_size_inodes").set(10_000);
    metrics.getGauge("disk_free_inodes").set(freeCount);

    assertThat(listAlerts().stream().map(Alert::level).findFirst().orElse(null))
        .isEqualTo(expectedLevel);
  }

  @ParameterizedTest
  @CsvSource({"5, 1, false", "5, 2, true", "6, 2, false"})
  void warnsOfNodesWithDifferentEditsOfOneRevision(
      int otherRevision, int otherChecksum, boolean expectsAlert) {
    Metrics otherMetrics = new Metrics();
    metrics.getGauge("config_revision").set(5);
    metrics.getGauge("config_edit_checksum").set(1);
    otherMetrics.getGauge("config_revision").set(otherRevision);
    otherMetrics.getGauge("config_edit_checksum").set(otherChecksum);
    Map<String, NodeStatus> statuses =
        Map.of(
            "C0",
            createStatus("C0", metrics, List.of()),
            "C1",
            createStatus("C1", otherMetrics, List.of()));

    assertThat(Mismatches.listAlerts(statuses, NAMED_MARKETS))
        .hasSize(expectsAlert ? 1 : 0)
        .allMatch(
            alert -> alert.text().endsWith("checksum 00000001 at C0; checksum 00000002 at C1"));
  }

  private Diagnosis analyzeWithVenue(List<LockHistory.Entry> locks) {
    return Diagnosis.analyzeStatuses(
        Map.of(
            "C0",
            createStatus("C0", metrics, List.of()),
            "V00",
            createStatus("V00", venueMetrics, locks)),
        1,
        NAMED_MARKETS,
        NOW.minusSeconds(3),
        NOW);
  }

  private static NodeStatus createStatus(
      String name, Metrics source, List<LockHistory.Entry> locks) {
    List<NodeStatus.Sample> samples = NodeStatus.sampleMetrics(source);
    return new NodeStatus(name, true, null, 0, List.of(), samples, samples, locks);
  }

  private List<Alert> listAlerts() {
    NodeStatus status = createStatus("C0", metrics, List.of());
    return Diagnosis.analyzeStatuses(
            Map.of("C0", status), 1, Markets.NUMBERED, NOW.minusSeconds(3), NOW)
        .alerts();
  }
}
