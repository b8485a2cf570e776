package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.C1;
import static io.leglock.transport.TestHosts.V00;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.actor.Address;
import io.leglock.transport.RecoveryFence.Times;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class RecoveryFenceTest {
  private final MemoryFence fence = new MemoryFence();
  private final PeerDirectory directory =
      new PeerDirectory(new TestHosts().createSettings(C0).withRecoveryFence(fence));

  @Test
  void refusesANodeThatPredatesTheRecoveryButAcceptsAVenue() {
    assertRefused(new Times(99, 0));
    assertThat(identifyPeer(V00, Times.NONE)).isEqualTo(V00);
  }

  @Test
  void recordsAMissedRecoveryAndThenRefusesEveryNode() {
    assertRefused(new Times(201, 201));

    assertThat(fence.getTimes()).isEqualTo(new Times(200, 201));
    assertRefused(new Times(300, 0));
  }

  @Test
  void acceptsANodeOfTheSameRecoveryOrWithANewDirectory() {
    assertThat(identifyPeer(C1, new Times(200, 200))).isEqualTo(C1);
    assertThat(identifyPeer(C1, new Times(300, 0))).isEqualTo(C1);
  }

  private void assertRefused(Times peerTimes) {
    assertThatThrownBy(() -> identifyPeer(C1, peerTimes))
        .isInstanceOfSatisfying(
            LinkException.class,
            error -> assertThat(error.getError()).isEqualTo(LinkError.OUTDATED_DATA));
  }

  private Address identifyPeer(Address peer, Times peerTimes) {
    return directory.identifyPeer(
        new Handshake(TestHosts.CLUSTER_ID, LinkRole.of(peer.role()), peer, peerTimes),
        null,
        new EmbeddedChannel());
  }

  private static final class MemoryFence implements RecoveryFence {
    private Times times = new Times(200, 100);

    @Override
    public Times getTimes() {
      return times;
    }

    @Override
    public void recordRecovery(long recoveredAtMs) {
      times = new Times(times.validSinceMs(), Math.max(times.recoveredAtMs(), recoveredAtMs));
    }
  }
}
