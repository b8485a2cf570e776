package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import java.util.List;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;

/** A refusal claims a lookup only if no earlier submission of its ID can have begun. */
class ResubmissionTest {
  private final ScriptedShard script = new ScriptedShard();

  @Test
  void refusalClaimsNoLookupWhileTheIdIsStartingWithOtherLegs() {
    script.electLeader();
    Group first = createGroup(0, "a");
    script.submitGroup(first);
    script.submitGroup(new Group(first.id(), List.of(first.legs().get(1), first.legs().get(0))));

    assertRefusal(ErrorCode.OVERLOADED, false);
  }

  @Test
  void refusalWaitsUntilAQuorumConfirmsTheLeader() {
    script.electLeader().diskFaults.setDiskFull(true);
    script.submitGroup(createGroup(0, "a"));
    assertThat(script.takeMessages(CLIENT)).isEmpty();

    assertRefusal(ErrorCode.DISK_FULL, true);
  }

  @Test
  void deposedLeaderRedirectsInsteadOfRefusing() {
    script.electLeader().diskFaults.setDiskFull(true);
    script.submitGroup(createGroup(0, "begun by the successor"));
    script.shard.lifecycle.onLeadershipLost();

    assertThat(script.takeConfirmedReplies()).containsExactly(new Redirect(1, 0, -1));
  }

  @Test
  void refusalClaimsNoLookupWhileARollbackMayHaveLostTheId() {
    script.startNextTerm();
    script.diskFaults.setDiskFull(true);
    script.submitGroup(createGroup(0, "a"));

    assertRefusal(ErrorCode.DISK_FULL, false);
  }

  @Test
  void replicaThatHasNotCaughtUpReportsThatItHasTheOutcome() {
    script.electLeader().submitGroup(createGroup(0, "aborted"));
    script.commitLog();
    script.electLeader().commitLog();
    script.shard.lifecycle.onLeadershipLost();
    script.discardMessages();
    script.submitGroup(createGroup(0, "aborted"));
    script.submitGroup(createGroup(0, "new"));

    assertThat(script.takeMessages(CLIENT))
        .containsExactly(new Redirect(1, 0, -1, true), new Redirect(1, 0, -1, false));
  }

  private void assertRefusal(ErrorCode expectedCode, boolean expectedLookedUp) {
    assertThat(script.takeConfirmedReplies())
        .map(Rejection.class::cast)
        .extracting(Rejection::code, Rejection::lookedUp)
        .containsExactly(Tuple.tuple(expectedCode, expectedLookedUp));
  }
}
