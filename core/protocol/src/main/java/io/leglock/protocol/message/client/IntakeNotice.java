package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Leader to gateways, repeated while it is overloaded: how many submissions {@code shard} takes. It
 * answers no request, since that would wait behind the submissions.
 *
 * @param accountIntervalNs the least mean time between the submissions that a gateway thread
 *     forwards for one account, or {@link #UNLIMITED}
 */
public record IntakeNotice(int shard, long accountIntervalNs) implements ClientReply {
  public static final long UNLIMITED = 0;

  @Override
  public long requestId() {
    return 0;
  }

  @Override
  public MessageType getType() {
    return MessageType.INTAKE_NOTICE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(accountIntervalNs);
  }

  public static IntakeNotice decode(Decoder in) {
    return new IntakeNotice(in.readInt(), in.readLong());
  }
}
