package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.StatusQuery;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.commit.Reserve;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.junit.jupiter.api.Test;

class PolicyExpiryTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();
  private final ClientConnections clients = connectGateway(script);

  private static ClientConnections connectGateway(ScriptedShard script) {
    script.lane.policy =
        new AccessPolicy(
            Map.of(
                AccessPolicy.hashToken("secret"), new Grant("service-G0", List.of(), Role.GATEWAY),
                AccessPolicy.hashToken("trader"),
                    new Grant("desk", List.of(new AccountRange(1, 1)), false)),
            List.of());
    Int2ObjectHashMap<ShardReplica> shards = new Int2ObjectHashMap<>();
    shards.put(0, script.shard);
    ClientConnections clients = new ClientConnections(script.lane, shards);
    clients.onRequest(CLIENT, new Hello(-1, "secret", 1));
    script.discardMessages();
    return clients;
  }

  @Test
  void aLaneServesNoTrader() {
    Address trader = Address.ofClient(1);
    clients.onRequest(trader, new Hello(-1, "trader", 1));

    assertThat(script.takeMessages(trader))
        .containsExactly(
            new Rejection(-1, ErrorCode.FORBIDDEN, "token \"desk\" is not an admin token"));
  }

  @Test
  void aForwardedRequestHasOnlyTheGrantOfItsToken() {
    StatusQuery query = new StatusQuery(1, ScriptedShard.createGroup(2, "a").id());
    clients.onRequest(CLIENT, new ForwardedRequest("trader", query));
    clients.onRequest(CLIENT, new ForwardedRequest("trader", new WaiverRequest(2, 0, List.of())));
    clients.onRequest(CLIENT, new ForwardedRequest("desk", query));

    assertThat(script.takeMessages(CLIENT))
        .containsExactly(
            new Rejection(1, ErrorCode.FORBIDDEN, "token \"desk\" does not cover account A0002"),
            new Rejection(2, ErrorCode.FORBIDDEN, "token \"desk\" is not an admin token"),
            new Rejection(1, ErrorCode.NO_QUORUM, "the node does not know the token"));
  }

  @Test
  void aRetryWithARevokedTokenIsRejectedAndNotDeferred() {
    Map<String, Grant> grants = new HashMap<>(script.lane.policy.grantsByTokenHash());
    grants.remove(AccessPolicy.hashToken("trader"));
    script.lane.setPolicy(new AccessPolicy(grants, List.of()));
    Submit submit =
        new Submit(
            1, ScriptedShard.createGroup(1, "a"), Long.MAX_VALUE, false, new Submitter("desk", 1));

    clients.onRequest(CLIENT, new ForwardedRequest("trader", submit));

    assertThat(script.takeMessages(CLIENT))
        .containsExactly(new Rejection(1, ErrorCode.FORBIDDEN, "the token is revoked"));
  }

  @Test
  void aForwardedSubmissionWhoseIdCannotBeEncodedIsInvalid() {
    Submit submit =
        new Submit(
            1,
            ScriptedShard.createGroup(1, "\ufffd".repeat(11_000)),
            0,
            false,
            new Submitter("", 1));
    clients.onRequest(CLIENT, new ForwardedRequest("trader", submit));

    assertThat(script.takeMessages(CLIENT))
        .extracting(reply -> ((Rejection) reply).code())
        .containsExactly(ErrorCode.INVALID);
  }

  @Test
  void aGatewayActsOnlyForTheTokensThatItsConnectionHasPresented() {
    submitGroup(script, clients, 1);
    assertThat(script.takeMessages(CLIENT)).containsExactly(new Redirect(1, 0, -1));

    presentToken("trader");
    Address otherConnection = Address.ofClient(1);
    Submit submit =
        new Submit(
            1, ScriptedShard.createGroup(1, "a"), Long.MAX_VALUE, false, new Submitter("desk", 1));
    clients.onRequest(otherConnection, new Hello(-1, "secret", 1));
    clients.onRequest(otherConnection, SubmitView.of(submit));
    // A caller with a gateway's token does not inherit the tokens of the gateway that it uses.
    clients.onRequest(CLIENT, new ForwardedRequest("secret", submit));
    script.commitLog();
    assertThat(script.takeVenueMessages(0)).isEmpty();

    clients.onRequest(CLIENT, new Hello(-2, "secret", 1));
    clients.refreshGrants();
    submitGroup(script, clients, 1);
    assertThat(script.takeVenueMessages(0)).hasExactlyElementsOfTypes(Reserve.class);
  }

  @Test
  void aPresentedTokenDoesNotCoverTheNextTokenOfItsName() {
    presentToken("trader");
    Map<String, Grant> grants = new HashMap<>(script.lane.policy.grantsByTokenHash());
    grants.put(AccessPolicy.hashToken("next"), grants.remove(AccessPolicy.hashToken("trader")));
    script.lane.policy = new AccessPolicy(grants, List.of());
    clients.refreshGrants();
    submitGroup(script, clients, 1);

    assertThat(script.takeMessages(CLIENT)).containsExactly(new Redirect(1, 0, -1));
    assertThat(script.takeVenueMessages(0)).isEmpty();
  }

  private void presentToken(String token) {
    StatusQuery query = new StatusQuery(9, ScriptedShard.createGroup(2, "a").id());
    clients.onRequest(CLIENT, new ForwardedRequest(token, query));
    script.discardMessages();
  }

  @Test
  void neitherAcceptsNorRejectsATokenUnderAnExpiredPolicy() {
    presentToken("trader");
    script.lane.policyExpiryNs = script.lane.nowNs;
    Address newClient = Address.ofClient(1);
    clients.onRequest(newClient, new Hello(-1, "newer token", 1));
    submitGroup(script, clients, 1);
    submitGroup(script, clients, 2);
    assertThat(script.takeMessages(newClient)).isEmpty();
    assertThat(script.takeMessages(CLIENT))
        .containsExactly(new Redirect(1, 0, -1), new Redirect(2, 0, -1));
    assertThat(script.takeVenueMessages(0)).isEmpty();

    script.lane.policyExpiryNs = script.lane.nowNs + 1;
    submitGroup(script, clients, 1);
    assertThat(script.takeVenueMessages(0)).hasExactlyElementsOfTypes(Reserve.class);

    script.electLeader().commitLog();
    script.discardMessages();
    script.lane.policyExpiryNs = script.lane.nowNs;
    submitGroup(script, clients, 1);
    assertThat(script.takeMessages(CLIENT)).containsExactly(new Redirect(1, 0, -1, true));
  }

  private static void submitGroup(ScriptedShard script, ClientConnections clients, int account) {
    long deadlineNs = script.lane.nowNs + 1_000 * ScriptedShard.MILLISECOND_NS;
    clients.onRequest(
        CLIENT,
        SubmitView.of(
            new Submit(
                account,
                ScriptedShard.createGroup(account, "a"),
                deadlineNs,
                false,
                new Submitter("desk", 1))));
    script.commitLog();
  }
}
