package io.leglock.consensus.log;

import io.leglock.consensus.Replica;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** The term and index of an entry, ordered as Raft orders logs in an election. */
public record LogPosition(int term, long index) implements Encodable {
  /** The end of an empty log. Index 1 stands for the initial membership. */
  public static final LogPosition ORIGIN = new LogPosition(0, Replica.EMPTY_LOG_INDEX);

  public boolean isBefore(LogPosition other) {
    return term != other.term ? term < other.term : index < other.index;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(term).writeLong(index);
  }

  public static LogPosition decode(Decoder in) {
    return new LogPosition(in.readInt(), in.readLong());
  }
}
