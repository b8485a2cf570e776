package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.MessageType;
import org.jspecify.annotations.Nullable;

/** A known group. Its {@code outcome} is null while it is pending. */
public record StatusReply(long requestId, Group group, @Nullable Outcome outcome)
    implements ClientReply {

  @Override
  public MessageType getType() {
    return MessageType.STATUS_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).write(group).writeNullable(outcome);
  }

  public static StatusReply decode(Decoder in) {
    return new StatusReply(in.readLong(), Group.decode(in), in.readNullable(Outcome::decode));
  }
}
