package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.commit.Reserve;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.junit.jupiter.api.Test;

class PolicyExpiryTest {
  @Test
  void neitherAcceptsNorRejectsATokenUnderAnExpiredPolicy() {
    ScriptedShard script = new ScriptedShard().electLeader();
    Grant grant = new Grant("desk", List.of(new AccountRange(1, 1)), false);
    script.lane.policy =
        new AccessPolicy(Map.of(AccessPolicy.hashToken("secret"), grant), List.of());
    Int2ObjectHashMap<ShardReplica> shards = new Int2ObjectHashMap<>();
    shards.put(0, script.shard);
    ClientConnections clients = new ClientConnections(script.lane, shards);
    clients.onRequest(CLIENT, new Hello(-1, "secret", 1));
    script.discardMessages();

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
                new Submitter("", 1))));
    script.commitLog();
  }
}
