package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * When a group was decided, and which submission began its group.
 *
 * @param decidedAtMs Unix time on the clock of the shard's leader
 */
public record Provenance(long decidedAtMs, Submitter submitter) implements Encodable {
  /** Precedes a provenance. An outcome without one starts with 0 or 1. */
  static final int TAG = 2;

  /** Writes what precedes the submitter. */
  public static Encoder writeHeader(Encoder out, long decidedAtMs) {
    return out.writeInt(TAG).writeLong(decidedAtMs);
  }

  @Override
  public void encode(Encoder out) {
    writeHeader(out, decidedAtMs).write(submitter);
  }

  static Provenance decodeAfterTag(Decoder in) {
    return new Provenance(in.readLong(), Submitter.decode(in));
  }
}
