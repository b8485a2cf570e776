package io.leglock.consensus.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** A log entry: state machine {@code data}, a {@code membership}, or neither at a term's start. */
public @SuppressWarnings("ArrayRecordComponent") record Entry(
    int term, long index, byte @Nullable [] data, @Nullable Membership membership)
    implements Encodable {
  private static final int OVERHEAD_BYTES = 64;

  public LogPosition getPosition() {
    return new LogPosition(term, index);
  }

  /** Returns the approximate size in memory. */
  public int getSizeBytes() {
    return OVERHEAD_BYTES + (data == null ? 0 : data.length);
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(term).writeLong(index).writeBoolean(data != null);
    if (data != null) {
      out.writeBytes(data);
    }
    out.writeNullable(membership);
  }

  public static Entry decode(Decoder in) {
    return new Entry(
        in.readInt(),
        in.readLong(),
        in.readBoolean() ? in.readBytes() : null,
        in.readNullable(Membership::decode));
  }
}
