package io.leglock.protocol.message.client;

import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link RecoveryRequest}.
 *
 * @param groups the outcomes from the request's position, and those of its IDs
 * @param openIds the request's IDs that have begun and are not closed
 */
public record RecoveryReply(
    long requestId,
    @Nullable ShardStop stop,
    ShardControls controls,
    List<FinalGroup> groups,
    List<GroupId> openIds,
    long nextPosition,
    long nextSequence)
    implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.RECOVERY_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeNullable(stop).write(controls).writeList(groups);
    out.writeList(openIds).writeLong(nextPosition).writeLong(nextSequence);
  }

  public static RecoveryReply decode(Decoder in) {
    return new RecoveryReply(
        in.readLong(),
        in.readNullable(ShardStop::decode),
        ShardControls.decode(in),
        in.readList(FinalGroup::decode),
        in.readList(GroupId::decode),
        in.readLong(),
        in.readLong());
  }
}
