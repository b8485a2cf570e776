package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.MessageType;

/**
 * The sender's durable outcome, which the receiver adopts and never answers.
 *
 * @param epoch from a venue, the highest shard epoch that this process has seen. The shard counts
 *     an execution as acknowledged only in its current epoch, because the disk of an earlier
 *     process may be gone.
 */
public record Resolved(int shard, long sequence, Verdict verdict, long epoch)
    implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.RESOLVED;
  }

  @Override
  public void encode(Encoder out) {
    new ResolvedView().set(shard, sequence, verdict, epoch).encode(out);
  }

  public static Resolved decode(Decoder in) {
    return new ResolvedView().wrap(in).toRecord();
  }
}
