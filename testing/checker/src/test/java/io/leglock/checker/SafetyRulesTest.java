package io.leglock.checker;

import static io.leglock.checker.RunBuilder.FILLS;
import static io.leglock.checker.RunBuilder.KEY;
import static io.leglock.checker.RunBuilder.LEGS;
import static io.leglock.checker.RunBuilder.OTHER_LEGS;
import static io.leglock.checker.RunBuilder.toMicros;
import static io.leglock.checker.StreamRulesTest.createFollowed;
import static io.leglock.checker.model.Fault.Kind.DISK_LOSS;
import static io.leglock.checker.model.Fault.Kind.KILL;
import static io.leglock.checker.model.Fault.Kind.PARTITION;
import static io.leglock.checker.model.Fault.Kind.PAUSE;
import static io.leglock.checker.model.Request.Result.ABORTED;
import static io.leglock.checker.model.Request.Result.COMMITTED;
import static io.leglock.checker.model.Request.Result.CONFLICT;
import static io.leglock.checker.model.Request.Result.NOT_FOUND;
import static io.leglock.checker.model.Request.Result.PENDING;
import static io.leglock.checker.model.Request.Result.REFUSED;
import static io.leglock.checker.model.Request.Result.UNKNOWN;
import static io.leglock.checker.model.VenueEvent.Type.EXECUTED;
import static io.leglock.checker.model.VenueEvent.Type.EXPIRED;
import static io.leglock.checker.model.VenueEvent.Type.IN_DOUBT;
import static io.leglock.checker.model.VenueEvent.Type.REJECTED;
import static io.leglock.checker.model.VenueEvent.Type.RELEASED;
import static io.leglock.checker.model.VenueEvent.Type.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.checker.model.CreditBound;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.TtlGrants;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.model.Violation;
import io.leglock.checker.result.AuditResult;
import io.leglock.checker.result.Count;
import io.leglock.checker.result.Violations;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SafetyRulesTest {
  private static RunBuilder createReserved(Request.Result result) {
    return new RunBuilder().addSubmit(0, result).addEvents(RESERVED, 5);
  }

  private static RunBuilder createExecuted(Request.Result result) {
    return createReserved(result).addEvents(EXECUTED, 20);
  }

  private static RunBuilder createSale(Request.Result result, OrderLeg leg, LegFill... fills) {
    return createReserved(result)
        .addEvent(0, EXECUTED, 20)
        .addEvent(leg, EXECUTED, 20, List.of(fills));
  }

  /** The fills cost 1,002.50 less 997.50. */
  private static RunBuilder createWithNetLimit(String maxNetCost) {
    List<OrderLeg> legs =
        LEGS.stream()
            .map(
                leg ->
                    new OrderLeg(
                        leg.index(),
                        leg.venue(),
                        leg.symbol(),
                        leg.side(),
                        leg.quantity(),
                        leg.limitPrice(),
                        new BigDecimal(maxNetCost),
                        BigDecimal.ONE))
            .toList();
    return new RunBuilder()
        .addRequest(0, legs, 0, COMMITTED)
        .addEvents(RESERVED, 5)
        .addEvents(EXECUTED, 20);
  }

  @Test
  void notFoundNeedsAQuorum() {
    RunBuilder run =
        new RunBuilder()
            .addSubmit(0, REFUSED)
            .addSubmit(2_000, UNKNOWN)
            .addEvents(RESERVED, 2_005)
            .addEvents(EXECUTED, 2_020)
            .addFault(PAUSE, "C0 C1", 50, 1_000)
            .addStatus(0, 100, NOT_FOUND);
    assertThat(run.findBrokenRules()).containsExactly(Rule.READ_WITHOUT_QUORUM);
  }

  @Test
  void allowsNetCostThatEqualsTheLimit() {
    assertThat(createWithNetLimit("5").findBrokenRules()).isEmpty();
  }

  private static RunBuilder plantViolation(Rule rule) {
    return switch (rule) {
      case PARTIAL_EXECUTION ->
          new RunBuilder().addSubmit(0, UNKNOWN).addEvent(0, RESERVED, 5).addEvent(0, EXECUTED, 20);
      case DUPLICATE_EXECUTION -> createExecuted(COMMITTED).addEvent(1, EXECUTED, 40);
      case EXECUTION_WITH_RELEASE -> createExecuted(COMMITTED).addEvent(1, EXPIRED, 15);
      case EXECUTION_WITHOUT_LOCK ->
          new RunBuilder().addSubmit(0, COMMITTED).addEvent(0, RESERVED, 5).addEvents(EXECUTED, 20);
      case LIMIT_EXCEEDED -> createSale(UNKNOWN, LEGS.get(1), new LegFill(1, 10, 9_974));
      case NET_LIMIT_EXCEEDED -> createWithNetLimit("4.99");
      case WRONG_QUANTITY -> createSale(UNKNOWN, LEGS.get(1), new LegFill(1, 9, 9_975));
      case WRONG_LEG -> createSale(COMMITTED, new OrderLeg(1, 1, 3, false, 10, 0), FILLS.get(1));
      case UNSENT_GROUP -> {
        RunBuilder run = createExecuted(COMMITTED);
        run.events.add(
            new VenueEvent(
                new GroupKey(8, KEY.id()),
                REJECTED,
                0,
                0,
                2,
                LEGS.subList(0, 1),
                List.of(),
                toMicros(5)));
        yield run;
      }
      case COMMIT_NOT_EXECUTED -> createReserved(COMMITTED).addEvents(RELEASED, 20);
      case ABORT_EXECUTED -> createExecuted(ABORTED);
      case FILL_MISMATCH -> createSale(COMMITTED, LEGS.get(1), new LegFill(1, 10, 9_976));
      case OUTCOME_CHANGED -> createExecuted(COMMITTED).addStatus(1, 100, ABORTED);
      case OUTCOME_LOST -> createExecuted(COMMITTED).addStatus(1, 31, NOT_FOUND);
      case DUPLICATE_RESERVATION ->
          createReserved(ABORTED)
              .addEvents(RELEASED, 20)
              .addEvent(0, RESERVED, 90)
              .addEvent(0, RELEASED, 99);
      case MISSED_CONFLICT -> createExecuted(COMMITTED).addRequest(0, OTHER_LEGS, 100, COMMITTED);
      case FALSE_CONFLICT -> createExecuted(COMMITTED).addSubmit(100, CONFLICT);
      case LATE_LOCK -> createReserved(ABORTED).addEvents(EXPIRED, 2_056);
      case OPEN_LOCK -> createReserved(ABORTED).addEvent(0, RELEASED, 20).addEvent(1, IN_DOUBT, 55);
      case STATUS_REGRESSED -> createExecuted(COMMITTED).addStatus(1, 31, PENDING);
      case REFUSED_BUT_STARTED -> createReserved(REFUSED).addEvents(RELEASED, 20);
      case STARTED_WITHOUT_QUORUM -> createExecuted(UNKNOWN).addFault(KILL, "C0 C1", -10, 1_000);
      case READ_WITHOUT_QUORUM ->
          createExecuted(UNKNOWN).addFault(PAUSE, "C0 C1", 50, 1_000).addStatus(0, 100, PENDING);
      case START_LOST -> createExecuted(UNKNOWN).addStatus(1, 100, NOT_FOUND);
      case STALE_PENDING -> createExecuted(UNKNOWN).addStatus(1, 2_071, PENDING);
      case RESUBMISSION_REFUSED -> createExecuted(UNKNOWN).addSubmit(100, REFUSED);
      case STREAM_MISSED -> createFollowed(COMMITTED);
      case STREAM_DUPLICATE ->
          createFollowed(COMMITTED)
              .addStreamEvent(0, 34, COMMITTED)
              .addStreamEvent(0, 2_000, COMMITTED);
      case STREAM_WRONG_ACCOUNT ->
          createFollowed(COMMITTED)
              .addStreamEvent(0, 34, COMMITTED)
              .followAccount(8)
              .addStreamEvent(1, 34, COMMITTED);
      case STREAM_WRONG_LEGS ->
          createFollowed(COMMITTED).addStreamEvent(0, 34, COMMITTED, OTHER_LEGS, FILLS);
      case CREDIT_EXCEEDED -> {
        RunBuilder run = createExecuted(COMMITTED);
        run.creditBounds.add(new CreditBound("all", new TreeSet<>(), true, BigDecimal.TEN, 0, 0));
        yield run;
      }
      case LATE_DECISION -> createDecision(/* secondTtlMs= */ 0, /* decidedMs= */ 56);
    };
  }

  /** The first lock starts at 30 ms with the cluster's TTL of 50 ms, and the second at 5 ms. */
  private static RunBuilder createDecision(int secondTtlMs, int decidedMs) {
    return new RunBuilder()
        .setDecidedMs(decidedMs)
        .addRequest(0, LEGS, 0, Request.Result.UNKNOWN)
        .addStatus(0, 100, COMMITTED)
        .addLock(0, 30, VenueEvent.CLUSTER_TTL)
        .addLock(1, 5, secondTtlMs)
        .addEvents(EXECUTED, 90);
  }

  @ParameterizedTest
  @CsvSource({"0, 55, 0", "0, 56, 1", "100, 80, 0", "100, 81, 1", "30, 35, 0", "30, 36, 1"})
  void comparesADecisionWithTheTtlOfEachLock(int secondTtlMs, int decidedMs, int expectedCount) {
    AuditResult result = createDecision(secondTtlMs, decidedMs).runAudit();

    assertThat(result.getCount(Count.DECISION_TIMES)).isOne();
    assertThat(result.violations().countsByRule().keySet())
        .isSubsetOf(Rule.LATE_DECISION)
        .hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 75, 0, 0", "1, 74, 0, 1", "0, 100, 0, 1", "1, 50, 75, 0", "1, 50, 74, 1"})
  void limitsALedgersTtlToTheConfiguredOne(
      int venue, int ttlMs, int temporaryTtlMs, int expectedCount) {
    RunBuilder run =
        createDecision(/* secondTtlMs= */ 100, /* decidedMs= */ 80)
            .setTtlGrants(new TtlGrants(Map.of(venue, ttlMs), temporaryTtlMs));

    assertThat(run.findBrokenRules()).isSubsetOf(Rule.LATE_DECISION).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 2055, 0", "0, 2056, 1", "500, 2505, 0", "500, 2506, 1"})
  void givesEachLockItsOwnTtlToEnd(int ttlMs, int endMs, int expectedCount) {
    RunBuilder run =
        new RunBuilder()
            .addSubmit(0, Request.Result.UNKNOWN)
            .addLock(1, 5, ttlMs)
            .addEvent(1, VenueEvent.Type.EXPIRED, endMs);

    assertThat(run.findBrokenRules()).isSubsetOf(Rule.LATE_LOCK).hasSize(expectedCount);
  }

  @ParameterizedTest
  @EnumSource
  void reportsExactlyThePlantedViolation(Rule rule) {
    Violations violations = plantViolation(rule).runAudit().violations();

    assertThat(violations.countsByRule()).isEqualTo(Map.of(rule, 1L));
    assertThat(violations.countsByPromise()).isEqualTo(Map.of(rule.getPromise(), 1L));
    assertThat(violations.examples().get(0).group()).endsWith("/basket-1");
  }

  @Test
  void excusesPendingAndRefusalOnlyDuringAFaultOfTheGroupAndItsRecovery() {
    Supplier<RunBuilder> run =
        () -> createExecuted(UNKNOWN).addStatus(1, 9_000, PENDING).addSubmit(9_000, REFUSED);
    assertThat(run.get().addFault(KILL, "C0", 25, 7_000).findBrokenRules()).isEmpty();
    assertThat(run.get().addFault(KILL, "V01", 25, 7_000).findBrokenRules())
        .containsExactly(Rule.RESUBMISSION_REFUSED);
    assertThat(
            run.get()
                .addFault(KILL, "C0", 25, 6_999)
                .addFault(KILL, "V02", 25, 9_500)
                .findBrokenRules())
        .containsExactly(Rule.STALE_PENDING, Rule.RESUBMISSION_REFUSED);
    assertThat(createExecuted(UNKNOWN).addStatus(1, 2_070, PENDING).findBrokenRules()).isEmpty();
  }

  @Test
  void noFaultExcusesARefusalAfterALookup() {
    RunBuilder run = createExecuted(COMMITTED).addRequest(0, LEGS, 100, REFUSED, true);
    assertThat(run.addFault(PAUSE, "C2", 50, 3_000).findBrokenRules())
        .containsExactly(Rule.RESUBMISSION_REFUSED);
  }

  @Test
  void treatsPendingAsEvidenceThatTheGroupBegan() {
    assertThat(
            createExecuted(COMMITTED)
                .addSubmit(-200, REFUSED)
                .addStatus(1, -100, PENDING)
                .findBrokenRules())
        .containsExactly(Rule.REFUSED_BUT_STARTED);
    assertThat(
            createExecuted(UNKNOWN)
                .setToleranceMs(500)
                .addStatus(1, 1, PENDING)
                .addStatus(1, 32, NOT_FOUND)
                .findBrokenRules())
        .containsExactly(Rule.START_LOST);
  }

  @Test
  void auditsReplacedDisks() {
    assertThat(
            createReserved(COMMITTED)
                .addEvent(1, EXPIRED, 10)
                .replaceDisk(1, 12, 15)
                .addEvents(EXECUTED, 20)
                .findBrokenRules())
        .containsExactly(Rule.EXECUTION_WITH_RELEASE);
    assertThat(
            createReserved(ABORTED)
                .addEvent(0, RELEASED, 20)
                .addEvent(1, EXECUTED, 20)
                .replaceDisk(1, 40, 50)
                .findBrokenRules())
        .contains(Rule.ABORT_EXECUTED);
    assertThat(
            createReserved(ABORTED)
                .addEvent(0, RELEASED, 20)
                .addEvent(1, EXPIRED, 3_000)
                .replaceDisk(1, 4_000, 5_000)
                .findBrokenRules())
        .containsExactly(Rule.LATE_LOCK);
    assertThat(
            createReserved(COMMITTED)
                .replaceDisk(1, 6, 8)
                .addEvent(1, RESERVED, 10)
                .addEvents(EXECUTED, 20)
                .findBrokenRules())
        .containsExactly(Rule.DUPLICATE_RESERVATION);
  }

  @Test
  void requiresEachExecutionOnceOnTheCurrentDisk() {
    Supplier<RunBuilder> replaced = () -> createExecuted(COMMITTED).replaceDisk(1, 40, 50);
    assertThat(replaced.get().addEvent(1, EXECUTED, 60).findBrokenRules()).isEmpty();
    assertThat(replaced.get().addEvent(1, RESERVED, 5).addEvent(1, EXECUTED, 60).findBrokenRules())
        .isEmpty();
    assertThat(replaced.get().findBrokenRules()).contains(Rule.PARTIAL_EXECUTION);
    assertThat(replaced.get().addEvent(1, EXECUTED, 55).addEvent(1, EXECUTED, 60).findBrokenRules())
        .containsExactly(Rule.DUPLICATE_EXECUTION);
    assertThat(
            createReserved(ABORTED)
                .replaceDisk(1, 10, 50)
                .addEvent(0, RELEASED, 20)
                .findBrokenRules())
        .isEmpty();
  }

  @Test
  void describesViolationWithNamesAndPrices() {
    Violation example =
        plantViolation(Rule.LIMIT_EXCEEDED).runAudit().violations().examples().get(0);

    assertThat(example.detail())
        .isEqualTo("leg 1 (SELL 10 S0002 at V01, limit 99.75) traded at 99.74");
    assertThat(example.records()).hasSize(5);
  }

  @Test
  void rejectsWrongVenueSideQuantityIndexAndBuyPrice() {
    for (OrderLeg leg :
        List.of(
            new OrderLeg(1, 0, 2, false, 10, 0),
            new OrderLeg(1, 1, 2, true, 10, 0),
            OTHER_LEGS.get(1),
            new OrderLeg(2, 1, 2, false, 10, 0))) {
      assertThat(createSale(UNKNOWN, leg, FILLS.get(1)).findBrokenRules()).contains(Rule.WRONG_LEG);
    }
    RunBuilder run =
        createReserved(UNKNOWN)
            .addEvent(1, EXECUTED, 20)
            .addEvent(LEGS.get(0), EXECUTED, 20, List.of(new LegFill(0, 10, 10_026)));
    assertThat(run.findBrokenRules()).containsExactly(Rule.LIMIT_EXCEEDED);
  }

  @Test
  void rejectsSecondAttemptAtAnotherVenue() {
    RunBuilder run = new RunBuilder().addSubmit(0, ABORTED).addEvent(1, REJECTED, 5);
    run.events.add(
        new VenueEvent(KEY, REJECTED, 0, 0, 2, LEGS.subList(0, 1), List.of(), toMicros(9)));

    assertThat(run.findBrokenRules()).containsExactly(Rule.DUPLICATE_RESERVATION);
  }

  @Test
  void acceptsCorrectHistories() {
    assertThat(
            List.of(
                createExecuted(COMMITTED)
                    .addSubmit(100, COMMITTED)
                    .addSubmit(200, REFUSED)
                    .addFault(PAUSE, "C0", 150, 300)
                    .addStatus(1, 300, UNKNOWN),
                createExecuted(COMMITTED)
                    .addSubmit(-100, REFUSED)
                    .addStatus(1, -50, NOT_FOUND)
                    .addStatus(1, 29, PENDING),
                createExecuted(COMMITTED).addRequest(1, OTHER_LEGS, 1, CONFLICT),
                createExecuted(UNKNOWN).addRequest(1, OTHER_LEGS, 1, UNKNOWN),
                new RunBuilder()
                    .addRequest(1, OTHER_LEGS, 0, UNKNOWN)
                    .addSubmit(0, UNKNOWN)
                    .addEvents(REJECTED, 5),
                createSale(
                    COMMITTED, LEGS.get(1), new LegFill(1, 4, 9_975), new LegFill(1, 6, 9_975)),
                createReserved(ABORTED).addEvents(IN_DOUBT, 55).addEvents(EXPIRED, 2_055)))
        .allSatisfy(run -> assertThat(run.findBrokenRules()).isEmpty());
  }

  @Test
  void rejectsRefusalThatStartedBeforeTheResubmission() {
    assertThat(createExecuted(REFUSED).addSubmit(100, COMMITTED).findBrokenRules())
        .containsExactly(Rule.REFUSED_BUT_STARTED);
  }

  @Test
  void acceptsReplayedExecutionOnlyAfterThatVenueLostItsDisk() {
    Supplier<RunBuilder> replayed = () -> plantViolation(Rule.EXECUTION_WITHOUT_LOCK);

    assertThat(replayed.get().addFault(DISK_LOSS, "V01", 10, 15).findBrokenRules()).isEmpty();
    assertThat(replayed.get().addFault(DISK_LOSS, "V00", 10, 15).findBrokenRules()).isNotEmpty();
    assertThat(replayed.get().addFault(DISK_LOSS, "V01", 25, 35).findBrokenRules()).isNotEmpty();
    assertThat(replayed.get().addFault(KILL, "V01", 10, 15).findBrokenRules()).isNotEmpty();
    assertThat(
            plantViolation(Rule.PARTIAL_EXECUTION)
                .addFault(DISK_LOSS, "V01", 25, 35)
                .findBrokenRules())
        .containsExactly(Rule.PARTIAL_EXECUTION);
  }

  @Test
  void appliesClockToleranceOnlyBetweenClients() {
    assertThat(
            createExecuted(COMMITTED)
                .setToleranceMs(50)
                .addStatus(1, 80, PENDING)
                .findBrokenRules())
        .isEmpty();
    assertThat(
            createExecuted(COMMITTED)
                .setToleranceMs(50)
                .addStatus(1, 81, PENDING)
                .findBrokenRules())
        .isNotEmpty();
    assertThat(
            createExecuted(COMMITTED)
                .setToleranceMs(50)
                .addStatus(0, 31, PENDING)
                .findBrokenRules())
        .isNotEmpty();
  }

  @Test
  void requiresCertainQuorumLoss() {
    RunBuilder unconfirmed = createExecuted(UNKNOWN);
    unconfirmed.faults.add(
        new Fault(
            KILL,
            List.of("C0", "C1"),
            List.of(),
            false,
            toMicros(-10),
            toMicros(2),
            Fault.NEVER,
            Fault.NEVER,
            ""));

    assertThat(unconfirmed.findBrokenRules()).isEmpty();
    assertThat(createExecuted(UNKNOWN).addFault(KILL, "C0", -10, 99).findBrokenRules()).isEmpty();
    assertThat(createExecuted(UNKNOWN).addFault(KILL, "C0 C1", -10, 3).findBrokenRules()).isEmpty();
    assertThat(
            createExecuted(UNKNOWN)
                .addFault(KILL, "C0 C1", -10, 99)
                .setToleranceMs(20)
                .findBrokenRules())
        .isEmpty();
    assertThat(
            createExecuted(UNKNOWN)
                .addFault(KILL, "C0", -10, 99)
                .addFault(PARTITION, "C1", "C2", -5, 3)
                .addFault(PAUSE, "C2", 2, 99)
                .findBrokenRules())
        .containsExactly(Rule.STARTED_WITHOUT_QUORUM);
  }

  @Test
  void refusesToPassWithoutHistoryOrLedger() {
    assertThatThrownBy(new RunBuilder()::runAudit)
        .hasMessageContaining("0 submissions and 0 ledger lines");
    assertThatThrownBy(new RunBuilder().addSubmit(0, ABORTED)::runAudit)
        .hasMessageContaining("0 ledger lines");
    assertThatThrownBy(new RunBuilder().addEvents(REJECTED, 5)::runAudit)
        .hasMessageContaining("0 submissions");
  }
}
