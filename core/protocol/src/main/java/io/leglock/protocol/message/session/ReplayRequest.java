package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;

/**
 * Venue to shard, after each start: asks for its committed groups at or above {@code watermark}.
 *
 * @param incarnation random for each venue process, and echoed to prove that a page is fresh
 * @param position {@link #FIRST_PAGE}, then the previous page's {@code nextPosition}
 */
public record ReplayRequest(int shard, long incarnation, long watermark, long position)
    implements ShardMessage {
  public static final long FIRST_PAGE = -1;

  @Override
  public MessageType getType() {
    return MessageType.REPLAY_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(incarnation).writeLong(watermark).writeLong(position);
  }

  public static ReplayRequest decode(Decoder in) {
    return new ReplayRequest(in.readInt(), in.readLong(), in.readLong(), in.readLong());
  }
}
