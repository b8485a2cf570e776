package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.AdminClient;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.runtime.fault.FaultRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code leglock recover} with old, foreign and damaged inputs. */
class RecoveryEndToEndTest {
  private static final String NODES = "C0,C1,C2";
  private static final String VENUES = "V00,V01";
  private static final int GROUP_COUNT = 8;

  @TempDir private Path root;
  private CliCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = new CliCluster(root.resolve("cluster"));
    cluster.runCommand("cluster up --shards 2 " + CliCluster.SIZE_OPTIONS);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void loadsABackupAlthoughTheVenuesAreOldTooAndNoShardIsStopped() throws IOException {
    commitGroups("kept");
    cluster.runCommand("cluster down");
    copyData(getData(), root.resolve("old"), NODES + "," + VENUES);
    cluster.runCommand("cluster up");
    List<JsonNode> savedLegs = commitGroups("saved");
    cluster.runCommand("backup " + root.resolve("backup"));
    cluster.runCommand("cluster down");
    copyData(root.resolve("old"), getData(), NODES + "," + VENUES);
    cluster.runCommand("cluster up");
    // These groups get the sequence numbers of the saved ones.
    List<JsonNode> laterLegs = commitGroups("later");
    String feedCommand = "feed --cursor-file " + root.resolve("cursor");
    assertThat(cluster.runCommand(feedCommand).lines()).hasSize(2 * GROUP_COUNT);

    cluster.runCommand("cluster down --only " + VENUES);
    for (int run = 0; run < 2; run++) {
      assertThat(cluster.runCommand("recover --backup " + root.resolve("backup"))).isEmpty();
    }
    cluster.runCommand("cluster up");

    for (int index = 0; index < GROUP_COUNT; index++) {
      assertThat(sendGroup(formatGroup("halted-" + index)).toString()).contains("HALTED");
    }
    cluster.assertCommandError(feedCommand, "as after a recovery");
    cluster.runCommand("kill-switch off");
    assertThat(commitGroups("saved")).isEqualTo(savedLegs);
    assertThat(commitGroups("later")).isEqualTo(laterLegs);
    assertThat(listCommittedFeedLines()).hasSize(3 * GROUP_COUNT);
    assertThat(listReservations("saved")).isEmpty();
  }

  @Test
  void restoresTheLegsOfAVenueWhoseWatermarkPassedThemAfterAHalt() throws IOException {
    commitGroups("early");
    cluster.runCommand("cluster down");
    copyData(getData(), root.resolve("old"), NODES + ",V00");
    cluster.runCommand("cluster up");
    List<JsonNode> savedLegs = commitGroups("saved");
    String backupOption = "--backup " + root.resolve("backup");
    cluster.runCommand("backup " + root.resolve("backup"));
    cluster.runCommand("cluster down");
    copyData(root.resolve("old"), getData(), NODES + ",V00");
    cluster.runCommand("cluster up --only " + NODES + ",V00");
    // A halt is confirmed once V00 has stored a tombstone for its sequence number.
    cluster.runCommand("kill-switch on");
    cluster.runCommand("cluster down --only V00");

    assertRefusal(backupOption, "Move the data directory of V00 aside");
    assertRefusal(backupOption + " --accept-incomplete V00", "Move the data directory of V00");
    Files.move(getData().resolve("V00"), root.resolve("V00"));
    cluster.runCommand("recover --accept-incomplete V00 " + backupOption);

    resumeTrading();
    assertThat(commitGroups("saved")).isEqualTo(savedLegs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopsTheShardsIfAVenueStartsOnALedgerThatDiffersFromTheGivenCopy(boolean hasDigest)
      throws IOException {
    commitGroups("early");
    cluster.runCommand("cluster down");
    copyData(getData(), root.resolve("old"), NODES + ",V00");
    cluster.runCommand("cluster up");
    commitGroups("lost");
    cluster.runCommand("cluster down");
    copyData(getData(), root.resolve("copies"), VENUES);
    copyData(root.resolve("old"), getData(), NODES + ",V00");
    cluster.runCommand("cluster up --only " + NODES + ",V00");
    cluster.runCommand("kill-switch on");
    cluster.runCommand("cluster down --only V00");

    if (!hasDigest) {
      Files.move(getData().resolve("V00/ledger"), root.resolve("unmounted"));
    }
    cluster.runCommand("recover --accept-incomplete V00 --ledgers " + root.resolve("copies"));
    if (!hasDigest) {
      Files.move(root.resolve("unmounted"), getData().resolve("V00/ledger"));
    }
    cluster.tryCommand("cluster up");

    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String status = cluster.runStatus("--json");
          return status.contains("\"STOPPED\"") ? null : status;
        });
    cluster.runCommand("cluster down --only " + VENUES);
    assertRefusal("", "Move the data directory of V00 aside");
  }

