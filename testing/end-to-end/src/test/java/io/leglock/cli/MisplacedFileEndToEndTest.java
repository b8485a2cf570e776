package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A misplaced, deleted or damaged file costs a repair and raises an alert, and no outcome. */
class MisplacedFileEndToEndTest {
  private static final List<String> NODES = List.of("C0", "C1", "C2");
  private static final String QUARANTINE_ALERT = "is quarantined in a corrupt-N directory: ";

  @TempDir Path root;
  @TempDir Path scratch;
  private CliCluster cluster;
  private String feed;

  @BeforeEach
  void tradeOnTwoDates() throws IOException {
    cluster = new CliCluster(root);
    cluster.runCommand("cluster up --shards 1 --lanes 1 " + CliCluster.SIZE_OPTIONS);
    StringBuilder legs =
        new StringBuilder("tradeDate,id,account,venue,symbol,side,quantity,limitPrice\n");
    for (int index = 0; index < 18; index++) {
      String group = (index < 12 ? "2027-03-01" : "2027-03-02") + ",id-" + index + ",A0007,";
      legs.append(group).append("V00,S0001,BUY,1,100.25\n");
      legs.append(group).append("V01,S0002,SELL,1,99.75\n");
    }
    cluster.tryCommand("submit", Files.writeString(scratch.resolve("legs.csv"), legs).toString());
    feed = cluster.runCommand("feed");
    assertThat(feed).hasLineCount(18);
    cluster.runCommand("cluster down");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void repairsTheFilesOfAnotherDateOrNode() throws IOException {
    byte[] expected = readRecords("C0", "2027-03-02");
    copyFile(getGroupFile("C0", "2027-03-01"), getGroupFile("C0", "2027-03-02"));
    Files.createFile(root.resolve("data/C0/archive/shard-0.2027-03-01.dropped"));
    copyFile(getSegment("C2", "log-0"), getSegment("C1", "log-0"));
    copyFile(getSegment("V00", "ledger"), getSegment("V01", "ledger"));

    cluster.runCommand("cluster up");

    waitUntilStatusContains(QUARANTINE_ALERT + "C0, C1, V01");
    assertThat(cluster.runCommand("feed")).isEqualTo(feed);
    cluster.runCommand("cluster down");
    assertThat(readRecords("C0", "2027-03-02")).isEqualTo(expected);
    assertThat(readRecords("C0", "2027-03-01")).isEqualTo(readRecords("C2", "2027-03-01"));
    assertThat(root.resolve("data/V01/ledger/emptied")).exists();
  }

  @Test
  void restoresTheFilesThatAreDeletedOnAllRunningNodes() throws IOException {
    cluster.runCommand("cluster up");
    for (String node : NODES) {
      Files.delete(getGroupFile(node, "2027-03-01"));
      Files.delete(getSegment(node, "log-0"));
    }
    Files.delete(getSegment("V00", "ledger"));

    waitUntilStatusContains(QUARANTINE_ALERT + "C0, C1, C2");
    for (String node : NODES) {
      Path nextSegment = getSegment(node, "log-0").resolveSibling("000000000001.log");
      Polling.waitUntilClear(
          CliCluster.TIMEOUT, () -> Files.exists(nextSegment) ? null : nextSegment + " is missing");
    }
    waitUntilStatusContains("which the process's output names: V00");
    cluster.assertCommandError("ledger export", "000000000000.log is missing");
    cluster.runCommand("cluster down");
    cluster.runCommand("cluster up");
    assertThat(cluster.runCommand("feed")).isEqualTo(feed);
  }

  private void waitUntilStatusContains(String expected) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String status = cluster.tryCommand("cluster status").stdout();
          return status.contains(expected) ? null : status;
        });
  }

  private Path getGroupFile(String node, String tradeDate) {
    return root.resolve("data/" + node + "/archive/shard-0." + tradeDate + ".groups");
  }

  private Path getSegment(String process, String log) {
    return root.resolve("data/" + process + "/" + log + "/000000000000.log");
  }

  private byte[] readRecords(String node, String tradeDate) throws IOException {
    byte[] bytes = Files.readAllBytes(getGroupFile(node, tradeDate));
    return Arrays.copyOfRange(bytes, 512, bytes.length);
  }

  private static void copyFile(Path source, Path target) throws IOException {
    Files.write(target, Files.readAllBytes(source));
  }
}
