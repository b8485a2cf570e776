package io.leglock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.ClientFixture.Attempt;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.path.PathProbe;
import java.util.List;
import org.junit.jupiter.api.Test;

class PathProbeTest {
  /** The transport gives a seed an index above that of every node. */
  private static final int SEED_INDEX = 1_000_000;

  @Test
  void answersEveryReplicaOnceAndNotOnTheConnectionOfASeed() {
    ClientFixture fixture =
        new ClientFixture(
            ClientSettings.of("token"), List.of(Address.ofCoordinator(SEED_INDEX, 0)));
    fixture.advanceTime(1_000);

    for (int node : List.of(SEED_INDEX, 0, 1, 2)) {
      fixture.deliverMessage(node, new PathProbe(0, fixture.nowNs));
    }

    assertThat(fixture.attempts).extracting(Attempt::node).containsExactly(0, 1, 2);
  }
}
