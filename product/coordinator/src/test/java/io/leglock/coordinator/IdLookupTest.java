package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.IdLookup;
import io.leglock.protocol.message.client.IdLookupReply;
import io.leglock.protocol.message.client.Redirect;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a replica tells a gateway that sheds load. */
class IdLookupTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();

  @BeforeEach
  void catchUp() {
    script.commitLog();
    script.shard.lifecycle.runMaintenance(/* isWarmingUp= */ false);
  }

  @Test
  void knowsArchivedAndOpenGroupsIncludingThoseBegunSinceTheLastLookup() {
    beginGroup("aborted");
    script.advanceTime(100);
    script.answerLogons();
    beginGroup("open");
    assertThat(lookUpIds(0, 0)).containsExactly(new IdLookupReply(1, List.of(0, 1)));

    beginGroup("later");
    assertThat(lookUpIds(0, 0)).containsExactly(new IdLookupReply(1, List.of(0, 1, 3)));
  }

  @Test
  void redirectsBeforeThePositionAndInAnotherTerm() {
    assertThat(lookUpIds(0, 1)).hasExactlyElementsOfTypes(Redirect.class);
    assertThat(lookUpIds(1, 0)).hasExactlyElementsOfTypes(Redirect.class);
    assertThat(lookUpIds(-1, 0)).hasExactlyElementsOfTypes(Redirect.class);
  }

  private void beginGroup(String id) {
    script.submitGroup(createGroup(1, id));
    script.commitLog();
  }

  /** The offsets are relative to the replica's own position. */
  private List<Message> lookUpIds(int termOffset, long indexOffset) {
    script.discardMessages();
    ShardStatus status = script.getStatus();
    List<GroupId> ids =
        Stream.of("aborted", "open", "new", "later").map(id -> new GroupId(1, id)).toList();
    script.shard.idLookups.onLookup(
        script.createRequester(),
        new IdLookup(1, 0, status.term() + termOffset, status.appliedIndex() + indexOffset, ids));
    return script.takeMessages(CLIENT);
  }
}
