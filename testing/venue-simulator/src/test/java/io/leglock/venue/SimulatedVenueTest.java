package io.leglock.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.SessionMessageView;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.storage.log.MemoryLog;
import io.leglock.venue.settings.VenueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulatedVenueTest {
  private static final long MS = 1_000_000;
  private static final Address LEADER = Address.ofCoordinator(0, 0);
  private static final VenueSettings SETTINGS =
      VenueSettings.DEFAULT.withLatency(new VenueSettings.Latency(8, 8, 8));

  private final List<Message> sentMessages = new ArrayList<>();
  private final MemoryLog log = new MemoryLog();
  private final Metrics metrics = new Metrics();
  private SimulatedVenue venue;
  private long nowNs = MS;

  @BeforeEach
  void startVenueAndCompleteItsReplay() {
    Endpoint endpoint = new Endpoint("localhost", 1);
    List<ShardPlacement> shards = List.of(new ShardPlacement(List.of(0), List.of(0)));
    Topology topology =
        new Topology(
            1, new Catalog(2, 10, 1), 1, List.of(endpoint), List.of(endpoint, endpoint), shards);
    venue =
        new SimulatedVenue(
            0,
            topology,
            SETTINGS,
            (receiver, message) -> sentMessages.add(message.toRecord()),
            log,
            new Random(1),
            metrics,
            () -> nowNs / 1_000,
            nowNs);
    long incarnation = runUntilSent(ReplayRequest.class).incarnation();
    assertThat(venue.getEngine().findWaitReason()).isPresent();
    venue.onMessage(
        LEADER, new ReplayPage(0, incarnation, -1, 0, 0, 0, 1, List.of(), List.of()), nowNs);
    venue.onMessage(LEADER, new Logon(0, 1, 1, 0, List.of(), List.of(), List.of(0), 0), nowNs);
    assertThat(runUntilSent(LogonReply.class).accepting()).isTrue();
    assertThat(venue.getEngine().findWaitReason()).isEmpty();
  }

  @Test
  void delaysShardTrafficInBothDirectionsAndThenHasNoTimer() {
    long startNs = nowNs;
    reserveLots();
    assertThat(nowNs - startNs).isEqualTo(16 * MS);
    assertThat(metrics.getGauge("locked_lots")).hasValue(10);

    venue.onMessage(LEADER, new SessionMessage(1, 0, new Confirm(0, 0)), nowNs);
    runUntilSent(Resolved.class);
    assertThat(nowNs - startNs).isEqualTo(32 * MS);
    assertThat(metrics.getGauge("locked_lots")).hasValue(0);
    assertThat(venue.poll(nowNs + 1_000 * MS)).isEqualTo(Actor.NO_DEADLINE);
  }

  @Test
  void delaysPeerTrafficOnlyOnArrival() {
    reserveLots();
    venue.updateSettings(SETTINGS.withLatency(new VenueSettings.Latency(4, 4, 4)).toConfig());
    long startNs = nowNs;
    venue.onMessage(Address.ofVenue(1), new Prepare(0, 0, new Ballot(1, 1, 1)), nowNs);
    runUntilSent(BallotReply.class);
    assertThat(nowNs - startNs).isEqualTo(4 * MS);
  }

  @Test
  void forwardClockStepEndsTheTtlEarly() {
    reserveLots();
    long stepNs = nowNs;
    venue.getEngine().stepClock(50 * MS);
    runUntilSent(Inquiry.class);
    assertThat(nowNs - stepNs).isEqualTo(8 * MS);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 2", "30, 0, 10", "-30, 0, 10", "0, 500000, 10"})
  void lockStartLosesTheFastestDelayUnlessTheClockIsFaulty(
      int stepMs, int driftPpm, int expectedErrorMs) {
    VenueSettings settings = SETTINGS.withClock(new VenueConfig.Clock(0, driftPpm));
    venue.updateSettings(settings.withLatency(VenueSettings.Latency.NONE).toConfig());
    requestVote(0, nowNs - 2 * MS);
    if (stepMs != 0) {
      venue.getEngine().stepClock(stepMs * MS);
    }
    nowNs += 10 * MS;
    long errorNs = nowNs - requestVote(1, nowNs - 10 * MS).lockStartNs();
    assertThat(errorNs).isBetween(expectedErrorMs * MS, expectedErrorMs * MS + MS / 10);
  }

  @Test
  void reportsItsOwnTtlAndItsMinimumDelayWithoutARestart() {
    venue.updateSettings(SETTINGS.withLeaseTerms(120, 7.5).toConfig());
    venue.onMessage(LEADER, new Logon(0, 1, 1, 0, List.of(), List.of(), List.of(0), 0), nowNs);
    assertThat(runUntilSent(LogonReply.class).leaseTerms()).isEqualTo(new LeaseTerms(120, 7_500));
    assertThat(requestVote(0, nowNs).grantedTtlMs()).isEqualTo(120);
  }

  @Test
  void dropsAMalformedMessageWhenItIsDue() {
    Encoder fields = new Encoder().write(new SessionMessage(1, 0, new Confirm(0, 127)));
    fields.getBuffer()[SessionMessageView.BODY_OFFSET - 1] = Byte.MAX_VALUE;

    venue.onMessage(
        LEADER, new EncodedMessage().wrap(MessageType.SESSION_MESSAGE, 0, fields), nowNs);
    reserveLots();

    assertThat(metrics.getCounter("events", "event", "venue_malformed_message")).hasValue(1);
  }

  private void reserveLots() {
    assertThat(requestVote(0, 0).refusal()).isNull();
  }

  private Vote requestVote(long sequence, long sentNs) {
    IndexedLeg leg = new IndexedLeg(0, new Leg(0, 3, Side.SELL, 10, 9_975));
    VenueOrder order = new VenueOrder(new GroupId(0, "id-" + sequence), List.of(leg));
    venue.onMessage(
        LEADER,
        new SessionMessage(1, 0, new Reserve(0, sequence, order, 50, sentNs, 49, List.of(0, 1))),
        nowNs);
    return runUntilSent(Vote.class);
  }

  /** Advances time from deadline to deadline, with a disk that syncs instantly. */
  private <T extends Message> T runUntilSent(Class<T> type) {
    sentMessages.clear();
    while (true) {
      venue.poll(nowNs);
      log.completeSync();
      long deadlineNs = venue.poll(nowNs);
      for (Message message : sentMessages) {
        if (type.isInstance(message)) {
          return type.cast(message);
        }
      }
      assertThat(deadlineNs).isStrictlyBetween(nowNs, 1_000 * MS);
      nowNs = deadlineNs;
    }
  }
}
