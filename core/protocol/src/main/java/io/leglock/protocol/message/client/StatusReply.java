package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.MessageType;
import org.jspecify.annotations.Nullable;

/** A known group. Its {@code outcome} is null while it is pending. */
public record StatusReply(
    long requestId, Group group, @Nullable Outcome outcome, OrderDetails pendingDetails)
    implements ClientReply {

  public StatusReply(long requestId, Group group, @Nullable Outcome outcome) {
    this(requestId, group, outcome, OrderDetails.NONE);
  }

  @Override
  public MessageType getType() {
    return MessageType.STATUS_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).write(group).writeNullable(outcome);
    if (outcome == null) {
      out.write(pendingDetails);
    }
  }

  public static StatusReply decode(Decoder in) {
    long requestId = in.readLong();
    Group group = Group.decode(in);
    Outcome outcome = in.readNullable(Outcome::decode);
    return new StatusReply(
        requestId, group, outcome, outcome == null ? OrderDetails.decode(in) : OrderDetails.NONE);
  }
}
