package io.leglock.configlog;

import static io.leglock.configlog.SimulatedConfigCluster.ADMIN_TOKEN;
import static io.leglock.configlog.SimulatedConfigCluster.SEED_CONFIG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leglock.configlog.SimulatedConfigCluster.Disk;
import io.leglock.configlog.SimulatedConfigCluster.Node;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.market.Manifest;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.NamedAccount;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.runtime.AdminRoutes;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ScheduleConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.TokenConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.http.ProblemException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All nodes return to earlier disks, or some keep an earlier placement. */
class ConfigRollbackTest {
  private final SimulatedConfigCluster cluster = new SimulatedConfigCluster(1);
  private List<Disk> oldDisks;

  @BeforeEach
  void copyDisks() {
    cluster.advanceTime(2_000);
    oldDisks = cluster.copyDisks();
  }

  @Test
  void venueWithANewerConfigStopsEveryNodeAndEveryChange() {
    cluster.commitChange(this::incrementRevision);
    cluster.startNodes(oldDisks);
    for (int step = 0; step < 1_000; step++) {
      cluster.runStep();
      assertThat(cluster.nodes).noneMatch(Node::hasLease);
    }
    assertStopped("V00 has revision 6");
    cluster.isVenueReachable = false;
    cluster.startNode(0, oldDisks.get(0));
    cluster.advanceTime(5_000);
    assertStopped("V00 has revision 6");
  }

  @Test
  void venueStopsRolledBackNodesThatItDoesNotPoll() {
    cluster.commitChange(this::incrementRevision);
    // The venue polls shard 0, whose nodes keep renewing its lease.
    cluster.sides[3] = 1;
    cluster.sides[4] = 1;
    cluster.advanceTime(1_000);
    cluster.startNode(3, oldDisks.get(3));
    cluster.startNode(4, oldDisks.get(4));
    cluster.advanceTime(200);
    assertThat(cluster.nodes[4].store.findRollbackReason().orElseThrow())
        .contains("V00 has revision 6");
  }

  @Test
  void venueAndNodesWithDifferentConfigsOfOneRevisionNeverBothHaveLeases() {
    cluster.commitChange(config -> addAccount(config, "zoe"));
    cluster.isVenueReachable = false;
    cluster.startNodes(oldDisks);
    for (int step = 0; step < 400; step++) {
      cluster.runStep();
      assertThat(cluster.venue.hasLease() && cluster.nodes[0].hasLease()).isFalse();
    }
    assertThat(cluster.nodes).allMatch(Node::hasLease);
    assertThat(cluster.commitChange(this::incrementRevision).revision())
        .isEqualTo(cluster.venue.getRevision());

    cluster.isVenueReachable = true;
    for (int step = 0; step < 400; step++) {
      cluster.runStep();
      assertThat(cluster.venue.hasLease()).isFalse();
    }
    assertStopped("V00 has revision 6");
  }

  @Test
  void cutOffNodeRefusesAdminRequestsAlthoughItKnowsOfANewerRevision() {
    cluster.sides[4] = 1;
    cluster.commitChange(this::incrementRevision);
    cluster.startNode(4, cluster.nodes[4].copyDisk());
    cluster.advanceTime(3_000);

    assertThat(cluster.nodes[4].store.findRollbackReason()).isPresent();
    assertThatThrownBy(
            () ->
                AdminRoutes.requireCurrentAdmin(cluster.nodes[4].store, ADMIN_TOKEN, cluster.nowNs))
        .isInstanceOf(ProblemException.class);
  }

