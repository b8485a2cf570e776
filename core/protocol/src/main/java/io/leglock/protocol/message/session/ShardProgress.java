package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * How much of a shard's history one venue has seen.
 *
 * @param nextSequence the venue knows of no group at or above this sequence number
 * @param watermark the highest watermark that the venue has applied, or its lowest pending group.
 *     It also passes each of the logon's {@link Logon#undecidedSequences} that the venue has
 *     executed, and each undecided or pending group of the logon that the venue has forgotten.
 */
public record ShardProgress(long nextSequence, long watermark) implements Encodable {
  public static final ShardProgress NONE = new ShardProgress(0, 0);

  @Override
  public void encode(Encoder out) {
    out.writeLong(nextSequence).writeLong(watermark);
  }

  public static ShardProgress decode(Decoder in) {
    return new ShardProgress(in.readLong(), in.readLong());
  }
}
