package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.message.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Venue to shard: yes with the locked {@code fills} if {@code refusal} is null, and otherwise no. A
 * no vote permits an ABORT decision, but is not an outcome.
 *
 * @param inputDelayMs how long messages now wait for the venue's thread, which paces admission
 */
public record Vote(
    int shard, long sequence, @Nullable AbortReason refusal, List<Fill> fills, int inputDelayMs)
    implements GroupMessage {
  public Vote(int shard, long sequence, @Nullable AbortReason refusal, List<Fill> fills) {
    this(shard, sequence, refusal, fills, /* inputDelayMs= */ 0);
  }

  @Override
  public MessageType getType() {
    return MessageType.VOTE;
  }

  @Override
  public void encode(Encoder out) {
    Encoder fillBytes = new Encoder();
    FillLayout.writeFills(fillBytes, fills);
    new VoteView()
        .set(shard, sequence, refusal, inputDelayMs)
        .setFills(fillBytes.getBuffer(), 0, fills.size())
        .encode(out);
  }

  public static Vote decode(Decoder in) {
    return new VoteView().wrap(in).toRecord();
  }
}
