package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.cli.FixTrader.Reply;
import io.leglock.gateway.fix.FixGateway;
import io.leglock.harness.benchmark.FixInitiator;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.ConfigError;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.Account;
import quickfix.field.BusinessRejectReason;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.EncryptMethod;
import quickfix.field.ExDestination;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.HeartBtInt;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LegPrice;
import quickfix.field.LegRatioQty;
import quickfix.field.LegRefID;
import quickfix.field.LegSecurityExchange;
import quickfix.field.LegSide;
import quickfix.field.LegSymbol;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NoLegs;
import quickfix.field.NoOrders;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.Password;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.StopPx;
import quickfix.field.Symbol;
import quickfix.field.TargetCompID;
import quickfix.field.TestReqID;
import quickfix.field.TotNoOrders;
import quickfix.field.TransactTime;
import quickfix.fix44.Logon;
import quickfix.fix44.NewOrderMultileg;

/** Drives the FIX gateways of a real cluster with a stock initiator. */
class FixEndToEndTest extends TradingFixture {
  @Test
  void reportsEveryFillAndThenListStatus() throws Exception {
    Group group =
        new Group(
            new GroupId(OWN_ACCOUNT, "fills=1|2"),
            List.of(new Leg(0, 900, Side.BUY, 900, 10_025), SELL_LEG));
    try (FixTrader trader = connectTrader("C0", "FILLS", ownToken)) {
      Reply reply = trader.submitGroup(group);

      assertThat(reply.getText()).isEqualTo("COMMITTED");
      assertThat(reply.listReportFields(OrdStatus.FIELD)).startsWith("1").endsWith("2", "2");
      assertThat(reply.listReportFields(CumQty.FIELD)).endsWith("900", "10");
      assertThat(reply.listReportFields(ExecID.FIELD)).doesNotHaveDuplicates();
      JsonNode stored =
          cluster
              .sendUntilAnswered("C1", ownToken, "/v1/groups/fills%3D1%7C2?account=A0007", null)
              .body();
      assertThat(reply.listReportFields(LastPx.FIELD)).isEqualTo(stored.findValuesAsText("price"));
      assertThat(trader.readStatus(group.id()).last().toString())
          .contains("11=fills=1|2/0\00114=900\00139=2");
    }
  }

  @Test
  void cancelsEveryLegOfAbortedListAndRejectsReusedId() throws Exception {
    try (FixTrader trader = connectTrader("C0", "ABORT", ownToken)) {
      Reply aborted =
          trader.submitGroup(
              new Group(new GroupId(OWN_ACCOUNT, "abort"), List.of(BUY_LEG, UNFILLABLE_LEG)));
      Reply reused = trader.submitGroup(createGroup(OWN_ACCOUNT, "abort"));

      assertThat(aborted.getText())
          .isEqualTo("ABORTED: NO_LIQUIDITY on leg 1 at V01 with availableQuantity 0");
      assertThat(aborted.listReportFields(ExecType.FIELD)).containsExactly("4", "4");
      assertThat(reused.listReportFields(OrdRejReason.FIELD)).containsExactly("6", "6");
    }
  }

