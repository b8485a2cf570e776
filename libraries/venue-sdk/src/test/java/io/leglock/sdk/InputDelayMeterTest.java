package io.leglock.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Release;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputDelayMeterTest implements Actor {
  private static final long HANDLING_NS = 2_000_000;

  private final List<Long> delaysNs = new ArrayList<>();
  private long clockNs = 1;

  @Test
  void reportsTheTimeSpentOnEarlierMessagesOfTheBatch() {
    Actor meter = new InputDelayMeter(this, () -> clockNs);
    for (int batch = 0; batch < 2; batch++) {
      long frameNs = clockNs;
      for (int node = 0; node < 2; node++) {
        meter.onMessage(Address.ofCoordinator(node, 0), new Release(0, 0), frameNs);
      }
      meter.poll(clockNs);
    }
    assertThat(delaysNs).containsExactly(0L, HANDLING_NS, 0L, HANDLING_NS);
  }

  @Override
  public void onInputDelay(long delayNs, long nowNs) {
    delaysNs.add(delayNs);
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    clockNs += HANDLING_NS;
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    return NO_DEADLINE;
  }
}