  @Test
  void nodesWithDivergedHistoriesAcceptAdminRequests() {
    cluster.commitChange(config -> addAccount(config, "zoe"));
    Disk divergedDisk = cluster.nodes[2].copyDisk();
    cluster.isVenueReachable = false;
    cluster.startNodes(oldDisks);
    cluster.advanceTime(4_000);
    cluster.commitChange(this::incrementRevision);
    cluster.startNodes(cluster.copyDisks());
    cluster.startNode(2, divergedDisk);
    cluster.advanceTime(5_000);

    for (Node node : cluster.nodes) {
      assertThat(node.hasLease()).isFalse();
      assertThatCode(() -> AdminRoutes.requireCurrentAdmin(node.store, ADMIN_TOKEN, cluster.nowNs))
          .doesNotThrowAnyException();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/revoked-token-still-works.md: only the venue has the revocation",
      withExceptions = AssertionError.class)
  void restoredNodesRefuseATokenWhoseRevocationOnlyAnUnreachableVenueSaw() {
    revokeAdminToken();
    cluster.isVenueReachable = false;
    cluster.startNodes(oldDisks);
    cluster.advanceTime(4_000);

    assertThat(cluster.nodes)
        .noneMatch(node -> node.hasLease() && node.store.getPolicy().isAdmin(ADMIN_TOKEN));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/revoked-token-still-works.md: no lease ends on a stopped clock",
      withExceptions = AssertionError.class)
  void nodeWhoseClockWasSuspendedRefusesARevokedToken() {
    long suspendedNs = cluster.nowNs;
    cluster.sides[4] = 1;
    revokeAdminToken();

    assertThatThrownBy(
            () -> AdminRoutes.requireCurrentAdmin(cluster.nodes[4].store, ADMIN_TOKEN, suspendedNs))
        .isInstanceOf(ProblemException.class);
  }

  @Test
  void onlyTheLeaderGivesAnotherReasonThanThatItDoesNotLead() {
    assertThat(cluster.nodes)
        .filteredOn(
            node ->
                catchThrowable(() -> node.server.log.createValidator(ADMIN_TOKEN))
                        instanceof NotConfigLeaderException e
                    && e.getMessage().contains("the node does not lead the config log"))
        .hasSize(cluster.nodes.length - 1);
  }

  @Test
  void addsNoNameAfterAColdStartUntilEveryVenueHasReported() {
    cluster.isVenueReachable = false;
    cluster.startNodes(oldDisks);
    cluster.advanceTime(4_000);
    assertThat(cluster.nodes).allMatch(Node::hasLease);
    assertThat(cluster.proposeChange(ADMIN_TOKEN, config -> addAccount(config, "amy"))).isNull();
    cluster.isVenueReachable = true;
    cluster.advanceTime(1_000);

    // The other nodes keep the report while one restarts.
    cluster.isVenueReachable = false;
    cluster.startNode(0, cluster.nodes[0].copyDisk());
    cluster.advanceTime(3_000);
    cluster.commitChange(config -> addAccount(config, "amy"));
  }

  @Test
  void closedVenueThatIsOffBlocksNamesOnlyWhileNoneIsOpen() {
    cluster.commitChange(ConfigRollbackTest::addSecondVenue);
    cluster.advanceTime(1_000);
    cluster.startNodes(cluster.copyDisks());
    cluster.advanceTime(4_000);
    assertThat(cluster.proposeChange(ADMIN_TOKEN, config -> addAccount(config, "amy"))).isNull();
    closeVenues("V00", "V01");
    assertThat(cluster.proposeChange(ADMIN_TOKEN, config -> addAccount(config, "amy"))).isNull();

    closeVenues("V01");

    assertThat(cluster.proposeChange(ADMIN_TOKEN, config -> addAccount(config, "amy"))).isNotNull();
  }

  @Test
  void refillsAnOlderOrEmptyLogWithTheWholeHistory() {
    ConfigChange change = cluster.commitChange(this::incrementRevision);
    ConfigRecord current = cluster.nodes[0].store.getRecord();
    cluster.startNodes(oldDisks.stream().map(disk -> disk.withRecord(current)).toList());
    cluster.advanceTime(3_000);
    assertThat(cluster.commitChange(config -> config)).isEqualTo(change);
    cluster.startNodes(oldDisks.stream().map(disk -> Disk.ofRecord(current)).toList());
    cluster.advanceTime(3_000);
    cluster.commitChange(this::incrementRevision);
    assertThat(cluster.nodes[4].store.getRecord().history())
        .extracting(ConfigChange::revision)
        .containsExactly(5L, 6L, 7L);
  }

  @Test
  void mergedRecordRestartsTheLogWithoutItsDrainedInitialNode() {
    cluster.commitChange(config -> moveShard(config, 0, "C3", "C1", "C2"));
    ConfigRecord current = cluster.nodes[0].store.getRecord();
    cluster.sides[0] = 1;
    cluster.startNodes(oldDisks.stream().map(disk -> Disk.ofRecord(current)).toList());
    cluster.advanceTime(3_000);
    assertThat(cluster.proposeChange(ADMIN_TOKEN, this::incrementRevision)).isNull();

    cluster.nodes[1].store.adoptIfNewer(
        ConfigRecord.mergeRecords(
            List.of(current), incrementRevision(current.config()), "", Instant.EPOCH));
    cluster.advanceTime(3_000);
    assertThat(cluster.commitChange(this::incrementRevision).revision()).isEqualTo(8);
    assertThat(cluster.venue.getRevision()).isEqualTo(8);
  }

  @Test
  void changeIsIncompleteForAsLongAsAFormerPlacementLeadsItsShard() {
    cluster.sides[3] = 1;
    cluster.sides[4] = 1;
    // The venue would tell both sides of the newer revision.
    cluster.isVenueReachable = false;
    cluster.commitChange(config -> moveShard(config, 2, "C2", "C0", "C4"));
    cluster.commitChange(this::incrementRevision);
    cluster.advanceTime(10_000);
    assertThat(cluster.nodes[4].hasLease()).isTrue();
    assertThat(cluster.nodes[4].getRevision()).isEqualTo(SEED_CONFIG.revision());
    assertThat(cluster.getLoggedRevision()).isEqualTo(SEED_CONFIG.revision());

    cluster.sides[3] = 0;
    cluster.advanceTime(4_000);
    assertThat(cluster.getLoggedRevision()).isEqualTo(SEED_CONFIG.revision() + 2);
    assertThat(cluster.nodes[4].hasLease()).isFalse();
  }

  @Test
  void shardLogWithANewerRevisionStopsNodesWhoseConfigWasRolledBack() {
    cluster.commitChange(this::incrementRevision);
    cluster.isVenueReachable = false;
    cluster.startNodes(
        IntStream.range(0, oldDisks.size())
            .mapToObj(
                node ->
                    new Disk(
                        oldDisks.get(node).storedRecord(),
                        oldDisks.get(node).log(),
                        cluster.nodes[node].copyDisk().shardLog()))
            .toList());
    for (int step = 0; step < 500; step++) {
      cluster.runStep();
      assertThat(cluster.nodes).noneMatch(Node::hasLease);
    }

    assertStopped("the log of shard");
    assertThatCode(
            () ->
                AdminRoutes.requireCurrentAdmin(cluster.nodes[4].store, ADMIN_TOKEN, cluster.nowNs))
        .doesNotThrowAnyException();
  }

  /** Throws no {@link AssertionError}, which would pass for the expected failure. */
  private void revokeAdminToken() {
    TokenConfig first = SEED_CONFIG.tokens().get(0);
    TokenConfig second =
        new TokenConfig("second", AccessPolicy.hashToken("second"), first.accounts(), true);
    for (List<TokenConfig> tokens : List.of(List.of(first, second), List.of(second))) {
      var unused =
          cluster.proposeChange(
              tokens.contains(first) ? ADMIN_TOKEN : "second", config -> config.withTokens(tokens));
      cluster.advanceTime(3_000);
    }
    if (cluster.nodes[0].store.getPolicy().isAdmin(ADMIN_TOKEN)) {
      throw new IllegalStateException("the revocation is not committed");
    }
  }

  private void assertStopped(String expectedReason) {
    for (Node node : cluster.nodes) {
      assertThat(node.hasLease()).isFalse();
      assertThat(node.store.findRollbackReason().orElseThrow()).contains(expectedReason);
    }
    assertThat(cluster.venue.hasLease()).isFalse();
    assertThat(cluster.proposeChange(ADMIN_TOKEN, this::incrementRevision)).isNull();
  }

  private ClusterConfig incrementRevision(ClusterConfig config) {
    return config.withRevision(config.revision() + 1);
  }

  private ClusterConfig addAccount(ClusterConfig config, String name) {
    MarketTable table = MarketTable.of(List.of(new NamedAccount(name, TradingStatus.ACTIVE)));
    Arrays.stream(cluster.nodes).forEach(node -> node.store.getMarketStore().addTable(table));
    return config.withMarkets(config.venues(), createManifest(config.venues(), table.getHash()));
  }

  private static Manifest createManifest(List<ProcessConfig> venues, String accountsHash) {
    return new Manifest(
        1,
        accountsHash,
        venues.stream()
            .map(venue -> new Manifest.Venue(venue.name(), TradingStatus.ACTIVE, null))
            .toList());
  }

  private static ClusterConfig addSecondVenue(ClusterConfig config) {
    byte[] text = "{name: V01, host: venue, port: 3, httpPort: 4}".getBytes(UTF_8);
    List<ProcessConfig> venues =
        List.of(config.venues().get(0), YamlFiles.parseBytes("venue", text, ProcessConfig.class));
    return config.withMarkets(venues, createManifest(venues, null));
  }

  private void closeVenues(String... names) {
    List<ScheduleConfig> schedules =
        Arrays.stream(names)
            .map(name -> new ScheduleConfig(name, true, null, null, null, null, List.of()))
            .toList();
    cluster.commitChange(config -> config.withSchedules(schedules));
    cluster.advanceTime(1_000);
  }

  private static ClusterConfig moveShard(ClusterConfig config, int shard, String... nodes) {
    List<ShardConfig> shards = new ArrayList<>(config.shards());
    shards.set(shard, new ShardConfig(shards.get(shard).initialNodes(), List.of(nodes)));
    return config.withPlacement(config.coordinators(), shards);
  }
}
