package io.leglock.protocol.message.path;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.ClientReply;

/** A replica asks a venue, a gateway or another replica for a {@link PathEcho}. */
public record PathProbe(int shard, long sentNs) implements ShardMessage, ClientReply {
  @Override
  public long requestId() {
    return 0;
  }

  public PathEcho createEcho() {
    return new PathEcho(shard, sentNs);
  }

  @Override
  public MessageType getType() {
    return MessageType.PATH_PROBE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeFixedLong(sentNs);
  }

  public static PathProbe decode(Decoder in) {
    return new PathProbe(in.readInt(), in.readFixedLong());
  }
}
