package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.metrics.Stage;

/**
 * Precedes the outcome of a {@linkplain Stage#isSampled sampled} group, and says how long the
 * leader held it. It affects only metrics.
 */
public record LeaderTiming(long requestId, long durationNs) implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.LEADER_TIMING;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeLong(durationNs);
  }

  public static LeaderTiming decode(Decoder in) {
    return new LeaderTiming(in.readLong(), in.readLong());
  }
}
