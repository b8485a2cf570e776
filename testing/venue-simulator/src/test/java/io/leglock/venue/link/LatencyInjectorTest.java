package io.leglock.venue.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.sdk.VenueSetup;
import io.leglock.venue.settings.VenueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyInjectorTest {
  private static final int MS = 1_000_000;
  private static final int TICK_NS = 4 * MS;
  private static final Address LEADER = Address.ofCoordinator(0, 0);

  private final LongSummaryStatistics deliveryTimesNs = new LongSummaryStatistics();
  private final List<Message> sentMessages = new ArrayList<>();
  private final LatencyInjector injector =
      new LatencyInjector(
          createSetup(),
          TICK_NS,
          (receiver, message) -> sentMessages.add(message.toRecord()),
          new RecordingEngine());

  @ParameterizedTest
  @CsvSource({"0, false, 8", "2, false, 7", "4, false, 6", "500, false, 6", "4, true, 8"})
  void creditsInputWithHalfOfItsReadGapUpToHalfATick(
      int gapMs, boolean isGapCleared, double expectedDelayMs) {
    long readNs = (1_000L + gapMs) * MS;
    injector.onInputEnd(1_000L * MS);
    injector.recordReadGap(readNs);
    if (isGapCleared) {
      injector.clearReadGap();
    }
    int messageCount = 10_000;
    for (int sequence = 0; sequence < messageCount; sequence++) {
      injector.onMessage(LEADER, new Confirm(0, sequence), readNs);
    }
    injector.onInputEnd(readNs);
    for (long nowNs = readNs; nowNs != Actor.NO_DEADLINE; ) {
      nowNs = injector.poll(nowNs);
    }

    assertThat(deliveryTimesNs.getCount()).isEqualTo(messageCount);
    assertThat((deliveryTimesNs.getAverage() - readNs) / MS)
        .isCloseTo(expectedDelayMs, within(0.1));
  }

  @Test
  void sendsDueOutputBeforeTheEngineRuns() {
    injector.forwardMessage(LEADER, new Inquiry(0, 1), /* sentNs= */ 0);
    long dueNs = injector.poll(0);

    injector.onInputEnd(dueNs - 1);
    assertThat(sentMessages).isEmpty();
    injector.onInputEnd(dueNs);
    assertThat(sentMessages).containsExactly(new Inquiry(0, 1));
  }

  private static VenueSetup createSetup() {
    List<Endpoint> endpoints = List.of(new Endpoint("localhost", 1));
    List<ShardPlacement> shards = List.of(new ShardPlacement(List.of(0), List.of(0)));
    return new VenueSetup(
        0,
        new Topology(1, new Catalog(1, 1, 1), 1, endpoints, endpoints, shards),
        VenueSettings.DEFAULT.withLatency(new VenueSettings.Latency(8, 8, 8)).toConfig(),
        new Random(1),
        new Metrics(),
        Runnable::run,
        0);
  }

  private final class RecordingEngine implements Actor {
    @Override
    public void onMessage(Address sender, Message message, long nowNs) {
      deliveryTimesNs.accept(nowNs);
    }

    @Override
    public void onDisconnect(Address peer, long nowNs) {}

    @Override
    public long poll(long nowNs) {
      return NO_DEADLINE;
    }
  }
}
