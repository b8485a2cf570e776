package io.leglock.transport;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;

/**
 * The wire versions that one end of a connection speaks. It starts every handshake, and its bytes
 * never change.
 */
record VersionRange(int min, int max) implements Encodable {
  static final VersionRange SUPPORTED = new VersionRange(7, 7);

  /** A handshake of this or an earlier version starts with one version, not a range. */
  static final int LAST_VERSION_WITHOUT_RANGE = 6;

  /**
   * Returns the highest version in both ranges.
   *
   * @throws LinkException if there is none
   */
  int negotiateVersion(VersionRange peer) {
    int version = Math.min(max, peer.max);
    if (version < Math.max(min, peer.min)) {
      throw new LinkException(LinkError.WRONG_VERSION, describeMismatch(peer, this));
    }
    return version;
  }

  static String describeMismatch(VersionRange dialer, VersionRange acceptor) {
    return "the connecting side speaks wire %s, and the listening side %s: upgrade Leglock on the %s side"
        .formatted(dialer, acceptor, dialer.max < acceptor.max ? "connecting" : "listening");
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(max).writeInt(min);
  }

  static VersionRange decode(Decoder in) {
    int max = in.readInt();
    int min = max <= LAST_VERSION_WITHOUT_RANGE ? max : in.readInt();
    if (min > max) {
      throw new MalformedDataException("minimum version " + min + " exceeds maximum " + max);
    }
    return new VersionRange(min, max);
  }

  @Override
  public String toString() {
    return min == max ? "version " + min : "versions " + min + " to " + max;
  }
}
