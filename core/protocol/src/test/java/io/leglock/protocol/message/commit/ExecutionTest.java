package io.leglock.protocol.message.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutionTest {
  private static final List<Leg> LEGS =
      List.of(
          new Leg(3, 0, Side.BUY, 10, 100),
          new Leg(4, 1, Side.BUY, 20, 100),
          new Leg(3, 2, Side.SELL, 30, 100));
  private static final Outcome OUTCOME =
      Outcome.ofCommit(List.of(new Fill(0, 10, 100), new Fill(1, 20, 100), new Fill(2, 30, 100)));

  @Test
  void restoresTheSubmittedLegIndexesOfAPartialGroup() {
    assertLegIndexes(createOutcome(Submitter.ofPartialGroup(0b101010)), 1, 5);
  }

  @Test
  void keepsTheLegIndexesOfEveryOtherGroup() {
    assertLegIndexes(createOutcome(new Submitter("desk", 0b101010)), 0, 2);
    assertLegIndexes(createOutcome(Submitter.UNKNOWN), 0, 2);
    assertLegIndexes(OUTCOME, 0, 2);
  }

  private static Outcome createOutcome(Submitter submitter) {
    return OUTCOME.withProvenance(new Provenance(0, submitter));
  }

  private static void assertLegIndexes(Outcome outcome, int firstIndex, int lastIndex) {
    Group group = new Group(new GroupId(7, "basket-1"), LEGS);
    Execution execution = Execution.of(0, new FinalGroup(9, group, outcome), /* venue= */ 3);

    assertThat(execution.order().legs())
        .containsExactly(
            new IndexedLeg(firstIndex, LEGS.get(0)), new IndexedLeg(lastIndex, LEGS.get(2)));
    assertThat(execution.fills())
        .containsExactly(new Fill(firstIndex, 10, 100), new Fill(lastIndex, 30, 100));
  }
}
