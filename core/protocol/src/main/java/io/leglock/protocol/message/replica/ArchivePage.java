package io.leglock.protocol.message.replica;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import java.util.List;

/**
 * Replica to replica: consecutive archived outcomes, starting at {@code offset} in the group file
 * of {@code epochDay}. There are none if the sender has dropped that trade date.
 */
public record ArchivePage(
    int shard, int epochDay, long offset, boolean isDropped, List<Encoded<FinalGroup>> groups)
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
        .writeList(groups);
  }

  public static ArchivePage decode(Decoder in) {
    return new ArchivePage(
        in.readInt(),
        TradeDates.decodeEpochDay(in),
        in.readLong(),
        in.readBoolean(),
        in.readList(Encoded::decode));
  }
}
