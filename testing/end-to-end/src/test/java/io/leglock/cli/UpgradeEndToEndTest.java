package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.operations.Polling;
import io.leglock.operations.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster directory that an earlier build wrote opens whole, and its backup loads. The script
 * {@code create-fixture}, beside the fixtures, shows what they contain.
 */
class UpgradeEndToEndTest {
  /** Each port field of a fixture gets this many ports, since a node has two lanes. */
  private static final int PORT_STRIDE = 2;

  private static final int PORT_COUNT = 12 * PORT_STRIDE;
  private static final int OPEN_LEG_COUNT = 2;

  @TempDir private Path root;
  private CliCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void opensDirectoryOfFirstRelease() throws IOException {
    extractFixture("a92b405");

    assertOpensWhole();
    assertControlsHold();
    assertDatedCsvDoesNotTradeAgain();
    assertThat(cluster.runStatus()).contains("Cluster version not set. Supported: 7 at C0 C1 C2.");
    cluster.runCommand("cluster finalize-upgrade");
    assertThat(cluster.runCommand("cluster history")).contains("clusterVersion: none -> 7");

    String backup = root.resolve("backup").toString();
    cluster.runCommand("backup", backup);
    cluster.runCommand("cluster down");
    for (String node : List.of("C0", "C1", "C2")) {
      IoUtil.delete(root.resolve("data").resolve(node).toFile(), false);
    }
    cluster.runCommand("cluster up --only C0,C1,C2");
    cluster.runCommand("recover --backup", backup);
    cluster.runCommand("cluster up");
    cluster.runCommand("kill-switch off");
    assertDatedCsvDoesNotTradeAgain();
    assertThat(cluster.directory.readConfig().clusterVersion()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"8d38d42", "784e637b", "635c7052"})
  void opensDirectoryWithNamedMarketsAndTradeDates(String commit) throws IOException {
    extractFixture(commit);
    assertOpensWhole();
    assertThat(cluster.runCommand("trade-date list"))
        .isEqualTo(readExpected("trade-dates.txt").strip());
    assertNamedMarketsAndDatesIntact();
    assertThat(cluster.runCommand("cluster history").lines())
        .containsAll(readExpected("history.txt").lines().toList());
    assertThat(cluster.runCommand("reconcile")).isEmpty();
    assertControlsHold();
  }

  @Test
  void verifiesTheConfigAndMarketsOfAnEarlierBackup() throws IOException {
    extractFixture("635c7052");
    Path backup = root.resolve("expected/backup");
    cluster.runCommand("backup --verify", backup.toString());

    IoUtil.delete(backup.resolve("markets").toFile(), false);
    cluster.assertCommandError("backup --verify " + backup, backup.resolve("markets").toString());
    Files.writeString(backup.resolve("config"), "truncated");
    cluster.assertCommandError("backup --verify " + backup, backup.resolve("config").toString());
  }

