package io.leglock.protocol.message.path;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** The answered probes of one path. */
public record RoundTrips(int count, int minMicros, int meanMicros) implements Encodable {
  public static final RoundTrips NONE = new RoundTrips(0, 0, 0);

  public RoundTrips withSample(int micros) {
    return new RoundTrips(
        count + 1,
        count == 0 ? micros : Math.min(minMicros, micros),
        meanMicros + (micros - meanMicros) / (count + 1));
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(count).writeInt(minMicros).writeInt(meanMicros);
  }

  public static RoundTrips decode(Decoder in) {
    return new RoundTrips(in.readInt(), in.readInt(), in.readInt());
  }
}
