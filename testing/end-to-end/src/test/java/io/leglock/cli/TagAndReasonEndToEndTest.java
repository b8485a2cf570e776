package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.cli.FixTrader.Reply;
import io.leglock.client.GroupResult;
import io.leglock.client.LeglockClient;
import io.leglock.harness.benchmark.FixInitiator;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;
import quickfix.field.ClOrdLinkID;
import quickfix.field.Text;

/** A group's tag and the amounts of its abort, through every interface of a real cluster. */
class TagAndReasonEndToEndTest extends TradingFixture {
  private static final String TAG = "=1+1,\"<b>\\|58=x %s";
  private static final int GROUP_TAG_FIELD = 20_011;

  @Test
  void everyInterfaceReturnsTheFirstTagAndTheSameAvailableQuantity() throws Exception {
    Group group =
        new Group(
            new GroupId(OWN_ACCOUNT, "shortage"),
            List.of(BUY_LEG, new Leg(1, 500, Side.BUY, 1_000_000, 10_025)));
    try (LeglockClient client = connectClient();
        FixTrader trader = new FixTrader(getNode("C1").fixPort(), "AGAIN", ownToken, Map.of())) {
      GroupResult first = submitGroup(client, group, TAG);
      AbortReason reason = first.outcome().abortReason();
      GroupResult second = submitGroup(client, group, "another");
      Reply reply = trader.submitGroup(group);

      assertThat(first.tag()).isEqualTo(TAG);
      assertThat(reason.code()).isEqualTo(AbortCode.NO_LIQUIDITY);
      assertThat(reason.availableQuantity()).isPositive().isLessThan(new BigDecimal(1_000_000));
      assertThat(second.replayed()).isTrue();
      assertThat(second.outcome()).isEqualTo(first.outcome());
      assertThat(reply.listReportFields(ClOrdLinkID.FIELD)).containsExactly(TAG, TAG);
      assertThat(reply.listReportFields(Text.FIELD))
          .containsOnly(
              "NO_LIQUIDITY on leg 1 at V01 with availableQuantity " + reason.availableQuantity());
      JsonNode status = readStatus("shortage");
      assertThat(status.get("tag").asText()).isEqualTo(TAG);
      assertThat(status.get("availableQuantity").decimalValue())
          .isEqualTo(reason.availableQuantity());
      assertThat(cluster.runCommand("feed").lines()).contains(status.toString());
    }
  }

  @Test
  void httpReturnsTheTagAndTheQuotedNetCost() throws IOException {
    ObjectNode group =
        (ObjectNode) CliCluster.JSON.readTree(HttpEndToEndTest.formatGroup("tight", "A0007"));
    JsonNode aborted = postGroup(group.put("tag", TAG).put("maxNetCost", "-100")).body();

    assertThat(aborted.get("reason").asText()).isEqualTo("NET_LIMIT_EXCEEDED");
    assertThat(aborted.get("tag").asText()).isEqualTo(TAG);
    assertThat(aborted.has("netCost")).isFalse();
    // Each leg of 10 fills within 0.25 of 100.
    assertThat(new BigDecimal(aborted.get("quotedNetCost").asText()).abs())
        .isLessThanOrEqualTo(new BigDecimal(5));
    assertThat(readStatus("tight")).isEqualTo(aborted);
  }

  @Test
  void fixTagReachesTheReportsTheDropCopyAndHttp() throws Exception {
    Message list = FixInitiator.createOrderList(createGroup(OTHER_ACCOUNT, "fix"));
    list.setString(GROUP_TAG_FIELD, TAG);
    int port = getNode("C0").fixPort();
    try (FixTrader trader = new FixTrader(port, "TAGS", otherToken, Map.of())) {
      assertThat(trader.sendUntilAdmitted(list).listReportFields(ClOrdLinkID.FIELD))
          .hasSizeGreaterThanOrEqualTo(2)
          .containsOnly(TAG);
    }
    try (FixTrader copy =
        new FixTrader(port, "COPY", otherToken, Map.of("LogonTag", "57=DROPCOPY"))) {
      assertThat(copy.awaitReply().last().getString(ClOrdLinkID.FIELD)).isEqualTo(TAG);
    }
    JsonNode status =
        cluster.sendUntilAnswered("C2", otherToken, "/v1/groups/fix?account=A0008", null).body();
    assertThat(status.get("tag").asText()).isEqualTo(TAG);
  }

  @Test
  void commandLineTakesATagFromAnOptionAndFromAFile(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("legs.csv"),
            """
            id,account,venue,symbol,side,quantity,limitPrice,Tag
            csv,A0007,V00,S0001,BUY,10,100.25,"%s"
            csv,A0007,V01,S0002,SELL,10,99.75,
            """
                .formatted(TAG.replace("\"", "\"\"")));
    String legs = " --leg V00:S0001:BUY:10:100.25 --leg V01:S0002:SELL:10:99.75";

    for (String output :
        List.of(
            cluster.runCommand("submit --timeout-ms 60000 " + file),
            cluster.runCommand(
                "submit --timeout-ms 60000 --account A0007 --id option" + legs, "--tag", TAG))) {
      assertThat(CliCluster.JSON.readTree(output).get("tag").asText()).isEqualTo(TAG);
    }
  }

  @Test
  void invalidTagStartsNothing() throws IOException {
    ObjectNode group =
        (ObjectNode) CliCluster.JSON.readTree(HttpEndToEndTest.formatGroup("invalid", "A0007"));
    try (LeglockClient client = connectClient()) {
      GroupResult result = submitGroup(client, createGroup(OWN_ACCOUNT, "invalid"), "a\001b");

      assertThat(result.errorCode()).isEqualTo(ErrorCode.INVALID);
      assertThat(result.detail()).startsWith("tag has the character U+0001 at index 1");
    }
    assertThat(postGroup(group.put("tag", "x".repeat(129))).body().get("detail").asText())
        .contains("tag has 129 characters: expected at most 128");
    assertThat(postGroup(group.put("tag", 7)).body().get("detail").asText()).contains("tag is 7");
    assertThat(readStatus("invalid").get("code").asText()).isEqualTo("NOT_FOUND");
  }

  private LeglockClient connectClient() {
    return ClusterClients.connectClient(
        cluster.directory, cluster.directory.readConfig(), ownToken);
  }

  /** Repeats the submission until it has an outcome or is invalid. */
  private static GroupResult submitGroup(LeglockClient client, Group group, String tag) {
    AtomicReference<GroupResult> result = new AtomicReference<>();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          result.set(client.submit(group, Duration.ofSeconds(30), tag).join());
          return result.get().outcome() != null || result.get().errorCode() == ErrorCode.INVALID
              ? null
              : result.toString();
        });
    return result.get();
  }

  private CliCluster.Response postGroup(JsonNode group) {
    return cluster.sendUntilAnswered("C0", ownToken, "/v1/groups", group.toString());
  }

  private JsonNode readStatus(String id) {
    return cluster
        .sendUntilAnswered("C2", ownToken, "/v1/groups/" + id + "?account=A0007", null)
        .body();
  }
}
