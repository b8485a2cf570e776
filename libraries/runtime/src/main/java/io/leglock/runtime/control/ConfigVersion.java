package io.leglock.runtime.control;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * Orders configs. One that was only read from {@code cluster.yaml} is not committed, and is older
 * than every committed one, whatever revision the file claims.
 */
record ConfigVersion(boolean isCommitted, long revision) implements Encodable {
  boolean isNewerThan(ConfigVersion other) {
    return isCommitted == other.isCommitted ? revision > other.revision : isCommitted;
  }

  @Override
  public void encode(Encoder out) {
    out.writeBoolean(isCommitted).writeLong(revision);
  }

  static ConfigVersion decode(Decoder in) {
    return new ConfigVersion(in.readBoolean(), in.readLong());
  }
}
