package io.leglock.runtime.control;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * Asks a coordinator node for the version of its config.
 *
 * @param nonce identifies this start of the sender, on whose clock {@code sentNs} is
 * @param token a gateway's service token, or empty from a node or a venue
 */
record ConfigPoll(long nonce, long sentNs, boolean requestsText, String token)
    implements Encodable {
  /**
   * The answer, which repeats {@code nonce} and {@code sentNs}.
   *
   * @param text a {@link ConfigRecord}, or empty if none was requested
   */
  record Reply(long nonce, long sentNs, ConfigVersion version, boolean isCaughtUp, String text)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.writeFixedLong(nonce)
          .writeLong(sentNs)
          .write(version)
          .writeBoolean(isCaughtUp)
          .writeString(text);
    }

    static Reply decode(Decoder in) {
      return new Reply(
          in.readFixedLong(),
          in.readLong(),
          ConfigVersion.decode(in),
          in.readBoolean(),
          in.readString());
    }
  }

  @Override
  public void encode(Encoder out) {
    out.writeFixedLong(nonce).writeLong(sentNs).writeBoolean(requestsText).writeString(token);
  }

  static ConfigPoll decode(Decoder in) {
    return new ConfigPoll(in.readFixedLong(), in.readLong(), in.readBoolean(), in.readString());
  }
}
