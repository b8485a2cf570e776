package io.leglock.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.simulation.runtime.Violation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LedgerInvariantsTest {
  private static final long SEQUENCE = 5;
  private static final Leg LEG = new Leg(0, 0, Side.BUY, 1, 100);
  private static final Group GROUP = new Group(new GroupId(0, "group"), List.of(LEG, LEG));
  private static final List<Fill> FILLS = List.of(new Fill(0, 1, 100), new Fill(1, 1, 100));

  private final List<Violation> violations = new ArrayList<>();
  private final History history = new History(violations::add);

  @BeforeEach
  void submitGroup() {
    history.addGroup(GROUP).unrefusedSubmitCount++;
  }

  @Test
  void abortBeforeAnyReserveForbidsALaterLock() {
    new MessageInvariants(history, new LeaseInvariants(history, () -> 0, 50))
        .onSend(Address.ofVenue(0), new Resolved(0, SEQUENCE, Verdict.ABORT, 0), 0);
    assertThat(violations).isEmpty();

    syncEvents(LockEvent.RESERVED);
    assertThat(violations).singleElement().asString().contains("has answered ABORT");
  }

  @Test
  void executionOfADiscardedLockIsRestoredAtMostOnce() {
    history.getArchive(0).permitDrop(GROUP.id().epochDay());
    syncEvents(LockEvent.RESERVED, LockEvent.DISCARDED, LockEvent.EXECUTED);
    assertThat(violations).isEmpty();

    syncEvents(LockEvent.EXECUTED);
    assertThat(violations).singleElement().asString().contains("follows a final one");
  }

  private void syncEvents(LockEvent... events) {
    for (LockEvent event : events) {
      new LedgerInvariants(history, new LeaseInvariants(history, () -> 0, 50))
          .onDurableEvent(
              new LedgerEvent(
                  event, 0, 0, SEQUENCE, GROUP.toVenueOrder(0), FILLS, List.of(0), 0, 0));
    }
  }
}
