package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * Gateway to any replica: asks which of {@code ids} have begun. A replica answers only in {@code
 * term}, and once it has applied {@code appliedIndex}. Otherwise it redirects.
 */
public record IdLookup(long requestId, int shard, int term, long appliedIndex, List<GroupId> ids)
    implements ClientRequest {
  public static final int MAX_ID_COUNT = 512;

  @Override
  public MessageType getType() {
    return MessageType.ID_LOOKUP;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeInt(term).writeLong(appliedIndex).writeList(ids);
  }

  public static IdLookup decode(Decoder in) {
    return new IdLookup(
        in.readLong(), in.readInt(), in.readInt(), in.readLong(), in.readList(GroupId::decode));
  }
}
