package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.ClientSettings;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.operations.AdminClient;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.fault.FaultRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Limits hold across shards, and a partitioned leader causes no wrong or missing answer. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ShardAnswersEndToEndTest {
  private static final int SHARD_COUNT = 6;
  private static final List<String> NODES = List.of("C0", "C1", "C2");

  private CliCluster cluster;
  private AdminClient admin;
  private LeglockClient client;

  @BeforeAll
  void startCluster(@TempDir Path root) {
    cluster = new CliCluster(root);
    cluster.runCommand(
        "cluster up --fault-control --shards " + SHARD_COUNT + " " + CliCluster.SIZE_OPTIONS);
    cluster.runCommand("limit set A0001 --max-rate 1");
    cluster.runCommand("limit set A0002 --max-rate 5");
    cluster.runCommand("limit set A0003 --max-notional 1000");
    admin = new AdminClient(cluster.directory);
    client = connectClient(Duration.ofSeconds(30));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
    client.close();
  }

  @AfterEach
  void healNetwork() throws IOException {
    for (String node : NODES) {
      blockLinks(node, List.of());
    }
    cluster.runStatus("--wait");
  }

  @Test
  void boundsTheNotionalOfTheFillsOfSells() {
    List<Leg> legs =
        List.of(new Leg(0, 1, Side.SELL, 1_000, 1), new Leg(1, 1, Side.SELL, 1_000, 1));
    GroupResult result = submitUntilFinal(new Group(new GroupId(3, "sells"), legs));
    assertThat(result.outcome().abortReason()).hasToString("LIMIT_EXCEEDED");
  }

  @Test
  void admitsNoMoreThanTheRateOverAllShards() {
    long startNs = System.nanoTime();
    submitUntilFinal(TradingFixture.createGroup(1, "first"));
    long startedCount =
        1
            + submitGroups(1, "burst", 60).stream()
                .filter(result -> result.outcome() != null)
                .count();
    assertThat(startedCount)
        .isLessThanOrEqualTo(1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs));
  }

  @Test
  void admitsHalfTheRateOnOneShard() throws InterruptedException {
    for (Group group : createShardZeroGroups(2, "steady", 6)) {
      assertThat(client.submit(group).join().errorCode()).isNotEqualTo(ErrorCode.RATE_LIMITED);
      Thread.sleep(400);
    }
  }

  @Test
  void givesAFinalAnswerToEachSubmissionOfAPartitionedLeader() throws Exception {
    String leader = NODES.get(admin.fetchLeaderNodes()[0]);
    List<CompletableFuture<GroupResult>> results = new ArrayList<>();
    for (Group group : createShardZeroGroups(4, "partitioned", 200)) {
      if (results.size() == 20) {
        blockLinks(leader, NODES);
      }
      results.add(client.submit(group, Duration.ofMillis(50)));
      Thread.sleep(5);
    }
    blockLinks(leader, List.of());
    assertThat(results)
        .extracting(result -> result.join().status())
        .doesNotContain(GroupStatus.UNKNOWN);
  }

  @Test
  void aPartitionedReplicaDoesNotEndTheFeed() throws IOException {
    blockLinks("C0", NODES);
    Group group = createShardZeroGroups(5, "feed", 1).get(0);
    submitUntilFinal(group);
    blockLinks("C1", List.of(FaultRequest.CLIENTS));
    blockLinks("C2", List.of(FaultRequest.CLIENTS));
    try (LeglockClient reader = connectClient(Duration.ofSeconds(4))) {
      assertThat(reader.readFeed(LeglockClient.FIRST_CURSOR)).failsWithin(CliCluster.TIMEOUT);
    }
    healNetwork();
    assertThat(client.readFeed(LeglockClient.FIRST_CURSOR).join().groups())
        .extracting(FinalGroup::group)
        .contains(group);
  }

  private LeglockClient connectClient(Duration resultTimeout) {
    return LeglockClient.connect(
        List.of(cluster.directory.readConfig().toTopology().coordinators().get(0)),
        ClientSettings.of(cluster.directory.readAdminToken()).withResultTimeout(resultTimeout),
        null);
  }

  private void blockLinks(String node, List<String> peers) throws IOException {
    admin.injectFault(node, FaultRequest.blockLinks(peers, peers));
  }

  private List<GroupResult> submitGroups(int account, String idPrefix, int groupCount) {
    List<CompletableFuture<GroupResult>> results =
        IntStream.range(0, groupCount)
            .mapToObj(index -> client.submit(TradingFixture.createGroup(account, idPrefix + index)))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }

  private GroupResult submitUntilFinal(Group group) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          GroupResult result = client.submit(group, CliCluster.TIMEOUT).join();
          return result.outcome() == null ? result.toString() : null;
        });
    return client.submit(group, CliCluster.TIMEOUT).join();
  }

  private static List<Group> createShardZeroGroups(int account, String idPrefix, int groupCount) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> TradingFixture.createGroup(account, idPrefix + index))
        .filter(group -> group.id().computeShard(SHARD_COUNT) == 0)
        .limit(groupCount)
        .toList();
  }
}