  @Test
  void rejectsFragmentsAndInvalidOrders() throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "invalid");
    Map<Integer, String> invalidFields =
        Map.of(
            OrdType.FIELD,
            "1",
            OrderQty.FIELD,
            "1.5",
            Price.FIELD,
            "100.255",
            ExDestination.FIELD,
            "V99",
            Account.FIELD,
            "A0008",
            StopPx.FIELD,
            "99");
    try (FixTrader trader = connectTrader("C0", "INVALID", ownToken)) {
      for (Map.Entry<Integer, String> field : invalidFields.entrySet()) {
        Message list = createModifiedList(group, field.getKey(), field.getValue());
        assertThat(trader.sendRequest(list).getText())
            .startsWith("REJECTED: INVALID: legs[1].")
            .contains(field.getValue());
      }
      Message fragment = FixInitiator.createOrderList(group);
      fragment.setInt(TotNoOrders.FIELD, 4);

      assertThat(trader.sendRequest(fragment).getText()).contains("TotNoOrders(68) is 4");
      assertThat(trader.readStatus(group.id()).last().getInt(BusinessRejectReason.FIELD)).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({"167,OPT", "201,1", "202,105", "200,202703", "48,US0378331005", "111,5", "7001,X"})
  void rejectsTagThatCouldChangeOrder(int tag, String value) throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "tag-" + tag);
    try (FixTrader trader = connectTrader("C1", "TAG" + tag, ownToken)) {
      assertThat(trader.sendRequest(createModifiedList(group, tag, value)).getText())
          .startsWith("REJECTED: INVALID: legs[1].")
          .contains("(" + tag + ") is " + value);
      assertThat(trader.readStatus(group.id()).getText()).startsWith("NOT_FOUND");
    }
  }

  @Test
  void ignoresOnlyTagsThatLogonNames() throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "ignored-tags");
    Map<Object, Object> settings = Map.of("LogonTag", "20001=229,7001");
    try (FixTrader trader = new FixTrader(getNode("C1").fixPort(), "IGNORE", ownToken, settings)) {
      assertThat(trader.sendRequest(createModifiedList(group, 202, "105")).getText())
          .contains("StrikePrice(202) is 105");
      assertThat(trader.sendUntilAdmitted(createModifiedList(group, 7001, "X")).getText())
          .isEqualTo("COMMITTED");
    }
  }

  @ParameterizedTest
  @CsvSource({"C0,11,CONFLICT", "C2,12,CONFLICT", "C0,1.5,INVALID", "C2,2.5,INVALID"})
  void keepsFillsOfListThatIsResentWithOtherQuantity(String node, String quantity, String code)
      throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "changed-" + quantity);
    try (FixTrader original = connectTrader("C0", "FIRST" + quantity, ownToken);
        FixTrader resender = connectTrader(node, "SECOND" + quantity, ownToken)) {
      assertThat(original.submitGroup(group).getText()).isEqualTo("COMMITTED");

      Reply reply = resender.sendUntilAdmitted(createModifiedList(group, OrderQty.FIELD, quantity));

      assertThat(reply.getText()).startsWith("REJECTED: " + code);
      assertThat(reply.reports()).isEmpty();
      assertThat(reply.last().getGroups(NoOrders.FIELD))
          .extracting(order -> FixTrader.getField(order, CumQty.FIELD))
          .containsExactly("10", "10");
    }
    assertExecutedOnce(group);
  }

  @Test
  void keepsReportsAfterRejectedLogonWithReset() throws Exception {
    try (FixTrader trader = connectTrader("C0", "RESET", ownToken)) {
      List<String> executionIds =
          trader.submitGroup(createGroup(OWN_ACCOUNT, "reset")).listReportFields(ExecID.FIELD);
      Session session = trader.initiator.getSession();
      session.logout();
      trader.awaitReply();
      Polling.waitUntilClear(CliCluster.TIMEOUT, () -> session.isLoggedOn() ? "logged on" : null);
      Message staleLogon = new Message(formatLogon("RESET", ownToken));
      staleLogon.getHeader().setString(SendingTime.FIELD, "20200101-00:00:00");
      assertThat(exchangeText(staleLogon.toString())).contains("SendingTime");

      session.setNextTargetMsgSeqNum(session.getExpectedTargetNum() - executionIds.size() - 2);
      session.logon();

      Reply resent = trader.awaitReply();
      assertThat(resent.listReportFields(ExecID.FIELD)).isEqualTo(executionIds);
      assertThat(resent.last().toString()).contains("\00143=Y").doesNotContain("\00197=Y");
    }
  }

  @Test
  void tradesMultilegOrderOnce() throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "multileg");
    try (FixTrader trader = connectTrader("C0", "MULTILEG", ownToken)) {
      Reply reply = trader.sendUntilAdmitted(createMultilegOrder(group));

      assertThat(reply.getText()).isEqualTo("COMMITTED");
      assertThat(reply.listReportFields(CumQty.FIELD)).endsWith("10");
      assertThat(reply.reports().get(0).toString()).contains("\001442=2", "\001654=BUY");
      assertThat(reply.last().getInt(CumQty.FIELD)).isEqualTo(5);
      assertThat(reply.last().getDecimal(LastPx.FIELD).multiply(BigDecimal.valueOf(5)))
          .isEqualByComparingTo(computeNetCost(reply));
      assertThat(trader.submitGroup(group).listReportFields(ExecID.FIELD))
          .isEqualTo(reply.listReportFields(ExecID.FIELD));

      Message changed = createMultilegOrder(group);
      changed.setInt(OrderQty.FIELD, 6);
      Reply conflict = trader.sendUntilAdmitted(changed);
      assertThat(conflict.getText()).startsWith("CONFLICT");
      assertThat(conflict.last().isSetField(OrdStatus.FIELD)).isFalse();
    }
    assertExecutedOnce(group);
  }

  @ParameterizedTest
  @CsvSource({
    "58, x, 4, ABORTED: NO_LIQUIDITY",
    "54, 8, 8, Side(54) is 8",
    "20010, x, 8, (20010) is x",
    "100, V00, 8, legs[1].LegSecurityExchange(616) is V01",
    "99, 95, 8, StopPx(99) is 95"
  })
  void cancelsOrRejectsWholeMultilegOrder(int tag, String value, char status, String text)
      throws Exception {
    Message order =
        createMultilegOrder(
            new Group(
                new GroupId(OWN_ACCOUNT, "multileg-" + tag), List.of(BUY_LEG, UNFILLABLE_LEG)));
    order.setString(tag, value);
    try (FixTrader trader = connectTrader("C2", "MULTILEG" + tag, ownToken)) {
      Reply reply = trader.sendUntilAdmitted(order);

      assertThat(reply.getText()).contains(text);
      assertThat(reply.last().getChar(OrdStatus.FIELD)).isEqualTo(status);
    }
  }

  @Test
  void tradesNetPriceWithinCollarAndNotionalLimit() throws Exception {
    String token = cluster.runCommand("token create net --accounts A0011");
    cluster.runCommand("limit set A0011 --max-notional 2100 --price-collar 2");
    try (FixTrader trader = connectTrader("C0", "NET", token)) {
      Reply reply = trader.sendUntilAdmitted(createNetPricedOrder("net", "1", "1"));

      assertThat(reply.getText()).isEqualTo("COMMITTED");
      assertThat(reply.listReportFields(Price.FIELD)).containsOnly("");
      assertThat(reply.last().getDecimal(LastPx.FIELD))
          .isLessThanOrEqualTo(BigDecimal.ONE)
          .isEqualByComparingTo(computeNetCost(reply).divide(BigDecimal.valueOf(5)));
      assertThat(trader.sendUntilAdmitted(createNetPricedOrder("sale", "2", "-1")).getText())
          .isEqualTo("COMMITTED");
      assertThat(trader.sendUntilAdmitted(createNetPricedOrder("high", "2", "1")).getText())
          .startsWith("ABORTED: NET_LIMIT_EXCEEDED");

      // A buy of 900 fills at several prices, and this collar allows only the reference price.
      cluster.runCommand("limit set A0011 --max-notional 100000 --price-collar 0.001");
      Message sweep = createNetPricedOrder("collar", "1", "20000");
      sweep.getGroups(NoLegs.FIELD).get(0).setInt(LegRatioQty.FIELD, 180);
      assertThat(trader.sendUntilAdmitted(sweep).getText()).startsWith("ABORTED: LIMIT_EXCEEDED");
      cluster.runCommand("limit set A0011 --max-notional 1900 --price-collar 2");
      assertThat(trader.sendUntilAdmitted(createNetPricedOrder("notional", "1", "1")).getText())
          .startsWith("REFUSED: LIMIT_EXCEEDED");
      assertThat(
              trader
                  .sendUntilAdmitted(createNetPricedOrder("net", "1", "1"))
                  .listReportFields(ExecID.FIELD))
          .isEqualTo(reply.listReportFields(ExecID.FIELD));
    }
  }

  @Test
  void copiesOwnFillsFromOtherGatewayAndResumesAtCursor() throws Exception {
    String token = cluster.runCommand("token create copy --accounts A0010");
    Map<Object, Object> settings = new HashMap<>();
    try (FixTrader trader = connectTrader("C0", "COPY", token);
        FixTrader stranger = connectTrader("C0", "COPY", otherToken)) {
      for (String node : List.of("C1", "C0")) {
        stranger.submitGroup(createGroup(OTHER_ACCOUNT, "copy-" + node));
        List<String> expectedIds =
            trader.submitGroup(createGroup(10, "copy-" + node)).listReportFields(ExecID.FIELD);
        settings.put("LogonTag", "57=DROPCOPY");
        try (FixTrader copy = new FixTrader(getNode(node).fixPort(), "COPY", token, settings)) {
          Reply page = copy.awaitReply();
          page.reports().add(page.last());

          assertThat(page.listReportFields(ExecID.FIELD)).isEqualTo(expectedIds);
          assertThat(copy.submitGroup(createGroup(10, "read-only")).getText())
              .isEqualTo("Unsupported Message Type");
          settings.put("LogonTag1", "20002=" + page.getText().substring("CURSOR: ".length()));
        }
      }
    }
  }

  @Test
  void replaysBothDirectionsWithPossDupAndTradesOnce() throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "poss-dup");
    try (FixTrader trader = connectTrader("C0", "POSSDUP", ownToken)) {
      List<String> executionIds = trader.submitGroup(group).listReportFields(ExecID.FIELD);
      Session session = trader.initiator.getSession();
      session.logout();
      trader.awaitReply();
      Polling.waitUntilClear(CliCluster.TIMEOUT, () -> session.isLoggedOn() ? "logged on" : null);

      // The initiator loses the reports, and queues the list again while it is disconnected.
      session.setNextTargetMsgSeqNum(session.getExpectedTargetNum() - executionIds.size() - 2);
      session.send(FixInitiator.createOrderList(group));
      session.logon();

      for (int flag : new int[] {PossDupFlag.FIELD, PossResend.FIELD}) {
        Reply reply = trader.awaitReply();
        assertThat(reply.listReportFields(ExecID.FIELD)).isEqualTo(executionIds);
        assertThat(reply.last().getHeader().getBoolean(flag)).isTrue();
      }
    }
    assertExecutedOnce(group);
  }

  @Test
  void answersStaleResentListWithoutStartingIt() throws Exception {
    Group known = createGroup(OWN_ACCOUNT, "stale-known");
    Group unknown = createGroup(OWN_ACCOUNT, "stale-unknown");
    try (FixTrader trader = connectTrader("C0", "STALE", ownToken)) {
      List<String> executionIds = trader.submitGroup(known).listReportFields(ExecID.FIELD);

      assertThat(trader.sendRequest(createStaleResend(known)).listReportFields(ExecID.FIELD))
          .isEqualTo(executionIds);
      assertThat(
              trader.sendRequest(createStaleResend(unknown)).listReportFields(OrdRejReason.FIELD))
          .containsExactly("8", "8");
      assertThat(trader.readStatus(unknown.id()).getText()).startsWith("NOT_FOUND");
    }
  }

  @Test
  void doesNotRejectResendThatOvertakesOriginal() throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "overtaken");
    try (FixTrader original = connectTrader("C0", "OVERTAKEN", ownToken);
        FixTrader resender = connectTrader("C1", "OVERTAKEN", ownToken)) {
      original.submitGroup(createGroup(OWN_ACCOUNT, "warm-up"));
      resender.initiator.awaitLogon();
      resender.initiator.getSession().send(createStaleResend(group));
      assertThat(resender.readStatus(group.id()).getText()).startsWith("NOT_FOUND");

      assertThat(original.submitGroup(group).getText()).isEqualTo("COMMITTED");
      assertThat(resender.awaitReply().getText()).isEqualTo("COMMITTED");
    }
  }

  @Test
  void keepsExecIdsAcrossGatewayCrash() throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "crash");
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    List<List<String>> executionIds = new ArrayList<>();
    for (Message list : List.of(FixInitiator.createOrderList(group), createStaleResend(group))) {
      Process gateway =
          CliProcess.createBuilder(
                  List.of("gateway", "--fix-port=" + port, "--dir=" + cluster.directory.root()))
              .start();
      try (FixTrader trader = new FixTrader(port, "CRASH", ownToken, Map.of("ResetOnLogon", "Y"))) {
        executionIds.add(trader.sendUntilAdmitted(list).listReportFields(ExecID.FIELD));
      } finally {
        gateway.destroyForcibly().waitFor();
      }
    }
    assertThat(executionIds.get(1)).isNotEmpty().isEqualTo(executionIds.get(0));
    assertExecutedOnce(group);
  }

  @Test
  void reportsResentListAsUnknownWithoutQuorum() throws Exception {
    try (FixTrader trader = connectTrader("C0", "QUORUM", ownToken)) {
      cluster.killProcesses("C1", "C2");
      Reply reply = trader.sendRequest(createStaleResend(createGroup(OWN_ACCOUNT, "no-quorum")));

      assertThat(reply.getText()).startsWith("UNKNOWN");
      assertThat(reply.reports()).isEmpty();
    } finally {
      cluster.runCommand("cluster up");
    }
  }

  @Test
  void isolatesTokensThatUseOneSenderCompId() throws Exception {
    Group group = createGroup(OWN_ACCOUNT, "private");
    try (FixTrader own = connectTrader("C0", "SHARED", ownToken);
        FixTrader other = connectTrader("C0", "SHARED", otherToken)) {
      assertThat(other.submitGroup(group).getText()).startsWith("REJECTED: FORBIDDEN");
      assertThat(other.submitGroup(createGroup(OTHER_ACCOUNT, "private")).getText())
          .isEqualTo("COMMITTED");
      assertThat(own.submitGroup(group).getText()).isEqualTo("COMMITTED");
      assertThat(other.readStatus(group.id()).getText()).startsWith("FORBIDDEN");

      assertThat(exchangeText(formatLogon("SHARED", "wrong"))).contains("Password(554) is not");
      assertThat(exchangeText(formatLogon("SHARED", ownToken))).contains("already logged on");
      assertThat(own.readStatus(group.id()).getText()).isEqualTo("COMMITTED");
    }
  }

  @Test
  void appliesLimitsKillSwitchAndRevocation() throws Exception {
    Group group = createGroup(9, "limited");
    try (FixTrader trader =
        connectTrader("C0", "RISK", cluster.runCommand("token create risk --accounts A0009"))) {
      cluster.runCommand("limit set A0009 --max-quantity 9");
      assertThat(trader.submitGroup(group).getText()).startsWith("REFUSED: LIMIT_EXCEEDED");
      cluster.runCommand("kill-switch on --account A0009");
      assertThat(trader.submitGroup(group).getText()).startsWith("REFUSED: HALTED");
      assertThat(cluster.runStatus()).contains("Halted accounts: A0009");
      cluster.runCommand("token revoke risk");
      assertThat(trader.awaitReply().getText()).contains("revoked");
    }
  }

  @Test
  void disconnectsOnInvalidFraming() throws IOException {
    assertThat(exchangeText("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")).isEmpty();
    assertThat(exchangeText(formatLogon("LARGE", ownToken) + "8=FIX.4.4\0019=999999\00135=E\001"))
        .contains("BodyLength(9) 999999 is outside");
  }

  @Test
  void limitsMessagesQueuedBehindSequenceGap() throws Exception {
    StringBuilder text = new StringBuilder(formatLogon("GAP", otherToken));
    Message heartbeat = new Message();
    heartbeat.getHeader().setFields(new Message(text.toString()).getHeader());
    heartbeat.getHeader().setString(MsgType.FIELD, MsgType.HEARTBEAT);
    heartbeat.setString(TestReqID.FIELD, "x".repeat(16_000));
    for (int sequence = 3; text.length() < 1 << 20; sequence++) {
      heartbeat.getHeader().setInt(MsgSeqNum.FIELD, sequence);
      text.append(heartbeat);
    }

    assertThat(exchangeText(text.toString())).contains("wait for the missing MsgSeqNum(34) 2");
  }

  private FixTrader connectTrader(String node, String senderCompId, String token)
      throws ConfigError {
    return new FixTrader(getNode(node).fixPort(), senderCompId, token, Map.of());
  }

  private static Message createModifiedList(Group group, int tag, String value) {
    Message list = FixInitiator.createOrderList(group);
    list.getGroups(NoOrders.FIELD).get(1).setString(tag, value);
    return list;
  }

  /** Returns an order for 5 units of {@code group}, whose quantities are multiples of 5. */
  private static Message createMultilegOrder(Group group) {
    Message order = new NewOrderMultileg();
    order.setString(ClOrdID.FIELD, group.id().text());
    order.setString(quickfix.field.Side.FIELD, "B");
    order.setString(Symbol.FIELD, "[N/A]");
    order.setUtcTimeStamp(TransactTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
    order.setInt(OrderQty.FIELD, 5);
    order.setChar(OrdType.FIELD, OrdType.LIMIT);
    for (Leg leg : group.legs()) {
      NewOrderMultileg.NoLegs fields = new NewOrderMultileg.NoLegs();
      fields.setString(LegSymbol.FIELD, "S%04d".formatted(leg.symbol()));
      fields.setString(LegSecurityExchange.FIELD, "V%02d".formatted(leg.venue()));
      fields.setString(LegRatioQty.FIELD, Long.toString(leg.quantity() / 5));
      fields.setString(LegSide.FIELD, leg.side() == Side.BUY ? "1" : "2");
      fields.setString(LegRefID.FIELD, leg.side().name());
      fields.setDecimal(LegPrice.FIELD, BigDecimal.valueOf(leg.limitTicks(), 2));
      order.addGroup(fields);
    }
    return order;
  }

  private static BigDecimal computeNetCost(Reply reply) throws Exception {
    BigDecimal netCost = BigDecimal.ZERO;
    for (Message fill : reply.reports()) {
      BigDecimal cost = fill.getDecimal(LastPx.FIELD).multiply(fill.getDecimal(LastQty.FIELD));
      netCost = netCost.add(fill.toString().contains("\00154=1") ? cost : cost.negate());
    }
    return netCost;
  }

  private static Message createNetPricedOrder(String id, String side, String price) {
    Message order =
        createMultilegOrder(
            new Group(
                new GroupId(11, id),
                List.of(new Leg(0, 800, Side.BUY, 10, 1), new Leg(1, 800, Side.SELL, 10, 1))));
    order.getGroups(NoLegs.FIELD).forEach(leg -> leg.removeField(LegPrice.FIELD));
    order.setString(quickfix.field.Side.FIELD, side);
    order.setString(Price.FIELD, price);
    return order;
  }

  private static Message createStaleResend(Group group) {
    Message list = FixInitiator.createOrderList(group);
    list.getHeader().setBoolean(PossResend.FIELD, true);
    LocalDateTime creationTime = LocalDateTime.now(ZoneOffset.UTC).minusMinutes(1);
    list.getGroups(NoOrders.FIELD)
        .forEach(order -> order.setUtcTimeStamp(TransactTime.FIELD, creationTime));
    return list;
  }

  private static String formatLogon(String senderCompId, String token) {
    Message logon = new Logon();
    logon.getHeader().setString(SenderCompID.FIELD, senderCompId);
    logon.getHeader().setString(TargetCompID.FIELD, FixGateway.COMP_ID);
    logon.getHeader().setInt(MsgSeqNum.FIELD, 1);
    logon.getHeader().setUtcTimeStamp(SendingTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
    logon.setInt(EncryptMethod.FIELD, 0);
    logon.setInt(HeartBtInt.FIELD, 30);
    logon.setBoolean(ResetSeqNumFlag.FIELD, true);
    logon.setString(Password.FIELD, token);
    return logon.toString();
  }

  /** Returns all that the gateway sends before it closes the connection. */
  private String exchangeText(String text) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), getNode("C0").fixPort())) {
      socket.setSoTimeout((int) CliCluster.TIMEOUT.toMillis());
      socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
    }
  }
}
