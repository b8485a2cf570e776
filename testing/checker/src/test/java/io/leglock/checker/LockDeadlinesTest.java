package io.leglock.checker;

import static io.leglock.checker.RunBuilder.NEVER_MS;
import static io.leglock.checker.model.Fault.Kind.CLOCK_STEP;
import static io.leglock.checker.model.Fault.Kind.DISK_LOSS;
import static io.leglock.checker.model.Fault.Kind.KILL;
import static io.leglock.checker.model.Fault.Kind.PARTITION;
import static io.leglock.checker.model.Fault.Kind.PAUSE;
import static io.leglock.checker.model.Fault.Kind.SLOW_DISK;
import static io.leglock.checker.model.Request.Result.ABORTED;
import static io.leglock.checker.model.Request.Result.COMMITTED;
import static io.leglock.checker.model.Request.Result.UNKNOWN;
import static io.leglock.checker.model.VenueEvent.Type.EXECUTED;
import static io.leglock.checker.model.VenueEvent.Type.EXPIRED;
import static io.leglock.checker.model.VenueEvent.Type.RELEASED;
import static io.leglock.checker.model.VenueEvent.Type.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.checker.model.Rule;
import io.leglock.checker.result.AuditResult;
import io.leglock.checker.result.Count;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Each test pins the last time at which the lock at V00, reserved at 0 ms, may end. */
class LockDeadlinesTest {
  private static final int NORMAL_DEADLINE_MS = 2_050;

  private static RunBuilder createLock() {
    return new RunBuilder().addSubmit(-5, UNKNOWN).addEvent(0, RESERVED, 0);
  }

  private static void assertDeadline(int expectedMs, UnaryOperator<RunBuilder> setUp) {
    assertRunDeadline(expectedMs, () -> setUp.apply(createLock()));
  }

  private static RunBuilder createOneVenueLock(boolean hasWitnesses) {
    RunBuilder run = new RunBuilder();
    run.hasWitnesses = hasWitnesses;
    return run.addRequest(0, RunBuilder.LEGS.subList(0, 1), -5, UNKNOWN).addEvent(0, RESERVED, 0);
  }

  private static void assertRunDeadline(int expectedMs, Supplier<RunBuilder> runFactory) {
    AuditResult onTime = runFactory.get().addEvent(0, EXPIRED, expectedMs).runAudit();
    assertThat(onTime.violations().examples()).isEmpty();
    assertThat(onTime.getCount(Count.EXCUSED_LOCKS))
        .isEqualTo(expectedMs > NORMAL_DEADLINE_MS ? 1 : 0);
    assertThat(runFactory.get().addEvent(0, EXPIRED, expectedMs + 1).findBrokenRules())
        .containsExactly(Rule.LATE_LOCK);
  }

  @Test
  void excusesNothingWhileOneQuorumIsReachable() {
    assertDeadline(NORMAL_DEADLINE_MS, run -> run.addFault(KILL, "C0 C1 C2", 10, NEVER_MS));
    assertDeadline(NORMAL_DEADLINE_MS, run -> run.addFault(KILL, "C0 V01", 10, NEVER_MS));
    assertDeadline(NORMAL_DEADLINE_MS, run -> run.addFault(KILL, "C0 C1 V02", 10, NEVER_MS));
    assertDeadline(
        NORMAL_DEADLINE_MS, run -> run.addFault(PARTITION, "V00", "C0 C1 V01", 10, NEVER_MS));
    assertDeadline(
        NORMAL_DEADLINE_MS,
        run -> run.addFault(CLOCK_STEP, "V00", 10, 5_000).addFault(SLOW_DISK, "V00", 10, 5_000));
  }

  @Test
  void countsFromTheFirstReservationOfTheGroup() {
    assertDeadline(
        NORMAL_DEADLINE_MS - 4, run -> run.addEvent(1, RESERVED, -4).addEvent(1, RELEASED, 9));
  }

  @Test
  void excusesNothingOutsideTheRecoveryPeriod() {
    assertDeadline(NORMAL_DEADLINE_MS, run -> run.addFault(PAUSE, "V00", 10, 50));
    assertDeadline(NORMAL_DEADLINE_MS, run -> run.addFault(PAUSE, "V00", 2_050, 9_000));
  }

  @Test
  void allowsTwoSecondsAfterContactReturns() {
    assertDeadline(7_000, run -> run.addFault(PAUSE, "V00", 10, 5_000));
    assertDeadline(7_000, run -> run.addFault(PARTITION, "C1 C2 V01", "C0 V00", 10, 5_000));
    assertDeadline(
        7_000, run -> run.addFault(PAUSE, "V01", 10, 5_000).addFault(KILL, "C0 C1", 10, NEVER_MS));
    assertDeadline(
        9_000, run -> run.addFault(PAUSE, "V00", 10, 5_000).addFault(PAUSE, "V00", 6_000, 7_000));
    assertDeadline(7_060, run -> run.addFault(PAUSE, "V00", 10, 5_000).setToleranceMs(30));
  }

