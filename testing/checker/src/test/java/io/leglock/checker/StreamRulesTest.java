package io.leglock.checker;

import static io.leglock.checker.RunBuilder.FILLS;
import static io.leglock.checker.RunBuilder.KEY;
import static io.leglock.checker.RunBuilder.LEGS;
import static io.leglock.checker.model.Request.Result.ABORTED;
import static io.leglock.checker.model.Request.Result.COMMITTED;
import static io.leglock.checker.model.Request.Result.PENDING;
import static io.leglock.checker.model.Request.Result.REFUSED;
import static io.leglock.checker.model.Request.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.result.AuditResult;
import io.leglock.checker.result.Count;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StreamRulesTest {
  /** Returns a group that executed, of a client that follows its account. */
  static RunBuilder createFollowed(Request.Result reply) {
    return new RunBuilder()
        .followAccount(KEY.account())
        .addSubmit(0, reply)
        .addEvents(VenueEvent.Type.RESERVED, 5)
        .addEvents(VenueEvent.Type.EXECUTED, 20);
  }

  @Test
  void acceptsOneEventOnEachStreamAndTimesIt() {
    AuditResult result =
        createFollowed(COMMITTED)
            .addStreamEvent(0, 34, COMMITTED)
            .addStreamEvent(1, 25, COMMITTED)
            .runAudit();

    assertThat(result.violations().countsByRule()).isEmpty();
    assertThat(result.getCount(Count.STREAM_EVENTS)).isEqualTo(2);
    assertThat(result.getCount(Count.STATUS_READS)).isZero();
    assertThat(result.streamDelayMicros().getMinValue()).isZero();
    assertThat(result.streamDelayMicros().getMaxValue()).isBetween(4_000L, 4_004L);
    assertThat(result.allGroups().sumTallies().getLatencyMicros(100))
        .as("an earlier stream event does not shorten the latency")
        .isBetween(30_000L, 30_030L);
  }

  @Test
  void expectsNoEventOfAGroupThatNeverBegan() {
    RunBuilder run = createFollowed(COMMITTED).addStreamEvent(0, 34, COMMITTED);
    for (Request.Result result : List.of(REFUSED, UNKNOWN)) {
      run.requests.add(
          new Request(
              new GroupKey(KEY.account(), result.name()),
              Request.Kind.SUBMIT,
              0,
              -1,
              0,
              LEGS,
              1,
              1,
              2,
              result,
              "",
              List.of(),
              false,
              KEY.account(),
              Request.NO_TIME));
    }
    assertThat(run.findBrokenRules()).isEmpty();
  }

  @Test
  void expectsNoEventAtAClientOfAnotherAccount() {
    assertThat(
            createFollowed(COMMITTED)
                .addStreamEvent(0, 34, COMMITTED)
                .followAccount(8)
                .addStatus(1, 50, COMMITTED)
                .findBrokenRules())
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMITTED", "UNKNOWN"})
  void reportsAMissedOutcome(Request.Result reply) {
    assertThat(createFollowed(reply).findBrokenRules()).containsExactly(Rule.STREAM_MISSED);
    assertThat(createFollowed(reply).addStreamEvent(1, 34, COMMITTED).findBrokenRules())
        .as("the stream of another client is no substitute")
        .containsExactly(Rule.STREAM_MISSED);
  }

  @Test
  void comparesAnEventWithTheReply() {
    assertThat(createFollowed(COMMITTED).addStreamEvent(0, 34, ABORTED).findBrokenRules())
        .containsExactly(Rule.OUTCOME_CHANGED);
    assertThat(
            createFollowed(COMMITTED)
                .addStreamEvent(0, 34, COMMITTED, LEGS, FILLS.subList(0, 1))
                .findBrokenRules())
        .containsExactly(Rule.OUTCOME_CHANGED);
  }

  @Test
  void comparesAnEventWithTheLedgersIfNoReplyHasTheOutcome() {
    assertThat(createFollowed(UNKNOWN).addStreamEvent(0, 34, ABORTED).findBrokenRules())
        .containsExactly(Rule.ABORT_EXECUTED);
    assertThat(
            createFollowed(UNKNOWN)
                .addStreamEvent(0, 34, COMMITTED, LEGS, FILLS.subList(0, 1))
                .findBrokenRules())
        .containsExactly(Rule.FILL_MISMATCH);
  }

  @Test
  void reportsPendingAfterAnEvent() {
    assertThat(
            createFollowed(UNKNOWN)
                .addStreamEvent(0, 34, COMMITTED)
                .addStatus(0, 40, PENDING)
                .findBrokenRules())
        .containsExactly(Rule.STATUS_REGRESSED);
  }
}
