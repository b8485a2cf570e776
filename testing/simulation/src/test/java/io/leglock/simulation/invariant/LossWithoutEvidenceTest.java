package io.leglock.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.session.Logon;
import io.leglock.simulation.runtime.Violation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The invariants excuse a lost abort only if neither a disk nor a venue has evidence of it. */
class LossWithoutEvidenceTest {
  private static final long SEQUENCE = 5;

  private final List<Violation> violations = new ArrayList<>();
  private final History history = new History(violations::add);

  static List<Message> listEvidence() {
    return List.of(
        new Release(0, SEQUENCE), new Release(0, SEQUENCE + 1), createLogon(SEQUENCE + 1));
  }

  @BeforeEach
  void archiveLostAbort() {
    archiveAbort("lost");
  }

  @Test
  void forgottenAbortFreesItsKeyAndPosition() {
    deliverToVenue(new Release(0, SEQUENCE - 1));
    deliverToVenue(createLogon(SEQUENCE));

    assertThat(history.forgetLastAbortWithoutEvidence(0, id -> false)).isTrue();
    archiveAbort("next");
    assertThat(violations).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listEvidence")
  void abortWithEvidenceAtAVenueStaysBinding(Message evidence) {
    deliverToVenue(evidence);

    assertThat(history.forgetLastAbortWithoutEvidence(0, id -> false)).isFalse();
    archiveAbort("next");
    assertThat(violations).isNotEmpty();
  }

  @Test
  void abortOnADiskStaysBinding() {
    assertThat(history.forgetLastAbortWithoutEvidence(0, id -> true)).isFalse();
    archiveAbort("next");
    assertThat(violations).isNotEmpty();
  }

  private static Logon createLogon(long watermark) {
    return new Logon(0, 1, 1, watermark, List.of(), List.of(), List.of(0), 0);
  }

  private void deliverToVenue(Message message) {
    new MessageInvariants(history)
        .onDelivery(Address.ofCoordinator(0, 0), Address.ofVenue(0), message, 0);
  }

  private void archiveAbort(String idText) {
    Leg leg = new Leg(0, 0, Side.BUY, 1, 100);
    Group group = new Group(new GroupId(0, idText), List.of(leg, leg));
    history.addGroup(group).unrefusedSubmitCount++;
    FinalGroup abort =
        new FinalGroup(SEQUENCE, group, Outcome.ofAbort(AbortReason.of(AbortCode.START_TIMEOUT)));
    history.onArchived(0, 0, new Encoder().write(abort).toByteArray());
  }
}
