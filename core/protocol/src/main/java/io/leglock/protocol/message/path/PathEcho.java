package io.leglock.protocol.message.path;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.ClientRequest;

/** Answers a {@link PathProbe} at once. No throttle counts either. */
public record PathEcho(int shard, long sentNs) implements ShardMessage, ClientRequest {
  @Override
  public long requestId() {
    return 0;
  }

  @Override
  public MessageType getType() {
    return MessageType.PATH_ECHO;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeFixedLong(sentNs);
  }

  public static PathEcho decode(Decoder in) {
    return new PathEcho(in.readInt(), in.readFixedLong());
  }
}
