package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * Answers a {@link RecoveryRequest}. {@code groups} is empty after the last outcome, and after a
 * change.
 */
public record RecoveryReply(
    long requestId,
    boolean isStopped,
    ShardControls controls,
    List<FinalGroup> groups,
    long nextPosition)
    implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.RECOVERY_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId)
        .writeBoolean(isStopped)
        .write(controls)
        .writeList(groups)
        .writeLong(nextPosition);
  }

  public static RecoveryReply decode(Decoder in) {
    return new RecoveryReply(
        in.readLong(),
        in.readBoolean(),
        ShardControls.decode(in),
        in.readList(FinalGroup::decode),
        in.readLong());
  }
}
