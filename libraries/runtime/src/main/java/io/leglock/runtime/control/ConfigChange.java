package io.leglock.runtime.control;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * Who created a revision, when, and what it changed.
 *
 * @param author the name of an admin token, or {@link #FILE_AUTHOR}
 * @param time ISO 8601, by the clock of the config log's leader
 */
public record ConfigChange(long revision, String author, String time, String description)
    implements Encodable {
  /** The author of the first committed revision. No token name has parentheses. */
  static final String FILE_AUTHOR = "(cluster.yaml)";

  @Override
  public void encode(Encoder out) {
    out.writeLong(revision).writeString(author).writeString(time).writeString(description);
  }

  static ConfigChange decode(Decoder in) {
    return new ConfigChange(in.readLong(), in.readString(), in.readString(), in.readString());
  }
}
