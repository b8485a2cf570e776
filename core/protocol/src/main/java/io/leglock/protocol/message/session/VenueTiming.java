package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.GroupKeyLayout;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.metrics.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Says where a venue spent the time of its next answer about a {@linkplain Stage#isSampled sampled}
 * group. It is optional, and affects only metrics.
 *
 * @param injectedNs the simulated latency, in both directions
 * @param engineNs the wait for the engine's thread and for liquidity
 */
public record VenueTiming(int shard, long sequence, long injectedNs, long engineNs, long fsyncNs)
    implements ShardMessage {
  /** Returns {@code message} if it is a vote or an acknowledgement of a sampled group. */
  public static @Nullable GroupMessage findSampledAnswer(Message message) {
    GroupMessage answer = message.asGroupMessage();
    return answer != null
            && Stage.isSampled(answer.sequence())
            && (answer.getType() == MessageType.VOTE || answer.getType() == MessageType.RESOLVED)
        ? answer
        : null;
  }

  @Override
  public MessageType getType() {
    return MessageType.VENUE_TIMING;
  }

  @Override
  public void encode(Encoder out) {
    GroupKeyLayout.writeHeader(out, GroupKeyLayout.BYTES, shard, sequence);
    out.writeLong(injectedNs).writeLong(engineNs).writeLong(fsyncNs);
  }

  public static VenueTiming decode(Decoder in) {
    int offset = GroupKeyLayout.skipHeader(in, GroupKeyLayout.BYTES);
    return new VenueTiming(
        GroupKeyLayout.getShard(in.getBuffer(), offset),
        GroupKeyLayout.getSequence(in.getBuffer(), offset),
        in.readLong(),
        in.readLong(),
        in.readLong());
  }
}
