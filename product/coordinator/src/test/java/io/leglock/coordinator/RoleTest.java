package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltOwner;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.HaltRequest.Action;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.LimitRefusal;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.RefusalQuery;
import io.leglock.protocol.message.client.RefusalReply;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.WaiverRequest;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader lets each role do, whatever a gateway has checked. */
class RoleTest {
  private static final int OWN_ACCOUNT = 1;
  private static final int OTHER_ACCOUNT = 2;

  private final ScriptedShard script = new ScriptedShard().electLeader();
  private final ClientConnections clients = connectGateway(script);
  private long nextCallId = 1L << 62;

  private static ClientConnections connectGateway(ScriptedShard script) {
    List<AccountRange> own = List.of(new AccountRange(OWN_ACCOUNT, OWN_ACCOUNT));
    List<AccountRange> all = List.of(AccountRange.ALL);
    List<Grant> grants =
        List.of(
            new Grant("gateway", List.of(), Role.GATEWAY),
            new Grant("reader", all, Role.READER),
            new Grant("trader", own, Role.TRADER),
            new Grant("firmTrader", all, Role.TRADER),
            new Grant("deskRisk", own, Role.RISK),
            new Grant("risk", all, Role.RISK),
            new Grant("admin", all, Role.ADMIN));
    script.lane.setPolicy(
        new AccessPolicy(
            grants.stream()
                .collect(
                    Collectors.toMap(
                        grant -> AccessPolicy.hashToken(grant.name()), grant -> grant)),
            List.of(
                new AccountLimits(
                    AccountRange.ALL, BigDecimal.ONE, Map.of(), null, Long.MAX_VALUE))));
    Int2ObjectHashMap<ShardReplica> shards = new Int2ObjectHashMap<>();
    shards.put(0, script.shard);
    ClientConnections clients = new ClientConnections(script.lane, shards);
    clients.onRequest(ScriptedShard.CLIENT, new Hello(-1, "gateway", 1));
    script.discardMessages();
    return clients;
  }

