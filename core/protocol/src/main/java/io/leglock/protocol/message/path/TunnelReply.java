package io.leglock.protocol.message.path;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.ClientReply;

/** A lane's encoded message for the sender of a {@link TunnelRequest}, by the same route. */
@SuppressWarnings("ArrayRecordComponent")
public record TunnelReply(
    int shard, int relayConnection, long tunnelId, long connectionId, byte[] body)
    implements ShardMessage, ClientReply {
  @Override
  public long requestId() {
    return 0;
  }

  @Override
  public MessageType getType() {
    return MessageType.TUNNEL_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeInt(relayConnection)
        .writeFixedLong(tunnelId)
        .writeFixedLong(connectionId)
        .writeBytes(body);
  }

  public static TunnelReply decode(Decoder in) {
    return new TunnelReply(
        in.readInt(), in.readInt(), in.readFixedLong(), in.readFixedLong(), in.readBytes());
  }
}
