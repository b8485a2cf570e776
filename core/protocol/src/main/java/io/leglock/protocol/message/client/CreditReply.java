package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.credit.CreditUse;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/** Answers a {@link CreditQuery}. */
public record CreditReply(long requestId, List<CreditUse> uses) implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.CREDIT_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeList(uses);
  }

  public static CreditReply decode(Decoder in) {
    return new CreditReply(in.readLong(), in.readList(CreditUse::decode));
  }
}
