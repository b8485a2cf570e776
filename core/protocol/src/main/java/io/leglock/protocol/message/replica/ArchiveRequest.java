package io.leglock.protocol.message.replica;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;

/**
 * Replica to replica: asks for the archived outcomes from {@code offset} in the group file of
 * {@code epochDay}, up to the record that reaches {@code targetBytes}.
 */
public record ArchiveRequest(int shard, int epochDay, long offset, int targetBytes)
    implements ShardMessage {

  @Override
  public MessageType getType() {
    return MessageType.ARCHIVE_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeInt(epochDay).writeLong(offset).writeInt(targetBytes);
  }

  public static ArchiveRequest decode(Decoder in) {
    return new ArchiveRequest(
        in.readInt(), TradeDates.decodeEpochDay(in), in.readLong(), in.readInt());
  }
}
