package io.leglock.coordinator.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.session.LinkModel.Counts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkAdmissionTest {
  private final LinkModel link = new LinkModel();

  @Test
  void admitsABurstThatFitsTheBudget() {
    assertThat(link.offerLoad(1, 10_000, 1_000).refusedCount).isZero();
  }

  @Test
  void admitsSkewedLoadJustBelowCapacity() {
    assertThat(link.offerLoad(1_000, 60, 30, 9).refusedCount).isZero();
  }

  @Test
  void givesASoleAccountTheFullCapacityUnderOverload() {
    link.offerLoad(500, 300);
    assertThat(link.offerLoad(1_120, 300).timelyCount).isGreaterThan(110_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 1_500})
  void refusesOnlyTheFloodingAccountAndAdmitsItAfterTheFlood(int floodPerMs) {
    link.offerLoad(500, 0, 15, 10, 10, 10, 10, 10, 10);
    link.offerLoad(500, floodPerMs, 15, 10, 10, 10, 10, 10, 10);
    Counts counts = link.offerLoad(1_500, floodPerMs, 15, 10, 10, 10, 10, 10, 10);
    assertThat(counts.refusedByAccount[0]).isPositive().isEqualTo(counts.refusedCount);

    link.offerLoad(300, 10, 15, 10, 10, 10, 10, 10, 10);
    assertThat(link.offerLoad(500, 10, 15, 10, 10, 10, 10, 10, 10).refusedCount).isZero();
  }

  @Test
  void shedsTheLoadThatASaturatedVenueCannotServeAndThenRemovesTheLimit() {
    link.votesPerMs = 30;
    link.offerLoad(2_000, 90);
    Counts counts = link.offerLoad(3_000, 90);
    assertThat(counts.timelyCount).isGreaterThan(3_000 * 30 * 9 / 10);

    link.votesPerMs = 200;
    link.offerLoad(200, 90);
    assertThat(link.offerLoad(1_000, 90).refusedCount).isZero();
  }

  @Test
  void refusesEveryGroupOfASlowVenueAndResumesFromHeartbeats() {
    link.roundTripMs = 120;
    link.offerLoad(500, 5);
    assertThat(link.offerLoad(1_000, 5).refusedCount).isEqualTo(5_000);

    link.roundTripMs = 10;
    link.offerLoad(150, 5);
    assertThat(link.offerLoad(1_000, 5).refusedCount).isZero();
  }

  @Test
  void admitsEveryGroupOfAVenueWhoseRoundTripJustFitsTheLease() {
    link.roundTripMs = 48;
    assertThat(link.offerLoad(1_000, 50).refusedCount).isZero();
  }

  @Test
  void admitsEveryGroupWhenJitterMakesManyVotesLate() {
    link.maxJitterMs = 60;
    Counts counts = link.offerLoad(2_000, 50);
    assertThat(counts.lateCount).isGreaterThan(counts.timelyCount / 3);
    assertThat(counts.refusedCount).isZero();
  }

  @Test
  void reportsAQueueWhileTheVenueIsStalled() {
    link.offerLoad(500, 5);
    assertThat(link.hasQueue()).isFalse();
    link.votesPerMs = 0;
    link.offerLoad(10, 5);
    assertThat(link.hasQueue()).isTrue();
  }

  @Test
  void adoptsALastingRiseInLatencyAsTheBaseline() {
    link.offerLoad(1_000, 50);
    link.roundTripMs = 40;
    link.offerLoad(5_000, 50);
    assertThat(link.offerLoad(5_000, 50).refusedCount).isZero();
  }

  @Test
  void neverAdoptsTheQueueOfALongOverloadAsTheBaseline() {
    link.votesPerMs = 10;
    link.offerLoad(60_000, 30);
    assertThat(link.offerLoad(10_000, 30).timelyCount).isGreaterThan(95_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 100, 200, 1_000})
  void setsNoLimitAfterAPause(int pauseMs) {
    link.offerLoad(500, 5);
    link.votesPerMs = 0;
    link.offerLoad(pauseMs, 5);
    link.votesPerMs = 200;
    assertThat(link.offerLoad(1_000, 5).refusedCount).isZero();
  }
}
