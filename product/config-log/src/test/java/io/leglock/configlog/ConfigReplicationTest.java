package io.leglock.configlog;

import static io.leglock.configlog.SimulatedConfigCluster.ADMIN_TOKEN;
import static io.leglock.configlog.SimulatedConfigCluster.COORDINATOR_COUNT;
import static io.leglock.configlog.SimulatedConfigCluster.SEED_CONFIG;
import static io.leglock.runtime.config.TestConfigs.parseConfig;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.client.RequestFailedException;
import io.leglock.configlog.SimulatedConfigCluster.Disk;
import io.leglock.configlog.SimulatedConfigCluster.Node;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.LimitConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.TestConfigs;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigLease;
import io.leglock.runtime.config.replication.ConfigPoll;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.runtime.config.replication.ReportedConfigVersion;
import io.leglock.storage.log.MemoryLog;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConfigReplicationTest {

  private SimulatedConfigCluster cluster = new SimulatedConfigCluster(1);

  @Test
  void runningVenueFollowsAnEditedAddressAndItsReversal() {
    cluster.advanceTime(3_000);
    List<Disk> disks = cluster.copyDisks();
    List<Disk> editedDisks = disks.stream().map(ConfigReplicationTest::moveNodeC2).toList();

    cluster.startNodes(editedDisks);
    cluster.advanceTime(3_000);
    assertThat(getHostOfC2AtVenue()).isEqualTo("moved");
    assertThat(cluster.venue.getRevision()).isEqualTo(SEED_CONFIG.revision());

    cluster.startNodes(disks);
    cluster.advanceTime(3_000);
    assertThat(getHostOfC2AtVenue()).isEqualTo("host2");

    cluster.startNode(0, editedDisks.get(0));
    int changeCount = 0;
    for (int step = 0; step < 3_000; step++) {
      String previousHost = getHostOfC2AtVenue();
      cluster.runStep();
      changeCount += getHostOfC2AtVenue().equals(previousHost) ? 0 : 1;
    }
    assertThat(changeCount).as("while the nodes disagree").isBetween(1, COORDINATOR_COUNT);
  }

  private String getHostOfC2AtVenue() {
    return cluster.venue.store.getTopology().coordinators().get(2).host();
  }

  private static Disk moveNodeC2(Disk disk) {
    String text = YamlFiles.formatValue(disk.storedRecord().config()).replace("host2", "moved");
    return disk.withRecord(disk.storedRecord().withConfig(TestConfigs.parseConfig(text)));
  }

  @Test
  void noLeaseOutlivesACompletedChange() {
    for (int seed = 0; seed < Integer.getInteger("config.seedCount", 10); seed++) {
      cluster = new SimulatedConfigCluster(seed);
      Map<Long, ClusterConfig> configsByRevision = new HashMap<>();
      TreeMap<Long, Long> revisionsByCompletionNs = new TreeMap<>(Map.of(0L, 0L));
      int restoredNode = seed % COORDINATOR_COUNT;
      cluster.advanceTime(2_000);
      Disk backup = cluster.nodes[restoredNode].copyDisk();
      for (int step = 0; step < 12_000; step++) {
        injectRandomEvent(restoredNode, backup);
        cluster.runStep();
        long distributed = cluster.getLoggedRevision();
        if (distributed > revisionsByCompletionNs.lastEntry().getValue()) {
          revisionsByCompletionNs.put(cluster.nowNs + ConfigLease.DURATION.toNanos(), distributed);
        }
        long completed = revisionsByCompletionNs.floorEntry(cluster.nowNs).getValue();
        for (Node node : cluster.nodes) {
          if (node.hasLease()) {
            ClusterConfig config = node.store.getConfig();
            assertThat(config.revision()).as("seed %d", seed).isGreaterThanOrEqualTo(completed);
            assertThat(configsByRevision.computeIfAbsent(config.revision(), unused -> config))
                .as("seed %d", seed)
                .isEqualTo(config);
          }
        }
      }
      Arrays.fill(cluster.sides, 0);
      cluster.advanceTime(5_000);
      long revision = cluster.commitChange(this::incrementRevision).revision();
      assertThat(revision).isGreaterThan(SEED_CONFIG.revision() + 3);
      assertThat(cluster.nodes).allMatch(node -> node.hasLease() && node.getRevision() == revision);
    }
  }

  @Test
  void restoredNodeGivesNoLeaseToAPartitionedOne() {
    cluster.advanceTime(2_000);
    Disk backup = cluster.nodes[3].copyDisk();
    cluster.sides[4] = 1;
    cluster.commitChange(this::incrementRevision);
    cluster.sides[3] = 1;
    cluster.startNode(3, backup);
    cluster.advanceTime(1_000);
    assertThat(cluster.nodes)
        .extracting(Node::hasLease)
        .containsExactly(true, true, true, false, false);
  }

  @Test
  void shardKeepsItsLeaseAndRestartsWithoutTheLog() {
    cluster.advanceTime(2_000);
    cluster.sides[0] = 1;
    cluster.sides[1] = 2;
    cluster.advanceTime(5_000);
    assertThat(cluster.nodes)
        .extracting(Node::hasLease)
        .containsExactly(false, false, true, true, true);
    IntStream.of(2, 3, 4).forEach(node -> cluster.startNode(node, cluster.nodes[node].copyDisk()));
    cluster.advanceTime(200);
    assertThat(cluster.nodes)
        .extracting(Node::hasLease)
        .containsExactly(false, false, true, true, true);
    assertThat(cluster.proposeChange(ADMIN_TOKEN, this::incrementRevision)).isNull();
  }

  @Test
  void restartedNodeGetsALeaseWhileAnotherNodeOfItsShardIsDead() {
    cluster.advanceTime(2_000);
    cluster.sides[1] = 1;
    cluster.startNode(0, cluster.nodes[0].copyDisk());
    cluster.advanceTime(3_000);

    assertThat(cluster.nodes)
        .extracting(Node::hasLease)
        .containsExactly(true, false, true, true, true);
  }

  @Test
  void survivorsKeepTheirLeaseThroughoutTheLossOfAnyNode() {
    cluster.advanceTime(2_000);
    for (int lostNode = 0; lostNode < COORDINATOR_COUNT; lostNode++) {
      cluster.sides[lostNode] = 1;
      for (int step = 0; step < 300; step++) {
        cluster.runStep();
        assertThat(cluster.nodes)
            .filteredOn(Node::hasLease)
            .hasSizeGreaterThanOrEqualTo(COORDINATOR_COUNT - 1);
      }
      cluster.sides[lostNode] = 0;
      cluster.advanceTime(1_000);
    }
  }

  @Test
  void shardLogsNoRevisionThatOnlyItsLeaderHasStored() {
    cluster.advanceTime(2_000);
    Node leader =
        Arrays.stream(cluster.nodes)
            .filter(
                node ->
                    node.shards.listShardStatuses().stream()
                        .anyMatch(status -> status.leaderNode() == status.node()))
            .findFirst()
            .orElseThrow();
    cluster.dropsConfigMessages = true;
    leader.store.adoptIfNewer(
        leader
            .store
            .getRecord()
            .createSuccessor(incrementRevision(SEED_CONFIG), "desk", "", Instant.EPOCH));

    cluster.advanceTime(1_000);
    assertThat(cluster.committedRevisionsByShard.values()).containsOnly(SEED_CONFIG.revision());
    cluster.dropsConfigMessages = false;
    cluster.advanceTime(2_000);
    assertThat(cluster.getLoggedRevision()).isEqualTo(SEED_CONFIG.revision() + 1);
  }

  @Test
  void importsTheNewestFileAndThenNoOther() {
    cluster.startNode(2, Disk.ofFile(SEED_CONFIG.withRevision(7)));
    cluster.advanceTime(2_000);
    cluster.startNode(0, Disk.ofFile(SEED_CONFIG.withRevision(99)));
    cluster.advanceTime(2_000);
    assertThat(cluster.nodes).allMatch(node -> node.hasLease() && node.getRevision() == 7);
  }

  @Test
  void importsTheNewestFileOfTheFirstReleaseAfterAnInitialNodeHasLeft() {
    cluster.logsRevisions = false;
    cluster.advanceTime(2_000);
    cluster.commitChange(
        config -> {
          List<ShardConfig> shards = new ArrayList<>(config.shards());
          shards.set(0, new ShardConfig(shards.get(0).initialNodes(), List.of("C1", "C2", "C3")));
          return config.withPlacement(config.coordinators(), shards);
        });
    cluster.advanceTime(3_000);
    ClusterConfig newestFile = cluster.nodes[1].store.getConfig();
    List<Disk> disks = new ArrayList<>();
    for (Disk disk : cluster.copyDisks()) {
      ClusterConfig file = disks.size() == 1 ? SEED_CONFIG : newestFile;
      disks.add(new Disk(ConfigRecord.ofFile(file), new MemoryLog(), disk.shardLog()));
    }

    cluster.logsRevisions = true;
    cluster.sides[0] = 1;
    cluster.startNodes(disks);
    cluster.startVenue(Disk.ofFile(SEED_CONFIG.withoutPolicy()));
    cluster.advanceTime(3_000);

    assertThat(Arrays.copyOfRange(cluster.nodes, 1, COORDINATOR_COUNT))
        .allMatch(node -> node.hasLease() && node.store.getConfig().equals(newestFile));
    assertThat(cluster.getLoggedRevision()).isEqualTo(newestFile.revision());
  }

  @Test
  void recordsTheAuthorAndLogsNoRejectedChange() {
    cluster.advanceTime(2_000);
    assertRejected("wrong", this::incrementRevision, "not an admin token");
    assertRejected(ADMIN_TOKEN, config -> config.withRevision(4), "revision is 4: expected 6");
    assertRejected(ADMIN_TOKEN, config -> config.withTokens(List.of()), "revokes its own token");
    String weakened =
        YamlFiles.formatValue(SEED_CONFIG.withRevision(6))
            .replace("faultControl: false", "faultControl: true");
    assertRejected(ADMIN_TOKEN, config -> parseConfig(weakened), "faultControl=true");

    ConfigChange change = cluster.commitChange(this::incrementRevision);
    assertThat(change)
        .isEqualTo(new ConfigChange(6, change.hash(), "operator", "1970-01-01T01:00:02Z", ""));
    assertThat(cluster.commitChange(UnaryOperator.identity())).isEqualTo(change);
  }

  @Test
  void repeatedProposalReturnsItsChangeAfterALaterOne() {
    cluster.advanceTime(2_000);
    ClusterConfig proposed = incrementRevision(SEED_CONFIG);
    ConfigChange change = cluster.commitChange(config -> proposed);
    cluster.commitChange(this::incrementRevision);

    assertThat(cluster.commitChange(config -> proposed)).isEqualTo(change);
    assertThat(cluster.nodes).allMatch(node -> node.getRevision() == 7);
    assertRejected(
        ADMIN_TOKEN, config -> SEED_CONFIG.withTokens(List.of()), "revision is 6: expected 8");
  }

  @Test
  void leaderWithoutAQuorumAnswersNoQuery() {
    cluster.advanceTime(2_000);
    Arrays.setAll(cluster.sides, node -> node);
    List<Object> answers = new ArrayList<>();
    for (Node node : cluster.nodes) {
      try {
        answers.add(node.server.log.listChanges(ADMIN_TOKEN));

      } catch (RequestFailedException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.NO_QUORUM);
      }
    }
    cluster.advanceTime(10_000);

    assertThat(answers)
        .hasSize(1)
        .allMatch(
            answer ->
                answer instanceof CompletableFuture<?> future && future.isCompletedExceptionally());
  }

  @Test
  void sendsTokenHashesOnlyToNodesAndAdmins() {
    String hash = AccessPolicy.hashToken(ADMIN_TOKEN);
    cluster.advanceTime(2_000);
    cluster.commitChange(
        config ->
            parseConfig(
                YamlFiles.formatValue(incrementRevision(config))
                    .replace("limits: []", "limits: [{accounts: A0003, maxLegQuantity: 5}]")));
    cluster.isVenueReachable = false;
    cluster.advanceTime(500);
    assertThat(fetchText(Address.ofClient(1), ADMIN_TOKEN)).contains(hash, "limits.A0003");
    assertThat(fetchText(Address.ofClient(1), "wrong")).isEmpty();
    assertThat(fetchText(Address.ofVenue(0), ""))
        .contains("V00")
        .doesNotContain(hash, "A0003", "operator");
  }

  private ClusterConfig incrementRevision(ClusterConfig config) {
    return config.withRevision(config.revision() + 1);
  }

  private String fetchText(Address sender, String token) {
    cluster.externalMessages.clear();
    cluster.nodes[0].actor.onMessage(
        sender,
        new ConfigMessage(
            ConfigMessage.Kind.POLL,
            new ConfigPoll(
                1, 1, true, token, new ReportedConfigVersion("", new ConfigVersion(false, 1, "")))),
        cluster.nowNs);
    cluster.runStep();
    return cluster.externalMessages.stream()
        .filter(message -> ((ConfigMessage) message).kind() == ConfigMessage.Kind.POLL_REPLY)
        .map(
            message ->
                ConfigPoll.Reply.decode(new Decoder(((ConfigMessage) message).payload())).text())
        .collect(Collectors.joining());
  }

  private void assertRejected(String token, UnaryOperator<ClusterConfig> change, String expected) {
    assertThatThrownBy(() -> cluster.proposeChange(token, change).isDone())
        .hasMessageContaining(expected);
  }

  private void injectRandomEvent(int restoredNode, Disk backup) {
    int choice = cluster.random.nextInt(1_500);
    int node = cluster.random.nextInt(COORDINATOR_COUNT);
    if (choice < 3) {
      Arrays.setAll(cluster.sides, unused -> cluster.random.nextInt(3) / 2);
    } else if (choice < 5) {
      Arrays.fill(cluster.sides, 0);
    } else if (choice < 6) {
      cluster.startNode(node, cluster.nodes[node].copyDisk());
    } else if (choice < 8) {
      cluster.startNode(restoredNode, backup);
    } else if (choice < 14) {
      LimitConfig limit =
          new LimitConfig("all", BigDecimal.valueOf(cluster.nowNs), null, null, Map.of(), null);
      var unused = cluster.proposeChange(ADMIN_TOKEN, config -> config.withLimits(List.of(limit)));
    }
  }
}