  @Test
  void reportsEveryOutcomeThatARecoveryDiscardsAfterAnUnnoticedRollback() throws IOException {
    cluster.runCommand("cluster down");
    copyData(getData(), root.resolve("old"), NODES + "," + VENUES);
    cluster.runCommand("cluster up");
    commitGroups("repeated");
    cluster.runCommand("trade-date close 2027-01-04");
    cluster.runCommand("trade-date export 2027-01-04 --output " + root.resolve("export"));
    cluster.runCommand("trade-date drop 2027-01-04 --export " + root.resolve("export"));
    cluster.runCommand("backup " + root.resolve("backup"));
    cluster.runCommand("cluster down");
    copyData(root.resolve("old"), getData(), NODES + "," + VENUES);
    cluster.runCommand("cluster up");
    // Each ID gets the sequence number of its first attempt.
    commitGroups("repeated");
    JsonNode unexported =
        sendGroup(
            formatGroup("unexported").replaceFirst("\\{", "{\"tradeDate\": \"2027-01-04\", "));
    cluster.runCommand("cluster down --only " + VENUES);

    List<String> findings =
        cluster.runCommand("recover --backup " + root.resolve("backup")).lines().toList();

    assertThat(findings).filteredOn(line -> line.contains("ran twice")).hasSize(GROUP_COUNT);
    assertThat(findings)
        .filteredOn(line -> line.contains("dropped with its trade date"))
        .singleElement()
        .asString()
        .contains("\"unexported\"", "COMMITTED", unexported.get("legs").toString());
  }

  @Test
  void refusesBadLedgersAndCompletesPartialGroupsFromBetterOnes() throws IOException {
    commitGroups("early");
    Path copies = root.resolve("copies");
    cluster.runCommand("cluster down --only " + VENUES);
    copyData(getData(), copies, "V01");
    cluster.runCommand("cluster up");
    List<JsonNode> lostLegs = commitGroups("lost");
    replaceNodeDisks(NODES);
    copyData(getData(), copies, "V00");

    try (CliCluster other = new CliCluster(root.resolve("other"))) {
      other.runCommand("cluster up --nodes 1 --replicas 1 --shards 2 " + CliCluster.SIZE_OPTIONS);
      other.sendUntilAnswered(
          "C0", other.directory.readAdminToken(), "/v1/groups", formatGroup("foreign"));
      other.runCommand("cluster down");
    }
    assertRefusal(
        "--accept-incomplete " + VENUES + " --ledgers " + root.resolve("other/data"), "other/data");
    copyData(getData(), root.resolve("damaged"), VENUES);
    try (Stream<Path> files = Files.list(root.resolve("damaged/V00/ledger"))) {
      Path segment =
          files.filter(file -> file.toString().endsWith(".log")).sorted().findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(segment);
      bytes[8] ^= 1;
      Files.write(segment, bytes);
    }
    assertRefusal("--ledgers " + root.resolve("damaged"), "--accept-incomplete V00");
    assertRefusal("--ledgers " + copies, "--accept-incomplete V01");
    assertThat(cluster.fetchStatus().get("shards").findValuesAsText("state"))
        .containsOnly("STOPPED");

    assertThat(cluster.runCommand("recover --accept-incomplete V01 --ledgers " + copies).lines())
        .hasSize(2 * GROUP_COUNT)
        .filteredOn(line -> line.contains("some legs"))
        .hasSize(GROUP_COUNT);
    assertThat(commitGroups("lost").get(0).get(0)).isEqualTo(lostLegs.get(0).get(0));
    assertThat(cluster.runCommand("recover").lines())
        .hasSize(GROUP_COUNT)
        .noneMatch(line -> line.contains("some legs"));

    resumeTrading();
    assertThat(commitGroups("lost")).isEqualTo(lostLegs);
    assertThat(sendGroup(formatGroup("lost-0").replace("100.25", "100.50")).toString())
        .contains("CONFLICT");
    assertThat(listCommittedFeedLines())
        .hasSize(2 * GROUP_COUNT)
        .allMatch(line -> line.contains("V01"));
    assertThat(listReservations("lost")).hasSize(2 * GROUP_COUNT);
  }

  @Test
  void refusesWhileAVenueIsPaused() {
    cluster.runCommand("cluster down --only V00");
    try (LocalCluster processes = LocalCluster.openDetached(cluster.directory)) {
      processes.pause("V01");
      assertRefusal(
          "--accept-incomplete V01", "stop the venues first: leglock cluster down --only V01");
    } finally {
      cluster.killProcesses("V01");
    }
  }

  @Test
  void refusesAnEmptiedLedger() throws IOException {
    List<JsonNode> savedLegs = commitGroups("saved");
    cluster.runCommand("backup " + root.resolve("backup"));
    cluster.runCommand("cluster down");
    IoUtil.delete(getData().resolve("V01/ledger").toFile(), false);
    cluster.runCommand("cluster up --only V01");
    replaceNodeDisks(NODES);

    assertRefusal("", "--accept-incomplete V01");
    cluster.runCommand("recover --accept-incomplete V01 --backup " + root.resolve("backup"));

    resumeTrading();
    assertThat(commitGroups("saved")).isEqualTo(savedLegs);
  }

