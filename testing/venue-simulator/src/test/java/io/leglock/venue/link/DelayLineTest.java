package io.leglock.venue.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.venue.SimulatedVenue;
import io.leglock.venue.settings.VenueSettings.Latency;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DelayLineTest {
  private static final int SAMPLE_COUNT = 200_000;
  private static final Address PEER = Address.ofVenue(1);

  private final List<Long> delivered = new ArrayList<>();
  private final TickGrid ticks = new TickGrid(SimulatedVenue.TICK_NS, 0);
  private final Metrics metrics = new Metrics();

  @ParameterizedTest
  @ValueSource(doubles = {2, 4, 8})
  void samplesFollowTheShiftedLogNormalDistribution(double medianMs) {
    double[] delaysMs = sampleDelaysMs(new Latency(1, medianMs, 40));
    double sigma = Math.log(39 / (medianMs - 1)) / 3.0902;
    double[][] normalCdf = {
      {-2.3263, 0.01}, {-1.2816, 0.1}, {0, 0.5}, {1.2816, 0.9}, {2.3263, 0.99}
    };
    for (double[] point : normalCdf) {
      double quantileMs = 1 + (medianMs - 1) * Math.exp(sigma * point[0]);
      assertThat(getShareBelow(delaysMs, quantileMs)).isCloseTo(point[1], within(0.003));
    }
    assertThat(getShareBelow(delaysMs, 1)).isZero();
    assertThat(getShareBelow(delaysMs, 40)).isCloseTo(0.999, within(0.0002));
    assertThat(Arrays.stream(delaysMs).max()).hasValue(40);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "4, 2", "8, 2", "2, 4", "4, 4", "8, 4"})
  void roundingToTicksIsUnbiasedAndWithinOneTick(double medianMs, int tickMs) {
    ticks.setTickNs(tickMs * 1_000_000);
    Latency latency = new Latency(1, medianMs, 40);
    double[] sampledMs = sampleDelaysMs(latency);
    DelayLine line = createLine(latency);
    long sendIntervalNs = 7_919;
    for (long index = 0; index < SAMPLE_COUNT; index++) {
      line.addMessage(PEER, new Confirm(0, index), index * sendIntervalNs);
    }
    double[] delaysMs = deliverAllMessages(line, sendIntervalNs);
    double[] errorsMs = new double[SAMPLE_COUNT];
    Arrays.setAll(errorsMs, index -> delaysMs[index] - sampledMs[index]);
    assertThat(delivered.stream().distinct().count()).isEqualTo(SAMPLE_COUNT);
    assertThat(delivered).isNotEqualTo(delivered.stream().sorted().toList());
    assertThat(Arrays.stream(errorsMs).average().orElseThrow())
        .isCloseTo(0, within(0.003 * tickMs));
    assertThat(Arrays.stream(errorsMs).map(Math::abs).max().orElseThrow()).isLessThan(tickMs);
  }

  @Test
  void roundsNoDelayBelowTheStatedMinimum() {
    DelayLine line = createLine(new Latency(27, 28, 33));
    line.setMinDelayNs(27_000_000);
    long sendIntervalNs = 7_919;
    for (long index = 0; index < SAMPLE_COUNT; index++) {
      line.addMessage(PEER, new Confirm(0, index), index * sendIntervalNs);
    }
    assertThat(Arrays.stream(deliverAllMessages(line, sendIntervalNs)).min().orElseThrow())
        .isBetween(27.0, 27.1);
  }

  @Test
  void episodesKeepTheOrderAndTheDistribution() {
    DelayLine line = createLine(new Latency(1, 4, 40, 100));
    long sendIntervalNs = 3_000_017;
    for (long index = 0; index < SAMPLE_COUNT; index++) {
      line.addMessage(PEER, new Confirm(0, index), index * sendIntervalNs);
    }
    double[] delaysMs = deliverAllMessages(line, sendIntervalNs);
    assertThat(delivered).hasSize(SAMPLE_COUNT).isSorted();
    double[] independentDelaysMs = sampleDelaysMs(new Latency(1, 4, 40));
    assertThat(Arrays.stream(delaysMs).average().orElseThrow())
        .isCloseTo(Arrays.stream(independentDelaysMs).average().orElseThrow(), within(0.25));
    assertThat(getShareBelow(delaysMs, 20))
        .isCloseTo(getShareBelow(independentDelaysMs, 20), within(0.005));
  }

  @Test
  void newSettingsApplyOnlyToLaterMessages() {
    DelayLine line = createLine(new Latency(10, 10, 10));
    line.addMessage(PEER, new Confirm(0, 1L), 0);
    line.updateSettings(Latency.NONE);
    line.addMessage(PEER, new Confirm(0, 2L), 0);
    line.deliverDueMessages(9_999_999);
    assertThat(delivered).containsExactly(2L);
    line.deliverDueMessages(10_000_000);
    assertThat(delivered).containsExactly(2L, 1L);
    assertThat(line.getDeadlineNs()).isEqualTo(Actor.NO_DEADLINE);
  }

  @Test
  void dropsMessagesBeyondItsCapacity() {
    DelayLine line = createLine(new Latency(2, 2, 2));
    for (int index = 0; index <= DelayLine.CAPACITY; index++) {
      line.addMessage(PEER, new Confirm(0, 0L), 0);
    }
    line.deliverDueMessages(2_000_000);
    assertThat(delivered.size()).isEqualTo(DelayLine.CAPACITY);
    assertThat(metrics.getCounter("events", "event", "delay_line_overflow")).hasValue(1);
  }

  @Test
  void deliversEachPeerWithItsMessageAndSkipsOnlyAMalformedOne() {
    List<Address> peers =
        List.of(
            Address.ofCoordinator(2, 5),
            Address.ofCoordinator(1_000, 70),
            Address.ofVenue(999),
            Address.ofClient(Integer.MAX_VALUE));
    Message truncated = new EncodedMessage().wrap(MessageType.CONFIRM, 0, new byte[3], 0, 3);
    List<Address> senders = new ArrayList<>();
    DelayLine line =
        createLine(
            new Latency(2, 2, 2),
            (peer, message) -> {
              senders.add(peer);
              delivered.add(((Confirm) message).sequence());
            });
    for (int index = 0; index < peers.size(); index++) {
      line.addMessage(PEER, truncated, 0);
      line.addMessage(peers.get(index), new Confirm(0, index), 0);
    }
    line.deliverDueMessages(2_000_000);
    assertThat(senders).isEqualTo(peers);
    assertThat(delivered).containsExactly(0L, 1L, 2L, 3L);
    assertThat(metrics.getCounter("events", "event", "venue_malformed_message")).hasValue(4);
  }

  /** Returns the delay in ms of each message, whose sequence number is its index. */
  private double[] deliverAllMessages(DelayLine line, long sendIntervalNs) {
    double[] delaysMs = new double[SAMPLE_COUNT];
    while (line.getDeadlineNs() != Actor.NO_DEADLINE) {
      long nowNs = line.getDeadlineNs();
      int previousCount = delivered.size();
      line.deliverDueMessages(nowNs);
      for (long index : delivered.subList(previousCount, delivered.size())) {
        delaysMs[(int) index] = (nowNs - index * sendIntervalNs) / 1e6;
      }
    }
    return delaysMs;
  }

  private DelayLine createLine(Latency latency) {
    return createLine(latency, (peer, message) -> delivered.add(((Confirm) message).sequence()));
  }

  private DelayLine createLine(Latency latency, Network receiver) {
    return new DelayLine(
        latency,
        ticks,
        new SplittableRandom(1),
        metrics,
        (framing, stream) -> framing.readMessage(stream, MessageReader.RECORDS),
        receiver);
  }

  private static double[] sampleDelaysMs(Latency latency) {
    LatencyDistribution distribution = new LatencyDistribution(latency);
    SplittableRandom random = new SplittableRandom(1);
    SplittableRandom unusedRoundingRandom = random.split();
    return DoubleStream.generate(() -> distribution.sampleNs(random) / 1e6)
        .limit(SAMPLE_COUNT)
        .toArray();
  }

  private static double getShareBelow(double[] values, double bound) {
    return Arrays.stream(values).filter(value -> value < bound).count() / (double) values.length;
  }
}
