package io.leglock.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.gateway.binary.TierFixture.Client;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.Submit;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ExpiredLeaseTest {
  private static final Group GROUP = TierFixture.createGroup("A0001", "basket-1");

  private final TierFixture fixture = new TierFixture(1, 2);
  private final Client client = fixture.addConnectedClients(1).get(0);

  @Test
  void looksUpNoGroupThatEveryConfigRejects() {
    ((GatewayActor) client.getGateway().actor).setPolicyExpiry(0);

    sendSubmit(1, TierFixture.createGroup("A0001", "x".repeat(11_000)));
    sendSubmit(2, new Group(GROUP.id(), Collections.nCopies(1_000, GROUP.legs().get(0))));
    sendSubmit(3, GROUP);
    fixture.advanceTime(10);

    assertThat(fixture.arrivals)
        .extracting(arrival -> ((Submit) arrival.request()).group())
        .containsExactly(GROUP);
  }

  private void sendSubmit(long requestId, Group group) {
    client.send(
        client.getGateway().address,
        new Submit(requestId, group, Long.MAX_VALUE, false, new Submitter("", 0)));
  }
}
