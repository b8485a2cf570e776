package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * The answer to an {@link IdLookup}.
 *
 * @param knownIndexes the indexes of the IDs that have begun, or of which only the leader can tell
 */
public record IdLookupReply(long requestId, List<Integer> knownIndexes) implements ClientReply {

  @Override
  public MessageType getType() {
    return MessageType.ID_LOOKUP_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeIntList(knownIndexes);
  }

  public static IdLookupReply decode(Decoder in) {
    return new IdLookupReply(in.readLong(), in.readIntList());
  }
}
