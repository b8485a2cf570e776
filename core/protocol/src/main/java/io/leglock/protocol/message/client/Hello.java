package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Authenticates a connection. A client repeats it to detect a dead link, to sample the node's clock
 * and to refresh its topology, whose version is 0 at first.
 */
public record Hello(long requestId, String token, long topologyVersion) implements ClientRequest {

  @Override
  public MessageType getType() {
    return MessageType.HELLO;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeString(token).writeLong(topologyVersion);
  }

  public static Hello decode(Decoder in) {
    return new Hello(in.readLong(), in.readString(), in.readLong());
  }
}
