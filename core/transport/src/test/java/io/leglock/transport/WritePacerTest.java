package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.transport.RecordingActor.Delivery;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WritePacerTest {
  private static final long NOW_NS = 1_000_000_000;
  private static final int ROUND_COUNT = 5;

  @RegisterExtension final TestHosts hosts = new TestHosts();

  /** Sends one message in each round. */
  private static final class RoundActor extends RecordingActor {
    final List<Long> roundTimesNs = new CopyOnWriteArrayList<>();

    @Override
    public long poll(long nowNs) {
      if (host.isWriteDue() && roundTimesNs.size() < ROUND_COUNT) {
        host.send(V00, new Confirm(0, roundTimesNs.size()));
        roundTimesNs.add(nowNs);
      }
      return nowNs + 1_000_000;
    }
  }

  @Test
  void delaysTheNextRoundInProportionToTheWriteCount() {
    WritePacer pacer = new WritePacer(10_000);
    pacer.openRoundIfDue(NOW_NS);
    pacer.closeRound(30);

    pacer.openRoundIfDue(NOW_NS + 2_999_999);
    assertThat(pacer.isRoundOpen()).isFalse();
    pacer.openRoundIfDue(NOW_NS + 3_000_000);
    assertThat(pacer.isRoundOpen()).isTrue();
  }

  @Test
  void limitsTheDelay() {
    WritePacer pacer = new WritePacer(1);
    pacer.openRoundIfDue(NOW_NS);
    pacer.closeRound(3_000);

    assertThat(pacer.getNextRoundNs()).isEqualTo(NOW_NS + WritePacer.MAX_DELAY_NS);
  }

  @Test
  void addsNoDelayByDefault() {
    assertThat(hosts.createSettings(C0).maxWritesPerSecond()).isZero();
    assertThat(hosts.startNode(C0).host.isWriteDue()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostWritesInSpacedRounds(boolean isOffloaded) throws Exception {
    RecordingActor venue = hosts.startNode(V00);
    RoundActor actor = new RoundActor();
    HostSettings settings = hosts.createSettings(C0).withMaxWritesPerSecond(1);
    try (ActorHost host = new ActorHost(settings, actor.metrics, actor.failures::add)) {
      actor.host = host;
      if (isOffloaded) {
        host.offloadPeers(Address.Role.VENUE);
      }
      host.start(nowNs -> actor);

      for (int round = 0; round < ROUND_COUNT; round++) {
        assertThat(takeNext(venue.deliveries)).isEqualTo(new Delivery(C0, new Confirm(0, round)));
      }
    }

    assertThat(actor.roundTimesNs.get(ROUND_COUNT - 1) - actor.roundTimesNs.get(0))
        .isGreaterThanOrEqualTo((ROUND_COUNT - 1) * WritePacer.MAX_DELAY_NS);
  }
}
