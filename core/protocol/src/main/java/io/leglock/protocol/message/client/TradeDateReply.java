package io.leglock.protocol.message.client;

import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * Every trade date that has a group at a shard, or that is not open there.
 *
 * @param nextSequence the shard's next sequence number, which each change of a date advances
 * @param isConfirmed false if no venue has stored evidence of a close or drop, which a rollback of
 *     every replica can then lose unnoticed
 */
public record TradeDateReply(
    long requestId, List<TradeDateStatus> statuses, long nextSequence, boolean isConfirmed)
    implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.TRADE_DATE_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeList(statuses).writeLong(nextSequence).writeBoolean(isConfirmed);
  }

  public static TradeDateReply decode(Decoder in) {
    return new TradeDateReply(
        in.readLong(), in.readList(TradeDateStatus::decode), in.readLong(), in.readBoolean());
  }
}
