package io.leglock.runtime.control;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.BitSet;

/**
 * Asks a coordinator node for the version of its config.
 *
 * @param nonce identifies this start of the sender, on whose clock {@code sentNs} is
 * @param token a gateway's service token, or empty from a node or a venue
 * @param evidence a version that the sender knows of and lacks, or else its own
 */
record ConfigPoll(
    long nonce, long sentNs, boolean requestsText, String token, ConfigEvidence evidence)
    implements Encodable {
  /**
   * The answer, which repeats {@code nonce} and {@code sentNs}.
   *
   * @param verifiedVenues see {@link VenueReports}
   * @param text a {@link ConfigRecord}, or empty if none was requested
   */
  record Reply(
      long nonce,
      long sentNs,
      ConfigVersion version,
      ConfigEvidence evidence,
      boolean isCaughtUp,
      BitSet verifiedVenues,
      String text)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.writeFixedLong(nonce)
          .writeLong(sentNs)
          .write(version)
          .write(evidence)
          .writeBoolean(isCaughtUp)
          .writeBytes(verifiedVenues.toByteArray())
          .writeString(text);
    }

    static Reply decode(Decoder in) {
      return new Reply(
          in.readFixedLong(),
          in.readLong(),
          ConfigVersion.decode(in),
          ConfigEvidence.decode(in),
          in.readBoolean(),
          BitSet.valueOf(in.readBytes()),
          in.readString());
    }
  }

  @Override
  public void encode(Encoder out) {
    out.writeFixedLong(nonce)
        .writeLong(sentNs)
        .writeBoolean(requestsText)
        .writeString(token)
        .write(evidence);
  }

  static ConfigPoll decode(Decoder in) {
    return new ConfigPoll(
        in.readFixedLong(),
        in.readLong(),
        in.readBoolean(),
        in.readString(),
        ConfigEvidence.decode(in));
  }
}
