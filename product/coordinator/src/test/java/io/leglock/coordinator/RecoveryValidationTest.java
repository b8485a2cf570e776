package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.ShardControls;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The leader logs no recovery change that would stop a replica or the next leader. */
class RecoveryValidationTest {
  static Stream<RecoveryChange> listInvalidChanges() {
    return Stream.of(
        createChange(-1, 0, 2, 6),
        createChange(5, Integer.MAX_VALUE, 2, 6),
        createChange(5, 0, 7, 6),
        createChange(5, 0, 2, Long.MAX_VALUE));
  }

  @ParameterizedTest
  @MethodSource("listInvalidChanges")
  void rejectsAChangeWithAValueOutOfRange(RecoveryChange change) {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.commitLog();
    for (RecoveryChange step : Arrays.asList(null, change)) {
      script.discardMessages();
      script.shard.onRecoveryRequest(
          script.createRequester(),
          new RecoveryRequest(1, 0, step == null, step, Long.MAX_VALUE, List.of()));
      script.commitLog();
    }
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.INVALID);
    assertThat(script.shard.getOutcomeCount()).isZero();
  }

  private static RecoveryChange createChange(
      long sequence, int venue, int legCount, long ledgerEnd) {
    Group group =
        new Group(
            new GroupId(0, "a"), Collections.nCopies(legCount, new Leg(venue, 1, Side.BUY, 1, 1)));
    List<FinalGroup> groups = List.of(new FinalGroup(sequence, group, Outcome.ofCommit(List.of())));
    return new RecoveryChange(ShardControls.NONE, groups, groups, List.of(ledgerEnd));
  }
}
