package io.leglock.protocol.cluster;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** Where a process listens. Lane {@code n} of a coordinator node listens on {@code port + n}. */
public record Endpoint(String host, int port) implements Encodable {
  @Override
  public String toString() {
    return host + ":" + port;
  }

  @Override
  public void encode(Encoder out) {
    out.writeString(host).writeInt(port);
  }

  public static Endpoint decode(Decoder in) {
    return new Endpoint(in.readString(), in.readInt());
  }
}
