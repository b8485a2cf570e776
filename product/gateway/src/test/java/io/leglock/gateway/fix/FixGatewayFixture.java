package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.FakeCoordinator;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.LocalOutcomes;
import io.leglock.gateway.TestMarkets;
import io.leglock.gateway.stream.PollingShardClient;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.metrics.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A gateway on a real socket, in front of a coordinator that commits at the legs' limits. */
@Timeout(120)
abstract class FixGatewayFixture {
  static final String LOGON = "35=A|34=1|98=0|108=300|141=Y|554=secret";
  static final String TWO_ORDERS =
      "66=a|394=3|68=2|73=2|11=a1|67=1|1=A0007|100=V00|55=S0001|54=1|38=1|40=2|44=100"
          + "|11=a2|67=2|1=A0007|100=V01|55=S0001|54=2|38=1|40=2|44=100";
  private static final AccessPolicy POLICY =
      new AccessPolicy(
          Map.of(
              AccessPolicy.hashToken("secret"),
              new Grant("trader", List.of(new AccountRange(7, 7)), false)),
          List.of());

  FakeCoordinator coordinator;
  LeglockClient client;
  FixSettings settings;
  FixGateway gateway;
  volatile boolean hasLease = true;
  final AtomicBoolean failsNextLeaseCheck = new AtomicBoolean();
  volatile Markets markets = POLICY.markets();

  /** Blocks the thread of the next lease check for this long, like a pause of the process. */
  final AtomicLong pauseMs = new AtomicLong();

  @BeforeEach
  void startServers() {
    coordinator = new FakeCoordinator(TestMarkets.SECOND.getCatalog());
    client = LeglockClient.connect(coordinator.topology.coordinators(), FakeCoordinator.TOKEN);
    client.getTopology().join();
    settings =
        new FixSettings(
            new Endpoint("127.0.0.1", 0),
            null,
            new PolicySource() {
              @Override
              public AccessPolicy getPolicy() {
                return new AccessPolicy(POLICY.grantsByTokenHash(), POLICY.limits(), markets);
              }

              @Override
              public boolean hasLease() {
                try {
                  Thread.sleep(pauseMs.getAndSet(0));
                } catch (InterruptedException e) {
                  throw new AssertionError(e);
                }
                return hasLease && !failsNextLeaseCheck.getAndSet(false);
              }
            },
            LocalOutcomes.NONE,
            Duration.ofMinutes(1));
    gateway =
        new FixGateway(
            settings,
            client,
            PollingShardClient.createHub(client, coordinator.topology.shards().size()),
            new Metrics());
  }

  @AfterEach
  void stopServers() {
    gateway.close();
    client.close();
    coordinator.close();
  }

  FixPeer openSession(String compId) throws Exception {
    FixPeer peer = new FixPeer(gateway.getPort(), compId);
    peer.runScript("> " + LOGON + "; < 35=A|34=1");
    return peer;
  }

  /** The gateway releases a session just after it closes the connection. */
  FixPeer reopenSession(String compId, String logon) throws Exception {
    while (true) {
      FixPeer peer = new FixPeer(gateway.getPort(), compId);
      peer.sendMessage(logon);
      String reply = peer.readMessage();
      if (reply.contains("|35=A|")) {
        return peer;
      }
      peer.close();
      assertThat(reply).contains("already logged on");
    }
  }

  static String getField(String message, int tag) {
    int index = message.indexOf('=', message.indexOf("|" + tag + "=")) + 1;
    return message.substring(index, message.indexOf('|', index));
  }
}