  /**
   * In the fixture of 635c7052, an idle venue has a later watermark than the two that were paused.
   * That release also calls their ledgers incomplete, which is a known issue.
   */
  @ParameterizedTest
  @CsvSource({
    "8d38d42, recover",
    "784e637b, recover",
    "635c7052, 'recover --accept-incomplete V00,V01'"
  })
  void recoversFromBackupAndLedgersOfEarlierBuild(String commit, String recoverCommand)
      throws IOException {
    extractFixture(commit);
    String oldLedger = cluster.runCommand("ledger export");
    for (String node : List.of("C0", "C1", "C2")) {
      IoUtil.delete(root.resolve("data").resolve(node).toFile(), false);
    }

    cluster.tryCommand("cluster up");
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String status = cluster.runStatus("--json");
          return countEvents(status, "\"STOPPED\"") == 2 ? null : status;
        });
    cluster.runCommand("cluster down --only V00,V01,V02");
    cluster.runCommand(recoverCommand + " --backup", root.resolve("expected/backup").toString());
    cluster.runCommand("cluster up");
    cluster.runCommand("kill-switch off");

    for (JsonNode outcome : parseLines(readExpected("before-cursor.jsonl"))) {
      assertThat(readGroup(outcome)).isEqualTo(outcome);
    }
    for (JsonNode outcome : parseLines(readExpected("outcomes.jsonl"))) {
      if (outcome.get("status").asText().equals("COMMITTED")) {
        assertThat(readGroup(outcome).get("legs")).isEqualTo(outcome.get("legs"));
      }
    }
    assertExecutionsMatch(readFinalLedger(oldLedger), parseLines(cluster.runCommand("feed")));
    assertNamedMarketsAndDatesIntact();
    assertControlsHold();
  }

  private void assertOpensWhole() throws IOException {
    String oldLedger = cluster.runCommand("ledger export");
    assertThat(countOpenLegs(oldLedger)).isGreaterThanOrEqualTo(OPEN_LEG_COUNT);

    cluster.runCommand("cluster up");
    cluster.runStatus("--wait");

    List<JsonNode> outcomes = parseLines(readExpected("outcomes.jsonl"));
    for (JsonNode outcome : outcomes) {
      assertThat(readGroup(outcome)).isEqualTo(outcome);
    }
    for (String id : List.of("undecided", "undecided-on-one-venue")) {
      JsonNode outcome =
          readGroup(CliCluster.JSON.createObjectNode().put("id", id).put("account", "A0007"));
      assertThat(outcome.get("status").asText()).isEqualTo("ABORTED");
      outcomes.add(outcome);
    }
    String groupFile = root.resolve("expected/groups.jsonl").toString();
    // desk/zoe traded at a tick size of 0.25, and submit prints the scale of the current one, 0.5.
    String resubmitted =
        cluster
            .tryCommand("submit", groupFile)
            .stdout()
            .replaceAll("(desk/zoe.*\"limitPrice\":)\"6050\\.0\"", "$1\"6050.00\"");
    assertThat(parseLines(resubmitted))
        .containsExactlyInAnyOrderElementsOf(parseLines(cluster.runCommand("feed")))
        .containsExactlyInAnyOrderElementsOf(outcomes);
    String afterCursor =
        cluster.runCommand("feed --cursor-file", root.resolve("expected/cursor").toString());
    assertThat(parseLines(readExpected("before-cursor.jsonl") + "\n" + afterCursor))
        .containsExactlyInAnyOrderElementsOf(outcomes);
    assertExecutionsMatch(readFinalLedger(oldLedger), outcomes);
  }

  /** Waits until no lock is open, and asserts that none was taken since {@code oldLedger}. */
  private List<JsonNode> readFinalLedger(String oldLedger) throws IOException {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> countOpenLegs(cluster.runCommand("ledger export")) == 0 ? null : "a lock is open");
    String newLedger = cluster.runCommand("ledger export");
    assertThat(countEvents(newLedger, "RESERVED")).isEqualTo(countEvents(oldLedger, "RESERVED"));
    return parseLines(newLedger);
  }

  /** Release 0.1.0 ignored a tradeDate column. */
  private void assertDatedCsvDoesNotTradeAgain() throws IOException {
    JsonNode outcome =
        parseLines(readExpected("before-cursor.jsonl")).stream()
            .filter(group -> group.get("id").asText().matches("[\\w-]+"))
            .findFirst()
            .orElseThrow();
    StringBuilder csv =
        new StringBuilder("tradeDate,id,account,venue,symbol,side,quantity,limitPrice");
    for (JsonNode leg : outcome.get("legs")) {
      csv.append(
          "\n2027-01-08,%s,%s"
              .formatted(outcome.get("id").asText(), outcome.get("account").asText()));
      List.of("venue", "symbol", "side", "quantity", "limitPrice")
          .forEach(field -> csv.append(',').append(leg.get(field).asText()));
    }
    cluster.assertCommandError(
        "submit " + Files.writeString(root.resolve("dated.csv"), csv),
        "release 0.1.0 has an outcome");
  }

  private void assertControlsHold() throws IOException {
    String token = readToken();
    assertRefused(token, formatGroup("A0008"), "LIMIT_EXCEEDED");
    assertRefused(token, formatGroup("A0009"), "HALTED");
    assertRefused(token, formatGroup("A0010"), "FORBIDDEN");
    JsonNode newOutcome =
        cluster.sendUntilAnswered("C2", token, "/v1/groups", formatGroup("A0007")).body();
    assertThat(newOutcome.get("status").asText()).isEqualTo("COMMITTED");
  }

  private void assertNamedMarketsAndDatesIntact() throws IOException {
    assertThat(cluster.runCommand("markets list")).isEqualTo(readExpected("markets.yaml").strip());
    String adminToken = cluster.directory.readAdminToken();
    for (String group : readExpected("dropped-groups.jsonl").lines().toList()) {
      assertRefused(adminToken, group, "TRADE_DATE_DROPPED");
    }
    String namedGroup =
        """
        {"id": "new", "account": "desk/amy", "tradeDate": "%s", "timeoutMs": 10000, "legs": [
          {"venue": "CME", "symbol": "ESH7", "side": "BUY", "quantity": 1, "limitPrice": "%s"},
          {"venue": "V01", "symbol": "S0004", "side": "SELL", "quantity": 6, "limitPrice": "99"}]}
        """;
    assertRefused(adminToken, namedGroup.formatted("2027-01-05", "6050"), "TRADE_DATE_CLOSED");
    // The tick size was 0.25 before the last change of the markets.
    assertRefused(adminToken, namedGroup.formatted("2027-01-06", "6050.25"), "INVALID");
    String validGroup = namedGroup.formatted("2027-01-06", "6050.5");
    assertRefused(readExpected("revoked.token").strip(), validGroup, "UNAUTHENTICATED");
    assertThat(cluster.sendUntilAnswered("C2", adminToken, "/v1/groups", validGroup).toString())
        .contains("COMMITTED");
  }

  private static void assertExecutionsMatch(List<JsonNode> ledger, List<JsonNode> outcomes) {
    List<String> expectedFills = new ArrayList<>();
    for (JsonNode outcome : outcomes) {
      if (outcome.get("status").asText().equals("COMMITTED")) {
        outcome.get("legs").forEach(leg -> expectedFills.add(formatFills(outcome.get("id"), leg)));
      }
    }
    assertThat(ledger)
        .filteredOn(line -> line.get("event").asText().equals("EXECUTED"))
        .map(line -> formatFills(line.get("groupId"), line))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(expectedFills);
  }

  private static String formatFills(JsonNode id, JsonNode leg) {
    return id + " " + leg.get("venue") + " " + leg.get("fills");
  }

  private void assertRefused(String token, String group, String expectedCode) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          CliCluster.Response response = cluster.sendRequest("C1", token, "/v1/groups", group);
          assertThat(response.statusCode()).as("%s", response).isNotEqualTo(200);
          return response.body().get("code").asText().equals(expectedCode)
              ? null
              : response.toString();
        });
  }

  /** Reads the group with the {@code id}, {@code account} and {@code tradeDate} of {@code key}. */
  private JsonNode readGroup(JsonNode key) {
    String path =
        "/v1/groups/" + key.get("id").asText() + "?account=" + key.get("account").asText();
    if (key.has("tradeDate")) {
      path += "&tradeDate=" + key.get("tradeDate").asText();
    }
    JsonNode outcome =
        cluster.sendUntilAnswered("C0", cluster.directory.readAdminToken(), path, null).body();
    removeDerivedFields(outcome);
    return outcome;
  }

  private static String formatGroup(String account) {
    return """
        {"id": "new", "account": "%s", "timeoutMs": 10000, "legs": [
          {"venue": "V00", "symbol": "S0003", "side": "BUY", "quantity": 6, "limitPrice": "101"},
          {"venue": "V01", "symbol": "S0004", "side": "SELL", "quantity": 6, "limitPrice": "99"}]}
        """
        .formatted(account);
  }

  private static long countOpenLegs(String ledger) {
    return countEvents(ledger, "RESERVED") - countEvents(ledger, "EXECUTED|RELEASED|EXPIRED");
  }

  private static long countEvents(String ledger, String eventPattern) {
    return Pattern.compile(eventPattern).matcher(ledger).results().count();
  }

  private static List<JsonNode> parseLines(String text) throws IOException {
    try (MappingIterator<JsonNode> lines =
        CliCluster.JSON.readerFor(JsonNode.class).readValues(text)) {
      List<JsonNode> nodes = lines.readAll();
      nodes.forEach(UpgradeEndToEndTest::removeDerivedFields);
      return nodes;
    }
  }

  /** Removes the fields that are not stored, which release 0.1.0 did not print. */
  private static void removeDerivedFields(JsonNode outcome) {
    ((ObjectNode) outcome).remove("replayed");
    for (JsonNode leg : outcome.path("legs")) {
      ((ObjectNode) leg).remove(List.of("filledQuantity", "averagePrice"));
    }
  }

  private String readToken() throws IOException {
    return readExpected("trader.token").strip();
  }

  private String readExpected(String fileName) throws IOException {
    return Files.readString(root.resolve("expected").resolve(fileName));
  }

  /** Edits the text, so that the file keeps its old format. */
  private void assignFreePorts() throws IOException {
    AtomicInteger nextPort = new AtomicInteger(PortAllocator.findFreePorts(PORT_COUNT, Set.of()));
    Path file = cluster.directory.configFile();
    Files.writeString(
        file,
        Pattern.compile("(?<=[pP]ort: )\\d+")
            .matcher(Files.readString(file))
            .replaceAll(port -> Integer.toString(nextPort.getAndAdd(PORT_STRIDE))));
  }

  private void extractFixture(String commit) throws IOException {
    cluster = new CliCluster(root);
    try (ZipInputStream zip =
        new ZipInputStream(getClass().getResourceAsStream("/upgrade/" + commit + ".zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (entry.isDirectory()) {
          Files.createDirectories(root.resolve(entry.getName()));
        } else {
          Files.copy(zip, root.resolve(entry.getName()));
        }
      }
    }
    assignFreePorts();
  }
}