  @ParameterizedTest
  @ValueSource(strings = {"reader", "risk"})
  void forbidsTradingWithTheTokenAndUnderItsName(String token) {
    Submit submit =
        new Submit(
            1,
            ScriptedShard.createGroup(OWN_ACCOUNT, "a"),
            Long.MAX_VALUE,
            false,
            new Submitter(token, 1));

    assertError(sendRequest(token, submit), ErrorCode.FORBIDDEN, "may not trade");
    clients.onRequest(ScriptedShard.CLIENT, SubmitView.of(submit));
    assertError(takeReply(), ErrorCode.FORBIDDEN, "may not trade");
    assertThat(script.lane.isRevoked(token, OWN_ACCOUNT)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "reader, 1, false",
    "gateway, 1, false",
    "trader, 1, true",
    "trader, 2, false",
    "trader, -1, false",
    "firmTrader, -1, false",
    "deskRisk, 1, true",
    "deskRisk, 2, false",
    "deskRisk, -1, false",
    "risk, -1, true",
    "admin, -1, true"
  })
  void haltsOnlyWithTheRoleAndTheAccount(String token, int account, boolean isAllowed) {
    assertThat(haltAccount(token, account))
        .isInstanceOf(isAllowed ? HaltReply.class : Rejection.class);
    assertThat(readHalts("admin").halts()).hasSize(isAllowed ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "trader, firmTrader, true", "trader, risk, true", "trader, reader, false",
        "risk, trader, false",
    "risk, deskRisk, true", "risk, admin, true", "admin, trader, false", "admin, risk, false"
  })
  void liftsOnlyTheHaltOfTheSameOrALowerRole(String setter, String lifter, boolean isAllowed) {
    haltAccount(setter, OWN_ACCOUNT);
    script.electLeader();

    sendHaltRequest(lifter, Action.OFF_BY_ID, OWN_ACCOUNT, 1);
    sendHaltRequest(lifter, Action.OFF_BY_TIME, OWN_ACCOUNT, 0);

    assertThat(readHalts("admin").halts()).hasSize(isAllowed ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({"risk, trader", "trader, risk"})
  void traderCannotReplaceTheHaltOfRisk(String firstToken, String secondToken) {
    haltAccount(firstToken, OWN_ACCOUNT);
    haltAccount(secondToken, OWN_ACCOUNT);
    sendHaltRequest("trader", Action.ON_WITH_ID, OWN_ACCOUNT, 9);

    assertError(
        sendHaltRequest("trader", Action.OFF_BY_ID, OWN_ACCOUNT, 9),
        ErrorCode.FORBIDDEN,
        "that the role risk set");
    assertThat(readHalts("trader").owners()).containsExactly(new HaltOwner(OWN_ACCOUNT, Role.RISK));

    sendHaltRequest("risk", Action.OFF_BY_ID, OWN_ACCOUNT, 9);
    haltAccount("trader", OWN_ACCOUNT);
    assertThat(readHalts("trader").owners())
        .containsExactly(new HaltOwner(OWN_ACCOUNT, Role.TRADER));
  }

  @Test
  void callOfRiskIsNoDuplicateOfATradersCallWithItsId() {
    sendHaltRequest("trader", Action.ON, OWN_ACCOUNT, nextCallId);
    sendHaltRequest("risk", Action.ON, OWN_ACCOUNT, nextCallId);

    assertThat(readHalts("risk").owners()).containsExactly(new HaltOwner(OWN_ACCOUNT, Role.RISK));
  }

  @Test
  void traderCannotOverflowTheHaltIds() {
    assertError(
        sendHaltRequest("trader", Action.ON_WITH_ID, OWN_ACCOUNT, Long.MAX_VALUE),
        ErrorCode.INVALID,
        "haltId " + Long.MAX_VALUE);
  }

  @Test
  void riskAdoptsAHaltIdThatATraderRaisedAtAnotherShard() {
    long haltId = script.unixTimeMs * 1_024 + 2;
    assertError(
        sendHaltRequest("trader", Action.ON_WITH_ID, OWN_ACCOUNT, haltId),
        ErrorCode.INVALID,
        "haltId");

    sendHaltRequest("risk", Action.ON_WITH_ID, OWN_ACCOUNT, haltId);

    assertThat(readHalts("risk").halts()).containsExactly(new Halt(OWN_ACCOUNT, haltId));
  }

  @Test
  void traderReadsOnlyItsOwnHaltsAndTheGlobalOne() {
    List.of(-1, OWN_ACCOUNT, OTHER_ACCOUNT).forEach(account -> haltAccount("risk", account));

    HaltReply reply = readHalts("trader");

    assertThat(reply.halts()).extracting(Halt::account).containsExactly(-1, OWN_ACCOUNT);
    assertThat(reply.history()).extracting(HaltChange::account).containsExactly(-1, OWN_ACCOUNT);
    assertThat(reply.owners()).extracting(HaltOwner::account).containsExactly(-1, OWN_ACCOUNT);
  }

  @Test
  void limitsTheHaltRateOfATraderAndNotOfRisk() {
    for (int count = 0; count < 200; count++) {
      readHalts("trader");
      readHalts("risk");
    }

    assertError(
        haltAccount("trader", OWN_ACCOUNT), ErrorCode.RATE_LIMITED, "200 kill switch requests");
    script.answerLogons();
    assertThat(haltAccount("risk", OWN_ACCOUNT)).isInstanceOf(HaltReply.class);
    script.advanceTime(1_000);
    readHalts("trader");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reader", "firmTrader", "risk"})
  void forbidsOperatorRequests(String token) {
    for (ClientRequest request :
        List.of(
            new WaiverRequest(1, 0, List.of(0)),
            new RecoveryRequest(1, 0, false, null, 0, List.of()))) {
      assertError(sendRequest(token, request), ErrorCode.FORBIDDEN, "not an admin token");
    }
  }

  @Test
  void countsAFloodOfRefusalsInFewRecordsThatOutliveTheLeader() {
    script.submitGroup(ScriptedShard.createGroup(OTHER_ACCOUNT, "single"));
    for (int intervalIndex = 0; intervalIndex < 30; intervalIndex++) {
      for (int index = 0; intervalIndex < 20 && index < 500; index++) {
        script.submitGroup(ScriptedShard.createGroup(OWN_ACCOUNT, "flood-" + index));
      }
      script.advanceTime(100);
      script.answerLogons();
      script.commitLog();
      script.discardMessages();
    }
    script.electLeader();

    List<LimitRefusal> flood = listRefusals("trader", -1);
    assertThat(flood)
        .hasSizeLessThanOrEqualTo(30)
        .allMatch(refusal -> refusal.id().account() == OWN_ACCOUNT);
    assertThat(flood.stream().mapToLong(LimitRefusal::count).sum()).isEqualTo(10_000);
    assertThat(listRefusals("risk", -1)).hasSize(flood.size() + 1);
    assertThat(listRefusals("risk", OTHER_ACCOUNT))
        .containsExactly(
            new LimitRefusal(
                new GroupId(OTHER_ACCOUNT, "single"),
                ErrorCode.LIMIT_EXCEEDED,
                "legs[0].quantity 10 exceeds the account's limit of 1",
                ScriptedShard.SUBMITTER.tokenName(),
                script.unixTimeMs,
                1));
    assertError(
        sendRequest("trader", new RefusalQuery(1, 0, OTHER_ACCOUNT)), ErrorCode.FORBIDDEN, "A0002");
  }

  @Test
  void recordsNoRefusalByAHalt() {
    haltAccount("risk", OWN_ACCOUNT);
    script.submitGroup(ScriptedShard.createGroup(OWN_ACCOUNT, "a"));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.HALTED);
    script.advanceTime(100);

    assertThat(listRefusals("risk", -1)).isEmpty();
  }

  private List<LimitRefusal> listRefusals(String token, int account) {
    return ((RefusalReply) sendRequest(token, new RefusalQuery(1, 0, account))).refusals();
  }

  private Message haltAccount(String token, int account) {
    return sendHaltRequest(token, Action.ON, account, nextCallId++);
  }

  private HaltReply readHalts(String token) {
    return (HaltReply) sendHaltRequest(token, Action.READ_HISTORY, -1, 0);
  }

  private Message sendHaltRequest(String token, Action action, int account, long haltId) {
    return sendRequest(
        token, new HaltRequest(1, 0, action, new Halt(account, haltId), Long.MAX_VALUE, ""));
  }

  private Message sendRequest(String token, ClientRequest request) {
    clients.onRequest(ScriptedShard.CLIENT, new ForwardedRequest(token, request));
    return takeReply();
  }

  private Message takeReply() {
    script.commitLog();
    ControlReplicatorTest.answerReleases(script);
    List<Message> replies =
        script.takeMessages(ScriptedShard.CLIENT).stream()
            .filter(ClientReply.class::isInstance)
            .toList();
    assertThat(replies).hasSize(1);
    return replies.get(0);
  }

  private static void assertError(Message reply, ErrorCode expectedCode, String expectedText) {
    assertThat(((Rejection) reply).code()).isEqualTo(expectedCode);
    assertThat(((Rejection) reply).detail()).contains(expectedText);
  }
}
