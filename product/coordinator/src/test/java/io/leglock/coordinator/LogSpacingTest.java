package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogSpacingTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();

  @BeforeEach
  void commitFirstEntries() {
    script.commitLog();
  }

  @Test
  void collectsCommandsWhileAnEntryIsInFlight() {
    int entryCount = script.committedEntries.size();
    for (String id : new String[] {"a", "b", "c"}) {
      script.submitGroup(createGroup(0, id));
      script.advanceTime(1);
      assertThat(script.getProposedEntryCount()).isOne();
    }

    script.commitLog();

    assertThat(script.committedEntries).hasSize(entryCount + 2);
    assertThat(script.takeVenueMessages(0)).hasSize(3);
  }

  @Test
  void waitsAtMostEightMillisecondsForAnEntry() {
    script.submitGroup(createGroup(0, "a"));
    script.advanceTime(0);
    script.submitGroup(createGroup(0, "b"));

    script.advanceTime(7);
    assertThat(script.getProposedEntryCount()).isOne();
    script.advanceTime(1);
    assertThat(script.getProposedEntryCount()).isEqualTo(2);
  }

  @Test
  void proposesACommitBeforeItsLeaseEnds() {
    script.submitGroup(createGroup(0, "a"));
    script.commitLog();
    script.advanceTime(45);
    script.submitGroup(createGroup(0, "b"));
    script.advanceTime(0);
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);

    script.advanceTime(2);
    assertThat(script.getProposedEntryCount()).isOne();
    script.advanceTime(1);
    assertThat(script.getProposedEntryCount()).isEqualTo(2);
  }
}
