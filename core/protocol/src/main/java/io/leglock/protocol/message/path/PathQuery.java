package io.leglock.protocol.message.path;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import java.util.List;

/**
 * A leader asks a replica for one more round of probes, and for its {@link PathReport}.
 *
 * @param timedVenues the venues that every round probes. Any other is probed until it answers.
 */
public record PathQuery(int shard, long surveyId, List<Integer> timedVenues)
    implements ShardMessage {

  @Override
  public MessageType getType() {
    return MessageType.PATH_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeFixedLong(surveyId).writeIntList(timedVenues);
  }

  public static PathQuery decode(Decoder in) {
    return new PathQuery(in.readInt(), in.readFixedLong(), in.readIntList());
  }
}
