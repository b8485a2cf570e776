package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.AdminClient;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The steps and checks that the tests of a cluster under load share. */
final class LoadedCluster {
  private static final Pattern ACCEPT_OPTION = Pattern.compile("--accept-incomplete [\\w,]+");

  private LoadedCluster() {}

  /** After a power loss even a whole ledger can end before a sequence number that no input has. */
  static void recoverCluster(OperatorCluster cluster, String command) {
    CliProcess.Result result = cluster.tryCommand(command);
    if (result.exitCode() != 0) {
      Matcher option = ACCEPT_OPTION.matcher(result.stderr());
      assertThat(option.find()).as(result.stderr()).isTrue();
      cluster.runCommand(command + " " + option.group());
    }
  }

  static void resumeTrading(OperatorCluster cluster) {
    cluster.startProcesses(listVenues(cluster));
    cluster.awaitService();
    cluster.runCommand("kill-switch off");
  }

  static List<String> listVenues(OperatorCluster cluster) {
    return cluster.listProcesses().stream().filter(OperatorModel::isVenue).toList();
  }

  static void awaitNoOpenGroups(OperatorCluster cluster, List<String> nodes) {
    AdminClient admin = new AdminClient(cluster.cli.directory);
    Polling.waitUntilClear(CliCluster.TIMEOUT, () -> findOpenGroups(admin, nodes));
  }

  /** Asserts that the export has both legs of each commit once, and no leg of an abort. */
  static void assertExecutions(String ledgerExport, Map<Group, Outcome> outcomes) {
    Map<String, List<Integer>> executedLegsById = new HashMap<>();
    for (JsonNode event : OperatorChecks.parseLines(ledgerExport)) {
      if (event.get("event").asText().equals("EXECUTED")) {
        executedLegsById
            .computeIfAbsent(event.get("groupId").asText(), id -> new ArrayList<>())
            .add(event.get("legIndex").asInt());
      }
    }
    outcomes.forEach(
        (group, expected) ->
            assertThat(executedLegsById.getOrDefault(group.id().text(), List.of()))
                .as("%s", group)
                .containsExactlyInAnyOrderElementsOf(
                    expected.isCommitted() ? List.of(0, 1) : List.of()));
  }

  private static String findOpenGroups(AdminClient admin, List<String> nodes) {
    try {
      for (String node : nodes) {
        for (Map.Entry<String, Double> series : admin.fetchMetrics(node).entrySet()) {
          if (series.getKey().startsWith("leglock_open_groups") && series.getValue() > 0) {
            return node + " has " + series;
          }
        }
      }
      return null;
    } catch (IOException e) {
      return e.toString();
    }
  }
}
