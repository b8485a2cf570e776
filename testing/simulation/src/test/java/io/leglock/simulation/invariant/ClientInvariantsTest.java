package io.leglock.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client's submission is open when its token is revoked. */
class ClientInvariantsTest {
  private static final int CLIENT = 2;
  private static final Leg LEG = new Leg(0, 0, Side.BUY, 1, 100);
  private static final Group GROUP = new Group(new GroupId(0, "group"), List.of(LEG, LEG));
  private static final Outcome ABORT = Outcome.ofAbort(AbortReason.of(AbortCode.THROTTLED));
  private static final GroupResult ABORTED = createResult(GroupStatus.ABORTED, ABORT);

  private final List<Violation> violations = new ArrayList<>();
  private final History history = new History(violations::add);
  private final ClientInvariants invariants = new ClientInvariants(history, new Scheduler());
  private final Consumer<GroupResult> earlierSubmit = invariants.startSubmit(CLIENT, GROUP, "", 0);

  @BeforeEach
  void abortGroup() {
    history.recordOutcome(history.getGroup(GROUP.id()), ABORT);
  }

  @Test
  void revokedReadMayRepeatAnOutcomeThatItsClientGotWhileItWasOpen() {
    Consumer<GroupResult> read = invariants.startRevokedRead(CLIENT, GROUP.id());
    earlierSubmit.accept(ABORTED);
    read.accept(ABORTED);

    assertThat(violations).isEmpty();
  }

  @Test
  void revokedReadMayNotRepeatAnOutcomeFromBeforeItsStart() {
    earlierSubmit.accept(ABORTED);
    invariants.startRevokedRead(CLIENT, GROUP.id()).accept(ABORTED);

    assertRevocationViolated();
  }

  @Test
  void revokedReadMayNotRepeatTheOutcomeOfAnotherClient() {
    Consumer<GroupResult> read = invariants.startRevokedRead(CLIENT, GROUP.id());
    invariants.startStatusRead(CLIENT + 1, GROUP.id()).accept(ABORTED);
    read.accept(ABORTED);

    assertRevocationViolated();
  }

  @Test
  void revokedReadMayNotBePending() {
    Consumer<GroupResult> read = invariants.startRevokedRead(CLIENT, GROUP.id());
    earlierSubmit.accept(ABORTED);
    read.accept(createResult(GroupStatus.PENDING, null));

    assertRevocationViolated();
  }

  @Test
  void revokedSubmitMayNotRepeatAnOutcome() {
    Consumer<GroupResult> submit = invariants.startRevokedSubmit(GROUP, 0);
    earlierSubmit.accept(ABORTED);
    submit.accept(ABORTED);

    assertRevocationViolated();
  }

  private void assertRevocationViolated() {
    assertThat(violations).singleElement().asString().contains("REVOCATION");
  }

  private static GroupResult createResult(GroupStatus status, @Nullable Outcome outcome) {
    return new GroupResult(GROUP.id(), status, GROUP, outcome, null, "", false, false);
  }
}
