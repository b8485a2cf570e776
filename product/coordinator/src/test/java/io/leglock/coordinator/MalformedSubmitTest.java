package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.agrona.collections.Int2ObjectHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An exception on a lane stops its node, so no bytes of a SUBMIT may cause one. */
class MalformedSubmitTest {
  private static final String TOKEN = "desk";
  private static final int MUTATION_COUNT = 20_000;
  private static final byte[] BOUNDARY_BYTES = {0, 1, Byte.MAX_VALUE, Byte.MIN_VALUE, -1};

  private final ScriptedShard script = new ScriptedShard();
  private final Int2ObjectHashMap<ShardReplica> shards = new Int2ObjectHashMap<>();
  private final ClientConnections connections = new ClientConnections(script.lane, shards);
  private final MessageReader reader = new MessageReader();

  @BeforeEach
  void authenticateClient() {
    Grant grant = new Grant(TOKEN, List.of(AccountRange.ALL), /* admin= */ true);
    script.lane.setPolicy(
        new AccessPolicy(Map.of(AccessPolicy.hashToken(TOKEN), grant), List.of()));
    shards.put(0, script.electLeader().shard);
    connections.onRequest(ScriptedShard.CLIENT, new Hello(1, TOKEN, 1));
    script.discardMessages();
  }

  /** Each invalid byte decodes to U+FFFD, whose three bytes then exceed the ID's length field. */
  @Test
  void rejectsAForwardedIdOfInvalidUtf8() {
    byte[] bytes = encodeSubmit(ScriptedShard.createGroup(0, "~".repeat(11_000)), true);
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = bytes[index] == '~' ? -1 : bytes[index];
    }

    deliverRequest(bytes);

    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.INVALID);
  }

  @Test
  void answersMutatedSubmits() {
    Random random = new Random(1);
    int outcomeCount = 0;
    for (int index = 0; index < MUTATION_COUNT; index++) {
      Group group =
          ScriptedShard.createGroup(0, "group-" + index)
              .withMaxNetCost(random.nextBoolean() ? null : new BigDecimal("1.5"));
      byte[] bytes = encodeSubmit(group, random.nextBoolean());
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        bytes[random.nextInt(1, bytes.length)] =
            random.nextBoolean()
                ? BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)]
                : (byte) random.nextInt();
      }
      deliverRequest(bytes);
      script.commitLog();
      long sequence = script.shard.lifecycle.state.getNextSequence() - 1;
      script.receiveYesVote(0, sequence);
      script.advanceTime(50);
      script.answerLogons();
      script.commitLog();
      outcomeCount +=
          (int)
              script.takeConfirmedReplies().stream().filter(SubmitReply.class::isInstance).count();
      script.discardMessages();
    }

    assertThat(outcomeCount).isGreaterThan(MUTATION_COUNT / 20);
  }

  private static byte[] encodeSubmit(Group group, boolean isForwarded) {
    Submitter submitter = new Submitter(TOKEN, 7, new OrderDetails(List.of("a", "b"), 1));
    Submit submit = new Submit(1, group, Long.MAX_VALUE, /* needsOutcome= */ true, submitter);
    Encoder out = new Encoder();
    MessageType.encodeMessage(isForwarded ? new ForwardedRequest(TOKEN, submit) : submit, out);
    return out.toByteArray();
  }

  private void deliverRequest(byte[] bytes) {
    Message request;
    try {
      request = reader.readMessage(new Decoder(bytes));
    } catch (MalformedDataException e) {
      return; // The transport closes the connection.
    }
    connections.onRequest(ScriptedShard.CLIENT, (ClientRequest) request);
  }
}
