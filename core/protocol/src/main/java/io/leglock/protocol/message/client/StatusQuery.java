package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.MessageType;

/**
 * Reads a group without starting it.
 *
 * @param node the node that a gateway asks until it redirects, or -1 for any. A lane ignores it.
 */
public record StatusQuery(long requestId, GroupId id, int node) implements ClientRequest {

  public StatusQuery(long requestId, GroupId id) {
    this(requestId, id, -1);
  }

  @Override
  public MessageType getType() {
    return MessageType.STATUS_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).write(id).writeOptionalIndex(node);
  }

  public static StatusQuery decode(Decoder in) {
    return new StatusQuery(in.readLong(), GroupId.decode(in), in.readOptionalIndex());
  }
}
