package io.leglock.protocol.paxos;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.Comparator;

/**
 * A Paxos ballot. {@code incarnation} is random for each venue process, so a venue that restarts on
 * an old disk does not reuse a ballot.
 */
public record Ballot(int round, int venue, long incarnation)
    implements Encodable, Comparable<Ballot> {
  /** The ballot of the shard's two-phase commit. Venues start at round 1. */
  public static final Ballot ZERO = new Ballot(0, 0, 0);

  private static final Comparator<Ballot> ORDER =
      Comparator.comparingInt(Ballot::round)
          .thenComparingInt(Ballot::venue)
          .thenComparingLong(Ballot::incarnation);

  @Override
  public int compareTo(Ballot other) {
    return ORDER.compare(this, other);
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(round).writeInt(venue).writeLong(incarnation);
  }

  public static Ballot decode(Decoder in) {
    return new Ballot(in.readInt(), in.readInt(), in.readLong());
  }
}
