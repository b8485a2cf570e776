package io.leglock.protocol.message.replica;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;

/**
 * Replica to replica: the stored bytes of consecutive records, starting at {@code offset} in the
 * group file of {@code epochDay}. There are none if the sender has dropped that trade date.
 */
@SuppressWarnings("ArrayRecordComponent")
public record ArchivePage(int shard, int epochDay, long offset, boolean isDropped, byte[] records)
    implements ShardMessage {

  @Override
  public MessageType getType() {
    return MessageType.ARCHIVE_PAGE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeInt(epochDay)
        .writeLong(offset)
        .writeBoolean(isDropped)
        .writeBytes(records);
  }

  public static ArchivePage decode(Decoder in) {
    return new ArchivePage(
        in.readInt(),
        TradeDates.decodeEpochDay(in),
        in.readLong(),
        in.readBoolean(),
        in.readBytes());
  }
}
