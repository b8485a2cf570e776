package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.client.GroupResult;
import io.leglock.client.LeglockClient;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Damage on every node of one cluster loses no outcome, and never turns its kill switch off. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RepairEndToEndTest {
  private static final int COORDINATOR_COUNT = 3;
  private static final int SHARD_COUNT = 3;
  private static final int GROUP_COUNT = 120;
  private static final int HEADER_BYTES = 512;
  private static final Map<Group, Outcome> OUTCOMES = new LinkedHashMap<>();

  @TempDir static Path root;
  private static CliCluster cluster;

  private interface Condition {
    boolean isMet() throws IOException;
  }

  @BeforeAll
  static void tradeAndSetKillSwitch() {
    cluster = new CliCluster(root);
    cluster.runCommand("cluster up --shards 3 --lanes 3 " + CliCluster.SIZE_OPTIONS);
    try (LeglockClient client = connectClient()) {
      for (int index = 0; index < GROUP_COUNT; index++) {
        Group group =
            new Group(
                new GroupId(index, "group-" + index),
                List.of(
                    new Leg(0, index, Side.BUY, 1, 10_025),
                    new Leg(1, index, Side.SELL, 1, 9_975)));
        OUTCOMES.put(group, awaitOutcome(client, group));
      }
    }
    assertThat(OUTCOMES.values()).anyMatch(Outcome::isCommitted);
    cluster.runCommand("kill-switch on");
    // Closing writes each archive's buffered groups to its file.
    cluster.runCommand("cluster down");
    cluster.runCommand("cluster up");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void repairsAnotherShardOnEachNodeOnOpening() throws IOException {
    cluster.runCommand("cluster down");
    for (int node = 0; node < COORDINATOR_COUNT; node++) {
      flipBit(getGroupFile(node, node), HEADER_BYTES + 100);
    }
    cluster.runCommand("cluster up");
    assertNothingLost();
  }

  @Test
  @Order(2)
  void servesAFeedOverSilentDamageInEveryReplica() throws IOException {
    for (int node = 0; node < COORDINATOR_COUNT; node++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        flipBit(getGroupFile(node, shard), HEADER_BYTES + 100 + 200 * node);
      }
    }
    assertNothingLost();
  }

  @Test
  @Order(3)
  void repairsLogsHeadersAndMissingFiles() throws IOException {
    cluster.runCommand("cluster down");
    damageLog(0, 0);
    damageLog(1, 1);
    IoUtil.delete(root.resolve("data/C2/log-2").toFile(), false);
    flipBit(getGroupFile(0, 1), 15);
    Files.delete(getGroupFile(1, 2));
    try (RandomAccessFile file = new RandomAccessFile(getGroupFile(2, 0).toFile(), "rw")) {
      file.setLength(HEADER_BYTES + 100);
    }
    cluster.runCommand("cluster up");
    // The deleted file is refilled from the log, and reaches the disk on closing.
    cluster.runCommand("cluster down");
    cluster.runCommand("cluster up");
    assertNothingLost();
    assertThat(root.resolve("data/C0")).isDirectoryRecursivelyContaining("glob:**/corrupt-*/log-0");
  }

  @Test
  @Order(4)
  void stopsOnlyTheShardsBeyondRepairAlsoAfterARestart() throws IOException {
    cluster.runCommand("cluster down");
    for (int node = 0; node < COORDINATOR_COUNT; node++) {
      damageLog(node, 1);
      flipBit(getGroupFile(node, 2), HEADER_BYTES + 5);
    }
    for (int start = 0; start < 2; start++) {
      cluster.killProcesses("C0", "C1", "C2");
      assertThat(cluster.tryCommand("cluster up").exitCode()).isNotZero();
      awaitShardStates("HEALTHY", "STOPPED", "STOPPED");
      JsonNode status = cluster.fetchStatus();
      assertThat(status.at("/shards/1/problems").toString())
          .contains("DATA_LOST", "log", "C0, C1, C2");
      assertThat(status.at("/shards/2/problems").toString())
          .contains("DATA_LOST", "offset 512 of archive/shard-2.groups");
      assertThat(status.get("killSwitchOn").asBoolean()).isTrue();
      assertOutcomesUnchanged(0);
      try (LeglockClient client = connectClient()) {
        for (int shard = 1; shard < SHARD_COUNT; shard++) {
          GroupResult result =
              client.submit(listGroups(shard).get(0), Duration.ofSeconds(5)).join();
          assertThat(result.outcome()).isNull();
          assertThat(result.toString()).contains("DATA_LOST");
        }
      }
    }

    // One intact copy of the record, as from a backup, lifts the stop.
    flipBit(getGroupFile(0, 2), HEADER_BYTES + 5);
    awaitShardStates("HEALTHY", "STOPPED", "HEALTHY");
    assertOutcomesUnchanged(2);
  }

  private static void assertNothingLost() throws IOException {
    assertThat(cluster.runCommand("feed").lines().filter(line -> line.contains("group-")))
        .hasSize(GROUP_COUNT);
    for (int shard : List.of(0, 1, 2)) {
      assertOutcomesUnchanged(shard);
      waitUntil(
          "the group files of shard " + shard + " differ",
          () ->
              Arrays.equals(readRecords(0, shard), readRecords(1, shard))
                  && Arrays.equals(readRecords(0, shard), readRecords(2, shard)));
    }
    awaitShardStates("HEALTHY", "HEALTHY", "HEALTHY");
    waitUntil(
        "the kill switch is off", () -> cluster.fetchStatus().get("killSwitchOn").asBoolean());
  }

  /** With the kill switch on, a submission gets an outcome only from the archive. */
  private static void assertOutcomesUnchanged(int shard) {
    try (LeglockClient client = connectClient()) {
      for (Group group : listGroups(shard)) {
        assertThat(awaitOutcome(client, group)).isEqualTo(OUTCOMES.get(group));
      }
    }
  }

  private static Outcome awaitOutcome(LeglockClient client, Group group) {
    AtomicReference<GroupResult> result = new AtomicReference<>();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          result.set(client.submit(group, CliCluster.TIMEOUT).join());
          return result.get().outcome() == null ? result.toString() : null;
        });
    return result.get().outcome();
  }

  private static void awaitShardStates(String... expected) {
    waitUntil(
        "the shards are not " + List.of(expected),
        () ->
            cluster
                .fetchStatus()
                .get("shards")
                .findValuesAsText("state")
                .equals(List.of(expected)));
  }

  private static void waitUntil(String failureMessage, Condition condition) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          try {
            return condition.isMet() ? null : failureMessage;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static List<Group> listGroups(int shard) {
    return OUTCOMES.keySet().stream()
        .filter(group -> group.id().computeShard(SHARD_COUNT) == shard)
        .toList();
  }

  private static LeglockClient connectClient() {
    return ClusterClients.connectClient(
        cluster.directory, cluster.directory.readConfig(), cluster.directory.readAdminToken());
  }

  private static Path getGroupFile(int node, int shard) {
    return root.resolve("data/C" + node + "/archive/shard-" + shard + ".groups");
  }

  private static byte[] readRecords(int node, int shard) throws IOException {
    byte[] bytes = Files.readAllBytes(getGroupFile(node, shard));
    return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
  }

  /** Damages the first frame, which later frames show to have been synced. */
  private static void damageLog(int node, int lane) throws IOException {
    flipBit(root.resolve("data/C" + node + "/log-" + lane + "/000000000000.log"), 30);
  }

  private static void flipBit(Path path, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.readByte();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }
}
