package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.StatusReply;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The other replicas close and drop a date while this one receives no log entry. */
class MissedDropTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();
  private GroupId id;

  @BeforeEach
  void storeOutcomeAndLoseContact() {
    Group group = ScriptedShard.createGroup(7, "a");
    LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(script.unixTimeMs), ZoneOffset.UTC);
    id = group.id().withTradeDate(date);
    script.submitGroup(new Group(id, group.legs()));
    script.commitLog();
    script.advanceTime(50);
    script.commitLog();
    script.shard.lifecycle.runMaintenance(false);
    script.shard.lifecycle.onLeadershipLost();
    script.discardMessages();
  }

  /** The replica has the same inputs if the others drop nothing. */
  @Test
  void partitionedReplicaReturnsTheOutcomeOfAnOpenDate() {
    script.shard.readStatus(script.createRequester(), id);
    script.advanceTime(1);

    assertThat(script.takeMessages(ScriptedShard.CLIENT)).anyMatch(StatusReply.class::isInstance);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/partitioned-replica-serves-dropped-date.md: it cannot know of the drop",
      withExceptions = AssertionError.class)
  void partitionedReplicaReturnsNoOutcomeOfADroppedDate() {
    script.shard.readStatus(script.createRequester(), id);
    script.advanceTime(1);

    assertThat(script.takeMessages(ScriptedShard.CLIENT)).noneMatch(StatusReply.class::isInstance);
  }
}
