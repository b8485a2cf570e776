package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.cli.CliCluster.Response;
import io.leglock.cli.OperatorModel.Control;
import io.leglock.cli.OperatorModel.Fidelity;
import io.leglock.cli.OperatorModel.ReportedGroup;
import io.leglock.operations.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Compares a cluster's answers, feed and ledgers with an {@link OperatorModel}. */
final class OperatorChecks {
  private static final Set<Integer> UNAVAILABLE_STATUS_CODES = Set.of(429, 503, 504);

  /** A request, which is a GET if {@code body} is null, and the check of a definite answer. */
  private record Probe(String token, String path, String body, Consumer<Response> check) {}

  private final OperatorCluster cluster;
  private final OperatorModel model;
  private final Set<String> keysBeforeCursor = new HashSet<>();
  private String cursor = "";
  private boolean mayRejectCursor;
  private int probeCount;

  OperatorChecks(OperatorCluster cluster, OperatorModel model) {
    this.cluster = cluster;
    this.model = model;
  }

  static List<JsonNode> parseLines(String text) {
    try (MappingIterator<JsonNode> lines =
        CliCluster.JSON.readerFor(JsonNode.class).readValues(text)) {
      return lines.readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A recovery moves the feed's positions, so it may reject the saved cursor. */
  void allowCursorRejection() {
    mayRejectCursor = true;
  }

  /** Asserts that each answer is right or says that the service is unavailable. */
  void assertNoWrongAnswer() {
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (String node : cluster.listNodes()) {
      for (Probe probe : listProbes()) {
        results.add(
            CompletableFuture.supplyAsync(
                    () -> sendProbe(node, probe), task -> new Thread(task).start())
                .handle(
                    (response, error) -> {
                      if (error == null) {
                        checkResponse(probe, response);
                      } else if (!(error.getCause() instanceof IOException)) {
                        throw new CompletionException(error);
                      }
                      return null;
                    }));
      }
    }
    CompletableFuture.allOf(results.toArray(CompletableFuture[]::new)).join();
  }

  /** Asserts that every node gives every right answer, and that the feed and the ledgers agree. */
  void assertEverythingServed() {
    for (String node : cluster.listNodes()) {
      for (Probe probe : listProbes()) {
        Polling.waitUntilClear(
            CliCluster.TIMEOUT,
            () -> {
              Response response = sendProbe(node, probe);
              return checkResponse(probe, response) ? null : node + " " + probe + " " + response;
            });
      }
    }
    Set<String> keys = new HashSet<>();
    readFeed("", keys);
    assertThat(keys).as("feed").containsAll(listRequiredKeys());
    cursor = readFeed(cursor, keysBeforeCursor);
    mayRejectCursor = false;
    assertThat(keysBeforeCursor).as("feed after the saved cursor").containsAll(listRequiredKeys());
    Polling.waitUntilClear(CliCluster.TIMEOUT, this::findMissingExecution);
  }

  private List<String> listRequiredKeys() {
    return model.listRequiredGroups().stream()
        .map(group -> OperatorModel.formatKey(group.request))
        .toList();
  }

  private Response sendProbe(String node, Probe probe) {
    return cluster.cli.sendRequest(node, probe.token(), probe.path(), probe.body());
  }

  /** Returns false if the response is no definite answer. */
  private static boolean checkResponse(Probe probe, Response response) {
    boolean isHalted = response.body().path("code").asText().equals("HALTED");
    if (UNAVAILABLE_STATUS_CODES.contains(response.statusCode()) && !isHalted) {
      return false;
    }
    probe.check().accept(response);
    return true;
  }

  private List<Probe> listProbes() {
    String adminToken = cluster.cli.directory.readAdminToken();
    List<Probe> probes = new ArrayList<>();
    for (ReportedGroup group : model.listRequiredGroups()) {
      if (model.hasEvidence(group)) {
        JsonNode request = group.request;
        String path =
            "/v1/groups/%s?account=%s%s"
                .formatted(
                    request.get("id").asText(),
                    request.get("account").asText(),
                    request.has("tradeDate")
                        ? "&tradeDate=" + request.get("tradeDate").asText()
                        : "");
        probes.add(new Probe(adminToken, path, null, read -> assertOutcome(group, read.body())));
        probes.add(
            new Probe(
                adminToken,
                "/v1/groups",
                request.toString(),
                response -> assertReplayed(group, response)));
      }
    }
    for (Control control : model.controls) {
      if (model.hasEvidence(control)) {
        ObjectNode request = control.probe().deepCopy().put("id", "probe-" + probeCount++);
        probes.add(
            new Probe(
                control.token(),
                "/v1/groups",
                request.toString(),
                response ->
                    assertThat(response.toString())
                        .as("effect of `%s`", control.command())
                        .contains(control.expectedError())));
      }
    }
    return probes;
  }

  private static void assertReplayed(ReportedGroup group, Response response) {
    if (group.fidelity != Fidelity.SOME_LEGS || response.statusCode() != 422) {
      assertThat(response.isReplayed())
          .as("resubmission of %s: %s", group.request, response)
          .isTrue();
      assertOutcome(group, response.body());
    }
  }

  private static void assertOutcome(ReportedGroup group, JsonNode actual) {
    String description = "%s outcome %s, now %s".formatted(group.fidelity, group.outcome, actual);
    if (group.fidelity == Fidelity.EXACT) {
      assertThat(actual).as("%s", description).isEqualTo(group.outcome);
      return;
    }
    assertThat(actual.get("status")).as("%s", description).isEqualTo(group.outcome.get("status"));
    assertThat(OperatorModel.formatKey(actual)).isEqualTo(OperatorModel.formatKey(group.request));
    if (group.isCommitted()) {
      assertThat(actual.get("legs")).as("%s", description).isSubsetOf(group.outcome.get("legs"));
      assertThat(group.requiredLegs).as("%s", description).isSubsetOf(actual.get("legs"));
    }
  }

  /** Adds the key of each outcome after {@code startCursor} to {@code keys}; returns the cursor. */
  private String readFeed(String startCursor, Set<String> keys) {
    Response page =
        cluster.cli.sendUntilAnswered(
            cluster.listNodes().get(0),
            cluster.cli.directory.readAdminToken(),
            "/v1/outcomes" + (startCursor.isEmpty() ? "" : "?cursor=" + startCursor),
            null);
    if (page.statusCode() == 400 && mayRejectCursor && !startCursor.isEmpty()) {
      mayRejectCursor = false;
      keys.clear();
      return readFeed("", keys);
    }
    assertThat(page.statusCode()).as("%s", page).isEqualTo(200);
    for (JsonNode outcome : page.body().get("groups")) {
      assertOutcome(getGroup(outcome), outcome);
      assertThat(keys.add(OperatorModel.formatKey(outcome))).as("first of %s", outcome).isTrue();
    }
    String nextCursor = page.body().get("cursor").asText();
    return page.body().get("atEnd").asBoolean() ? nextCursor : readFeed(nextCursor, keys);
  }

  private ReportedGroup getGroup(JsonNode line) {
    ReportedGroup group = model.groupsByKey.get(OperatorModel.formatKey(line));
    assertThat(group).as("reported outcome for %s", line).isNotNull();
    return group;
  }

  /** Asserts that each execution is a reported leg, once. Describes a leg that has none yet. */
  private String findMissingExecution() {
    Map<ReportedGroup, List<JsonNode>> executedLegs = new HashMap<>();
    for (JsonNode line : parseLines(cluster.cli.runCommand("ledger export"))) {
      if (line.path("event").asText().equals("EXECUTED")) {
        ReportedGroup group = getGroup(line);
        assertThat(group.isCommitted()).as("%s is committed", line).isTrue();
        JsonNode leg = group.outcome.get("legs").get(line.get("legIndex").asInt());
        for (String field : List.of("venue", "symbol", "side", "quantity", "fills")) {
          assertThat(line.get(field)).as("%s of %s", field, line).isEqualTo(leg.get(field));
        }
        List<JsonNode> legs = executedLegs.computeIfAbsent(group, key -> new ArrayList<>());
        assertThat(legs).as("executions before %s", line).doesNotContain(leg);
        legs.add(leg);
      }
    }
    return model.listRequiredGroups().stream()
        .filter(ReportedGroup::isCommitted)
        .filter(
            group -> !executedLegs.getOrDefault(group, List.of()).containsAll(group.requiredLegs))
        .map(group -> "the ledgers lack a leg of " + group.outcome)
        .findFirst()
        .orElse(null);
  }
}
