package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** A term of a shard, and the first sequence number that its leader could assign. */
public record TermStart(int term, long sequence) implements Encodable {
  public static final TermStart NONE = new TermStart(0, 0);

  /** No term {@link #follows} it. */
  public static final TermStart UNBOUNDED = new TermStart(Integer.MAX_VALUE, 0);

  /**
   * Returns whether this term came after {@code other}. A higher term with a lower sequence number
   * did not: it precedes a recovery, after which the terms can start again.
   */
  public boolean follows(TermStart other) {
    return term > other.term && sequence >= other.sequence;
  }

  /** Orders by sequence number and then by term, which also holds across a recovery. */
  public boolean isBefore(TermStart other) {
    return sequence < other.sequence || (sequence == other.sequence && term < other.term);
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(term).writeLong(sequence);
  }

  public static TermStart decode(Decoder in) {
    return new TermStart(in.readInt(), in.readLong());
  }
}
