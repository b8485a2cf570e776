package io.leglock.runtime.config.replication;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** The process or file {@code source} has held {@code version}. */
public record ReportedConfigVersion(String source, ConfigVersion version) implements Encodable {
  public String formatText() {
    return source + " has " + version.formatText();
  }

  @Override
  public void encode(Encoder out) {
    out.writeString(source).write(version);
  }

  static ReportedConfigVersion decode(Decoder in) {
    return new ReportedConfigVersion(in.readString(), ConfigVersion.decode(in));
  }
}
