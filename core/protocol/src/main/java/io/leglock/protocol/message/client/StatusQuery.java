package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.MessageType;

/** Reads a group without starting it. */
public record StatusQuery(long requestId, GroupId id) implements ClientRequest {

  @Override
  public MessageType getType() {
    return MessageType.STATUS_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).write(id);
  }

  public static StatusQuery decode(Decoder in) {
    return new StatusQuery(in.readLong(), GroupId.decode(in));
  }
}
