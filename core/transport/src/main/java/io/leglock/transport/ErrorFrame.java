package io.leglock.transport;

import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** The body of an ERROR frame. Every version can read its text. */
record ErrorFrame(String text, ConnectionRefusal reason) implements Encodable {
  private static final ConnectionRefusal[] REASONS = ConnectionRefusal.values();

  static ErrorFrame of(LinkError error, String detail) {
    return new ErrorFrame(
        "%s: %.250s".formatted(error.getLabel(), detail),
        switch (error) {
          case WRONG_VERSION -> ConnectionRefusal.INCOMPATIBLE_VERSION;
          case TOO_MANY_CONNECTIONS -> ConnectionRefusal.TOO_MANY_CONNECTIONS;
          case TLS_FAILURE -> ConnectionRefusal.TLS_FAILURE;
          default -> ConnectionRefusal.OTHER;
        });
  }

  @Override
  public void encode(Encoder out) {
    out.writeString(text).writeEnum(reason);
  }

  /** Only a peer that predates version ranges omits the reason. An unknown reason is OTHER. */
  static ErrorFrame decode(Decoder in) {
    String text = in.readString();
    if (!in.hasRemaining()) {
      VersionRange peer = new VersionRange(1, VersionRange.LAST_VERSION_WITHOUT_RANGE);
      return of(
          LinkError.WRONG_VERSION, VersionRange.describeMismatch(VersionRange.SUPPORTED, peer));
    }
    int code = in.readInt();
    return new ErrorFrame(text, code < REASONS.length ? REASONS[code] : ConnectionRefusal.OTHER);
  }
}
