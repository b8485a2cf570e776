package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.Reserve;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The text encoding of a UUID is another ID than its 16 bytes, so it never begins a group. */
class UuidEncodingTest {
  private static final String TEXT = new UUID(1, 2).toString();
  private static final GroupId TEXT_ENCODED_ID =
      GroupId.decode(
          new Decoder(new Encoder().writeInt(0).writeInt(0).writeString(TEXT).toByteArray()));
  private static final Group GROUP = ScriptedShard.createGroup(0, TEXT).withId(TEXT_ENCODED_ID);

  private final ScriptedShard script = new ScriptedShard();

  @Test
  void neitherBeginsNorDeniesAUuidThatIsEncodedAsText() {
    script.electLeader().submitGroup(GROUP);
    script.shard.readStatus(script.createRequester(), TEXT_ENCODED_ID);
    script.commitLog();
    assertThat(script.takeVenueMessages(0)).isEmpty();
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.INVALID, ErrorCode.INVALID);
  }

  @Test
  void returnsTheOutcomeThatAnEarlierReleaseStoredUnderThatEncoding() {
    Command begin = new Command.Begin(Encoded.of(GROUP), Encoded.of(ScriptedShard.SUBMITTER));
    script.shard.lifecycle.apply(
        new Encoder().write(new CommandBatch(0, 1, List.of(begin))).toByteArray());
    script.electLeader().submitGroup(GROUP);
    script.commitLog();
    script.submitGroup(GROUP);
    script.shard.readStatus(script.createRequester(), TEXT_ENCODED_ID);
    assertThat(script.takeMessages(ScriptedShard.CLIENT))
        .hasExactlyElementsOfTypes(SubmitReply.class, SubmitReply.class, StatusReply.class);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/uuid-text-encoding-trades-twice.md: the two encodings are two IDs",
      withExceptions = AssertionError.class)
  void beginsNoUuidThatAnEarlierReleaseBeganAsText() {
    Command begin = new Command.Begin(Encoded.of(GROUP), Encoded.of(ScriptedShard.SUBMITTER));
    script.shard.lifecycle.apply(
        new Encoder().write(new CommandBatch(0, 1, List.of(begin))).toByteArray());
    script.electLeader().commitLog();
    script.discardMessages();

    script.submitGroup(ScriptedShard.createGroup(0, TEXT));
    script.commitLog();

    assertThat(script.takeVenueMessages(0)).noneMatch(Reserve.class::isInstance);
  }
}
