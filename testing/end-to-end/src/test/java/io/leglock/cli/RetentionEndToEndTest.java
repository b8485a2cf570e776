package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.client.LeglockClient;
import io.leglock.client.TradeDateList;
import io.leglock.harness.benchmark.FixInitiator;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ConfigError;
import quickfix.Message;
import quickfix.field.AvgPx;
import quickfix.field.ExecID;
import quickfix.field.ListID;
import quickfix.field.NoOrders;
import quickfix.field.PossResend;
import quickfix.field.TradeDate;
import quickfix.field.TransactTime;
import quickfix.fix44.ListStatusRequest;

/** Uses trade dates and provenance through every interface, and runs the runbook's end of day. */
class RetentionEndToEndTest extends TradingFixture {
  private static final String LEGS_JSON =
      """
      "legs":[{"venue":"V00","symbol":"S0001","side":"BUY","quantity":10,"limitPrice":"100.25"},\
      {"venue":"V01","symbol":"S0002","side":"SELL","quantity":10,"limitPrice":"99.75"}]""";

  @TempDir Path scratch;

  @Test
  void everyInterfaceNamesTheSameDatedGroupAndMarksAReplay() throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "hedge").withTradeDate(LocalDate.of(2027, 3, 1));
    Instant start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    FixTrader.Reply first = sendList("C0", "FIRST", "hedge", "20270301");
    FixTrader.Reply repeated = sendList("C1", "REPEATED", "hedge", "20270301");
    FixTrader.Reply nextDay = sendList("C1", "NEXT", "hedge", "20270302");
    JsonNode stored =
        cluster
            .sendUntilAnswered(
                "C2", ownToken, "/v1/groups/hedge?account=A0007&tradeDate=2027-03-01", null)
            .body();
    Instant decidedAt = Instant.parse(stored.get("decidedAt").asText());

    assertThat(decidedAt).isBetween(start, Instant.now());
    assertThat(stored.get("submittedBy").asText()).isEqualTo("own");
    assertThat(stored.findValuesAsText("filledQuantity")).containsExactly("10", "10");
    assertThat(first.listReportFields(AvgPx.FIELD))
        .containsAll(stored.findValuesAsText("averagePrice"));
    assertThat(first.reports().get(0).getUtcTimeStamp(TransactTime.FIELD).toInstant(ZoneOffset.UTC))
        .isEqualTo(decidedAt);
    assertThat(first.listReportFields(TradeDate.FIELD)).containsOnly("20270301");
    assertThat(first.listReportFields(ExecID.FIELD))
        .isEqualTo(repeated.listReportFields(ExecID.FIELD))
        .doesNotContainAnyElementsOf(nextDay.listReportFields(ExecID.FIELD));
    assertThat(List.of(first, repeated, nextDay))
        .extracting(reply -> FixTrader.getField(reply.last().getHeader(), PossResend.FIELD))
        .containsExactly("", "Y", "");
    CliCluster.Response replay = postGroup("hedge", "2027-03-01");
    assertThat(replay.body()).isEqualTo(stored);
    assertThat(replay.isReplayed()).isTrue();
    CliCluster.Response fresh = postGroup("hedge", "2027-03-03");
    assertThat(fresh.isReplayed()).isFalse();
    assertThat(fresh.body().get("submittedBy").asText()).isEqualTo("own");

    Path file =
        Files.writeString(
            scratch.resolve("legs.csv"),
            """
        Trade Date,id,account,venue,symbol,side,quantity,limitPrice
        2027-03-01,hedge,A0007,V00,S0001,BUY,10,100.25
        20270301,hedge,A0007,V01,S0002,SELL,10,99.75
        """);
    CliProcess.Result submitted = cluster.tryCommand("submit", file.toString());
    assertThat(submitted.stdout())
        .startsWith("{\"replayed\":true,")
        .contains(stored.get("decidedAt").toString());
    assertThat(submitted.stderr()).contains("1 of 1 groups were submitted before");
    assertThat(
            CliCluster.JSON.readTree(
                cluster.runCommand("feed --trade-date 2027-03-01 --since " + decidedAt)))
        .isEqualTo(stored);
    assertThat(cluster.runCommand("feed --since " + decidedAt.plusMillis(1)))
        .hasLineCount(2)
        .doesNotContain("\"2027-03-01\"");
    assertThat(cluster.tryCommand("status hedge --account A0007").stdout())
        .contains("NOT_FOUND", "and no tradeDate");
    assertThat(cluster.tryCommand("status hedge --account A0007 --trade-date 2027-03-09").stdout())
        .contains("NOT_FOUND", "and tradeDate 2027-03-09");
    try (FixTrader trader = connectTrader("C2", "STATUS")) {
      Message request = new ListStatusRequest();
      request.setString(ListID.FIELD, "hedge");
      assertThat(trader.sendRequest(request).getText()).contains("and no tradeDate");
      request.setString(20_075, "20270301");
      var reply = trader.sendRequest(request);
      assertThat(reply.getText()).isEqualTo("COMMITTED");
      assertThat(reply.last().toString()).contains("58=TradeDate 20270301");
    }
    assertExecutedOnce(group);
  }

  @Test
  void retiresADateUnderLoadAndNeverTradesItAgain() throws Exception {
    LocalDate date = LocalDate.of(2027, 1, 4);
    Group kept = createGroup(OWN_ACCOUNT, "id-0").withTradeDate(date.plusDays(1));
    String drop = "trade-date drop 2027-01-04 --export " + scratch;
    try (BackgroundLoad load = new BackgroundLoad(cluster.directory)) {
      for (int index = 0; index < 20; index++) {
        assertThat(postGroup("id-" + index, "2027-01-04").statusCode()).isEqualTo(200);
      }
      JsonNode keptOutcome = postGroup("id-0", "2027-01-05").body();
      cluster.assertCommandError(
          "trade-date export 2027-01-04 --output " + scratch, "close it first");

      assertThat(cluster.runCommand("trade-date close 2027-01-04"))
          .contains("\"CLOSED\",\"outcomeCount\":20");
      assertThat(postGroup("late", "2027-01-04").statusCode()).isEqualTo(409);
      cluster.runCommand("trade-date export 2027-01-04 --output " + scratch);
      Path export = scratch.resolve("2027-01-04.outcomes.jsonl");
      String content = Files.readString(export);
      assertThat(content)
          .hasLineCount(20)
          .contains(postGroup("id-3", "2027-01-04").body().toString());
      Files.writeString(export, content.replace("id-3", "id-x"));
      cluster.assertCommandError(drop, "does not match the checksum");
      cluster.assertCommandError("ledger drop 2027-01-04 --output " + scratch, "is CLOSED");
      Files.writeString(export, content);
      cluster.runCommand(drop);
      cluster.runCommand("ledger drop 2027-01-04 --output " + scratch);

      load.awaitCommits();
      load.stopLoad();
      assertThat(Files.readAllLines(scratch.resolve("2027-01-04.V01.jsonl")))
          .allMatch(line -> line.contains("\"tradeDate\":\"2027-01-04\""))
          .filteredOn(line -> line.contains("EXECUTED"))
          .hasSize(20);
      Path history = writeHistory(content + keptOutcome);
      Path current =
          Files.writeString(
              scratch.resolve("current.jsonl"),
              cluster.runCommand("ledger export --trade-date 2027-01-05"));
      // Only the background load, which has no history, breaks a rule.
      assertThat(cluster.tryCommand("check --history " + history).stderr())
          .containsPattern("by rule +UNSENT_GROUP \\d+\n");
      cluster.runCommand(
          "check --history %s --ledger %s %s %s"
              .formatted(
                  history,
                  current,
                  scratch.resolve("2027-01-04.V00.jsonl"),
                  scratch.resolve("2027-01-04.V01.jsonl")));
      restartWithEmptyDisks("C1", "V01");
      load.assertOutcomesUnchanged(1);
      assertThat(postGroup("id-0", "2027-01-05").body()).isEqualTo(keptOutcome);
    }

    assertThat(postGroup("id-3", "2027-01-04").statusCode()).isEqualTo(410);
    FixTrader.Reply reply = sendList("C1", "DROPPED", "id-3", "20270104");
    assertThat(reply.reports()).isEmpty();
    assertThat(reply.getText()).startsWith("TRADE_DATE_DROPPED");
    assertExecutedOnce(kept);
    assertThat(cluster.runCommand("ledger export --trade-date 2027-01-04")).isEmpty();
    Polling.waitUntilClear(CliCluster.TIMEOUT, () -> findFile(date + ".groups"));
  }

  @Test
  void retiresADateThatOnlySomeShardsHaveDropped() throws Exception {
    LocalDate date = LocalDate.of(2027, 2, 1);
    for (int index = 0; index < 20; index++) {
      assertThat(postGroup("id-" + index, "2027-02-01").statusCode()).isEqualTo(200);
    }
    try (LeglockClient admin =
        ClusterClients.connectClient(
            cluster.directory,
            cluster.directory.readConfig(),
            cluster.directory.readCallerToken())) {
      TradeDateList outdated = admin.listTradeDates().join();
      assertThat(postGroup("late", "2027-02-01").statusCode()).isEqualTo(200);
      cluster.runCommand("trade-date close 2027-02-01");
      admin.dropTradeDate(date, outdated).join();
    }

    cluster.runCommand("trade-date export 2027-02-01 --output " + scratch);

    assertThat(Files.readAllLines(scratch.resolve("2027-02-01.remaining.jsonl")))
        .hasSizeLessThan(21)
        .anyMatch(line -> line.contains("\"late\""));
    assertThat(cluster.runCommand("trade-date drop 2027-02-01 --export " + scratch))
        .contains("DROPPED");
  }

  private void restartWithEmptyDisks(String... names) throws IOException {
    cluster.killProcesses("C0", "C1", "C2", "V00", "V01");
    for (String name : names) {
      Files.move(cluster.directory.getDataDirectory(getNode(name)), scratch.resolve(name));
    }
    cluster.runCommand("cluster up");
  }

  private Path writeHistory(String outcomeLines) throws IOException {
    String prefix =
        "{\"kind\":\"SUBMIT\",\"sentMicros\":1,\"answeredMicros\":%d,"
            .formatted(System.currentTimeMillis() * 1_000);
    return Files.write(
        scratch.resolve("history.jsonl"),
        outcomeLines.lines().map(line -> prefix + line.substring(1)).toList());
  }

  private String findFile(String suffix) {
    try (Stream<Path> files = Files.walk(cluster.directory.root())) {
      return files
          .map(Path::toString)
          .filter(name -> name.endsWith(suffix))
          .findFirst()
          .orElse(null);
    } catch (IOException | UncheckedIOException e) {
      return e.toString();
    }
  }

  private CliCluster.Response postGroup(String id, String tradeDate) {
    String body =
        "{\"id\":\"%s\",\"account\":\"A0007\",\"tradeDate\":\"%s\",%s}"
            .formatted(id, tradeDate, LEGS_JSON);
    return cluster.sendUntilAnswered("C0", ownToken, "/v1/groups", body);
  }

  private FixTrader.Reply sendList(String node, String senderCompId, String id, String tradeDate)
      throws Exception {
    Message list = FixInitiator.createOrderList(createGroup(OWN_ACCOUNT, id));
    list.getGroups(NoOrders.FIELD).forEach(order -> order.setString(TradeDate.FIELD, tradeDate));
    try (FixTrader trader = connectTrader(node, senderCompId)) {
      return trader.sendUntilAdmitted(list);
    }
  }

  private FixTrader connectTrader(String node, String senderCompId) throws ConfigError {
    return new FixTrader(getNode(node).fixPort(), senderCompId, ownToken, Map.of());
  }
}
