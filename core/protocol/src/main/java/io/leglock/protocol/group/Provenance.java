package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;

/**
 * When a group was decided, and which submission began its group.
 *
 * @param decidedAtMs Unix time on the clock of the shard's leader
 */
public record Provenance(long decidedAtMs, Submitter submitter) implements Encodable {
  /** Precedes a provenance. An outcome without one starts with 0 or 1. */
  static final int TAG = 2;

  /** Writes what {@link #encode} would, given an encoded {@code submitter}. */
  public static Encoder writeParts(Encoder out, long decidedAtMs, Encoded<Submitter> submitter) {
    return submitter.copyTo(out.writeInt(TAG).writeLong(decidedAtMs));
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(TAG).writeLong(decidedAtMs).write(submitter);
  }

  static Provenance decodeAfterTag(Decoder in) {
    return new Provenance(in.readLong(), Submitter.decode(in));
  }
}
