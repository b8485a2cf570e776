package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** The value that a group's Paxos instance chooses. */
public enum Verdict implements Encodable {
  COMMIT,
  ABORT;

  private static final Verdict[] VALUES = values();

  @Override
  public void encode(Encoder out) {
    out.writeEnum(this);
  }

  public static Verdict decode(Decoder in) {
    return in.readEnum(VALUES);
  }
}
