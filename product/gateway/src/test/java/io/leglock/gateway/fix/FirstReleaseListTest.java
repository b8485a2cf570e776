package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The fake coordinator stores outcomes without a provenance, as release 0.1.0 did. */
class FirstReleaseListTest extends FixGatewayFixture {
  @Test
  void startsNoDatedCopyOfAListThatTheFirstReleaseTraded() throws Exception {
    Group group =
        Group.of(
            "A0007",
            "a",
            List.of(new Leg(0, 1, Side.BUY, 1, 10_000), new Leg(1, 1, Side.SELL, 1, 10_000)));
    Duration timeout = Duration.ofMinutes(1);
    client.submit(group, timeout).join();
    Group dated = group.withTradeDate(LocalDate.of(2027, 1, 8));
    Group otherLegs = new Group(dated.id(), List.of(group.legs().get(1), group.legs().get(0)));
    assertThat(client.findFirstReleaseConflict(otherLegs, timeout).join()).isEmpty();

    try (FixPeer peer = openSession("TRADER")) {
      peer.sendMessage("35=E|34=2|" + TWO_ORDERS.replace("|1=A0007", "|75=20270108|1=A0007"));

      assertThat(peer.readMessage()).contains("release 0.1.0 has an outcome (COMMITTED)");
      assertThat(coordinator.groups).containsOnlyKeys(group.id());
    }
  }
}
