package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * The settings of a venue that the lease rule uses.
 *
 * @param lockTtlMs the TTL that the venue grants to new locks, or {@link #CLUSTER_TTL}
 * @param minOneWayDelayMicros the operator's statement that no message between a coordinator node
 *     and the venue is faster, in either direction
 */
public record LeaseTerms(int lockTtlMs, int minOneWayDelayMicros) implements Encodable {
  /** The venue grants the TTL that each RESERVE asks for. */
  public static final int CLUSTER_TTL = 0;

  public static final LeaseTerms DEFAULT = new LeaseTerms(CLUSTER_TTL, 0);

  /** Returns the TTL of a lock for which the venue stated {@code grantedTtlMs}. */
  public static int resolveTtlMs(int grantedTtlMs, int clusterTtlMs) {
    return grantedTtlMs == CLUSTER_TTL ? clusterTtlMs : grantedTtlMs;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(lockTtlMs).writeInt(minOneWayDelayMicros);
  }

  public static LeaseTerms decode(Decoder in) {
    return new LeaseTerms(in.readInt(), in.readInt());
  }
}
