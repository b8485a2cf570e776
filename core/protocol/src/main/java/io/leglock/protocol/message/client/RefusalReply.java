package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/** Answers a {@link RefusalQuery}, with each account's records oldest first. */
public record RefusalReply(long requestId, List<LimitRefusal> refusals) implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.REFUSAL_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeList(refusals);
  }

  public static RefusalReply decode(Decoder in) {
    return new RefusalReply(in.readLong(), in.readList(LimitRefusal::decode));
  }
}