  @Test
  void recoversOnEmptyNodesAfterANodeReplacement() {
    List<JsonNode> lostLegs = commitGroups("lost");
    cluster.runCommand("node replace C1");
    replaceNodeDisks("C0,C2,C3");

    cluster.runCommand("recover");

    resumeTrading();
    assertThat(commitGroups("lost")).isEqualTo(lostLegs);
    commitGroups("new");
    assertThat(listReservations("lost")).hasSize(2 * GROUP_COUNT);
  }

  @Test
  void refusesWhileADrainedNodeHasTheOnlyReplica() throws IOException {
    try (CliCluster other = new CliCluster(root.resolve("other"))) {
      other.runCommand(
          "cluster up --replicas 1 --shards 2 --fault-control " + CliCluster.SIZE_OPTIONS);
      new AdminClient(other.directory)
          .injectFault("C2", FaultRequest.blockLinks(List.of(), List.of("C1")));
      assertThat(other.tryCommand("node drain C1 --timeout 5").stderr()).contains("timed out");
      other.runCommand("cluster down --only " + VENUES);

      assertThat(other.tryCommand("recover").stderr())
          .contains("C1 is drained, but still votes in shard 1");
    }
  }

  @Test
  void restoresTheConfigFromABackupAndReconcilesOnlyUnderIt() throws IOException {
    String token = cluster.runCommand("token create leaked --accounts A0007").strip();
    cluster.runCommand("cluster down");
    copyData(root, root.resolve("old"), "cluster");
    cluster.runCommand("cluster up");
    cluster.runCommand("token revoke leaked");
    List<JsonNode> savedLegs = commitGroups("saved");
    cluster.runCommand("backup " + root.resolve("backup"));
    cluster.runCommand("cluster down");
    copyData(getData(), root.resolve("copies"), VENUES);
    copyData(root.resolve("old"), root, "cluster");
    cluster.runCommand("cluster up");

    cluster.assertCommandError(
        "reconcile --ledgers " + root.resolve("copies"), "not in the history");
    cluster.runCommand("cluster down --only " + VENUES);
    cluster.runCommand("recover --backup " + root.resolve("backup"));

    resumeTrading();
    assertThat(commitGroups("saved")).isEqualTo(savedLegs);
    assertThat(
            cluster
                .sendUntilAnswered("C0", token, "/v1/groups", formatGroup("revoked"))
                .statusCode())
        .isEqualTo(401);
  }

  private void assertRefusal(String options, String expectedMessage) {
    CliProcess.Result result = cluster.tryCommand(("recover " + options).strip());
    assertThat(result.stderr()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private void replaceNodeDisks(String names) {
    cluster.runCommand("cluster down");
    for (String name : names.split(",", -1)) {
      IoUtil.delete(getData().resolve(name).toFile(), false);
    }
    cluster.runCommand("cluster up --only " + names);
  }

  private void resumeTrading() {
    cluster.runCommand("cluster up");
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          CliProcess.Result result = cluster.tryCommand("reconcile");
          return result.exitCode() == 0 ? null : result.toString();
        });
    cluster.runCommand("kill-switch off");
  }

  /** Returns the legs of each outcome. */
  private List<JsonNode> commitGroups(String idPrefix) {
    List<JsonNode> legs = new ArrayList<>();
    for (int index = 0; index < GROUP_COUNT; index++) {
      JsonNode body = sendGroup(formatGroup(idPrefix + "-" + index));
      assertThat(body.path("status").asText()).as("%s", body).isEqualTo("COMMITTED");
      legs.add(body.get("legs"));
    }
    return legs;
  }

  private JsonNode sendGroup(String body) {
    String token = cluster.directory.readAdminToken();
    CliCluster.Response response = cluster.sendRequest("C0", token, "/v1/groups", body);
    return response.body().toString().contains("HALTED")
        ? response.body()
        : cluster.sendUntilAnswered("C0", token, "/v1/groups", body).body();
  }

  /** No ledger has the {@code maxNetCost}. */
  private static String formatGroup(String id) {
    return HttpEndToEndTest.formatGroup(id, "A0007")
        .replaceFirst("\\{", "{\"maxNetCost\": \"500\", ");
  }

  private Stream<String> listCommittedFeedLines() {
    return cluster.runCommand("feed").lines().filter(line -> line.contains("COMMITTED"));
  }

  private Stream<String> listReservations(String idPrefix) {
    return cluster
        .runCommand("ledger export")
        .lines()
        .filter(line -> line.contains("\"" + idPrefix + "-") && line.contains("RESERVED"));
  }

  private Path getData() {
    return cluster.directory.root().resolve("data");
  }

  private static void copyData(Path source, Path target, String names) throws IOException {
    RollbackEndToEndTest.replaceData(source, target, names.split(",", -1));
  }
}
