package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * The answer of a leader that a quorum has confirmed since the {@link PositionQuery} arrived.
 *
 * @param appliedIndex covers the BEGIN of every group that had begun when the query arrived
 */
public record PositionReply(long requestId, int term, long appliedIndex) implements ClientReply {

  @Override
  public MessageType getType() {
    return MessageType.POSITION_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(term).writeLong(appliedIndex);
  }

  public static PositionReply decode(Decoder in) {
    return new PositionReply(in.readLong(), in.readInt(), in.readLong());
  }
}
