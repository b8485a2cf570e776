package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** The kill switch change is durable and applied. */
public record HaltReply(long requestId) implements ClientReply {

  @Override
  public MessageType getType() {
    return MessageType.HALT_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId);
  }

  public static HaltReply decode(Decoder in) {
    return new HaltReply(in.readLong());
  }
}
