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
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster directory that release 0.1.0 wrote opens whole. The script {@code create-fixture},
 * beside the fixture, shows what it contains.
 */
class UpgradeEndToEndTest {
  private static final int PORT_COUNT = 13;
  private static final int OPEN_LEG_COUNT = 2;

  @TempDir private Path root;

  @Test
  void opensDirectoryOfFirstRelease() throws IOException {
    extractFixture("/upgrade/a92b405.zip");
    try (CliCluster cluster = new CliCluster(root)) {
      assignFreePorts(cluster);
      String oldLedger = cluster.runCommand("ledger export");
      assertThat(countOpenLegs(oldLedger)).isGreaterThanOrEqualTo(OPEN_LEG_COUNT);

      cluster.runCommand("cluster up");
      cluster.runCommand("cluster status --wait");

      List<JsonNode> outcomes = parseLines(readExpected("outcomes.jsonl"));
      for (JsonNode outcome : outcomes) {
        assertThat(readGroup(cluster, outcome.get("id").asText())).isEqualTo(outcome);
      }
      for (String id : List.of("undecided", "undecided-on-one-venue")) {
        JsonNode outcome = readGroup(cluster, id);
        assertThat(outcome.get("status").asText()).isEqualTo("ABORTED");
        outcomes.add(outcome);
      }
      String groupFile = root.resolve("expected/groups.jsonl").toString();
      assertThat(parseLines(cluster.tryCommand("submit", groupFile).stdout()))
          .containsExactlyInAnyOrderElementsOf(parseLines(cluster.runCommand("feed")))
          .containsExactlyInAnyOrderElementsOf(outcomes);
      String afterCursor =
          cluster.runCommand("feed --cursor-file", root.resolve("expected/cursor").toString());
      assertThat(parseLines(readExpected("before-cursor.jsonl") + afterCursor))
          .containsExactlyInAnyOrderElementsOf(outcomes);
      assertRefused(cluster, "A0008", "LIMIT_EXCEEDED");
      assertRefused(cluster, "A0009", "HALTED");
      assertRefused(cluster, "A0010", "FORBIDDEN");

      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> countOpenLegs(cluster.runCommand("ledger export")) == 0 ? null : "a lock is open");
      String newLedger = cluster.runCommand("ledger export");
      assertThat(countEvents(newLedger, "RESERVED")).isEqualTo(countEvents(oldLedger, "RESERVED"));
      assertExecutionsMatch(parseLines(newLedger), outcomes);
      JsonNode newOutcome =
          cluster.sendUntilAnswered("C2", readToken(), "/v1/groups", formatGroup("A0007")).body();
      assertThat(newOutcome.get("status").asText()).isEqualTo("COMMITTED");
    }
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

  private void assertRefused(CliCluster cluster, String account, String expectedCode)
      throws IOException {
    String token = readToken();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          CliCluster.Response response =
              cluster.sendRequest("C1", token, "/v1/groups", formatGroup(account));
          assertThat(response.statusCode()).as("%s", response).isNotEqualTo(200);
          return response.body().get("code").asText().equals(expectedCode)
              ? null
              : response.toString();
        });
  }

  private JsonNode readGroup(CliCluster cluster, String id) throws IOException {
    JsonNode outcome =
        cluster
            .sendUntilAnswered("C0", readToken(), "/v1/groups/" + id + "?account=A0007", null)
            .body();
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
  private static void assignFreePorts(CliCluster cluster) throws IOException {
    int offset =
        PortAllocator.findFreePorts(PORT_COUNT, Set.of())
            - cluster.directory.readConfig().getProcess("C0").port();
    Path file = cluster.directory.configFile();
    Files.writeString(
        file,
        Pattern.compile("(?<=[pP]ort: )\\d+")
            .matcher(Files.readString(file))
            .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + offset)));
  }

  private void extractFixture(String resource) throws IOException {
    try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream(resource))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (entry.isDirectory()) {
          Files.createDirectories(root.resolve(entry.getName()));
        } else {
          Files.copy(zip, root.resolve(entry.getName()));
        }
      }
    }
  }
}