  @Test
  void waitsForTheShardIfAnyVenueRestarted() {
    assertDeadline(
        11_000, run -> run.addFault(KILL, "V00", 10, 1_000).addFault(KILL, "C0 C1", 10, 9_000));
    assertDeadline(
        11_000, run -> run.addFault(KILL, "V01", 10, 1_000).addFault(KILL, "C0 C1", 10, 9_000));
  }

  @Test
  void needsTheShardOrTheWitnessForAOneVenueGroup() {
    assertRunDeadline(
        NORMAL_DEADLINE_MS, () -> createOneVenueLock(true).addFault(KILL, "C0 C1 C2", 10, 9_000));
    assertRunDeadline(
        NORMAL_DEADLINE_MS, () -> createOneVenueLock(true).addFault(KILL, "V01", 10, 9_000));
    assertRunDeadline(
        3_000,
        () ->
            createOneVenueLock(true)
                .addFault(KILL, "C0 C1", 10, 9_000)
                .addFault(KILL, "V01", 10, 1_000));
    assertRunDeadline(11_000, () -> createOneVenueLock(false).addFault(KILL, "C0 C1", 10, 9_000));
  }

  @Test
  void needsTheShardAndTheWitnessAfterTheOnlyVenueRestarts() {
    assertRunDeadline(
        11_000,
        () ->
            createOneVenueLock(true)
                .addFault(KILL, "V00", 10, 1_000)
                .addFault(KILL, "V01", 10, 9_000));
    assertRunDeadline(3_000, () -> createOneVenueLock(false).addFault(KILL, "V00", 10, 1_000));
  }

  @Test
  void adoptsTheOutcomeOfAReachablePeer() {
    assertDeadline(
        3_000,
        run ->
            run.addFault(KILL, "V01", 10, 1_000)
                .addFault(KILL, "C0 C1", 10, 9_000)
                .addEvent(1, RESERVED, 1)
                .addEvent(1, RELEASED, 9));
  }

  @Test
  void needsAPeerOrAKnownOutcomeAfterARestart() {
    UnaryOperator<RunBuilder> restart =
        run -> run.addFault(KILL, "V00", 10, 1_000).addFault(KILL, "V01", 10, 9_000);

    assertDeadline(11_000, restart);
    assertDeadline(6_030, run -> restart.apply(run).addStatus(0, 4_000, ABORTED));
  }

  @Test
  void excusesNothingWhileAReplicaThatHasTheOutcomeIsReachable() {
    UnaryOperator<RunBuilder> faults =
        run ->
            run.addStatus(0, 100, ABORTED)
                .addFault(PAUSE, "V00", 10, 5_000)
                .addFault(KILL, "V01", 10, 9_000)
                .addFault(KILL, "C1 C2", 4_000, 9_000);

    assertDeadline(7_000, faults);
    assertDeadline(11_000, run -> faults.apply(run).addFault(KILL, "C0", 3_000, 3_500));
    assertDeadline(11_000, run -> faults.apply(run).addFault(PAUSE, "C0", 50, 4_500));
    assertDeadline(11_000, run -> faults.apply(run).addFault(PARTITION, "V00", "C0", 4_000, 9_000));
  }

  @Test
  void stallsThreeReplicasButNotFiveOnARestartWhileOneIsDead() {
    UnaryOperator<RunBuilder> faults =
        run ->
            run.addFault(KILL, "V01", 10, NEVER_MS)
                .addFault(KILL, "C0", 10, 9_000)
                .addFault(KILL, "C1", 10, 1_000);

    assertDeadline(11_000, faults);
    assertDeadline(NORMAL_DEADLINE_MS, run -> faults.apply(run).setReplicas("C0 C1 C2 C3 C4"));
    assertDeadline(
        NORMAL_DEADLINE_MS,
        run -> run.addFault(KILL, "C1", -9_000, -5_000).addFault(KILL, "C0 V01", 10, NEVER_MS));
  }

  @Test
  void restartsTheDeadlineOfALockOnAnOldDisk() {
    assertDeadline(11_000, run -> run.addFault(DISK_LOSS, "V00", 8_000, 9_000));
  }

  @Test
  void excusesOpenLockOnlyIfContactNeverReturns() {
    IntFunction<RunBuilder> isolateUntil =
        endMs ->
            createLock()
                .addStatus(0, 100, COMMITTED)
                .addEvent(1, RESERVED, 1)
                .addEvent(1, EXECUTED, 20)
                .addFault(PAUSE, "V00", 10, endMs);

    AuditResult isolated = isolateUntil.apply(NEVER_MS).runAudit();
    assertThat(isolated.violations().examples()).isEmpty();
    assertThat(isolated.getCount(Count.EXCUSED_LOCKS))
        .isEqualTo(isolated.getCount(Count.OPEN_LOCKS))
        .isEqualTo(1);
    assertThat(isolateUntil.apply(5_000).findBrokenRules())
        .containsExactly(Rule.PARTIAL_EXECUTION, Rule.OPEN_LOCK);
  }
}
