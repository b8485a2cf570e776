package io.leglock.runtime.control;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.NameFormat;
import java.util.BitSet;

/**
 * Asks a coordinator node for the version of its config.
 *
 * @param nonce identifies this start of the sender, on whose clock {@code sentNs} is
 * @param token a gateway's service token, or empty from a node or a venue
 * @param evidence a version that the sender knows of and lacks, or else its own
 * @param placedGroups see {@link MoveProgress}
 */
record ConfigPoll(
    long nonce,
    long sentNs,
    boolean requestsText,
    String token,
    ConfigEvidence evidence,
    BitSet placedGroups)
    implements Encodable {
  /**
   * The answer, which repeats {@code nonce} and {@code sentNs}.
   *
   * @param editChecksum see {@link EditFollower}
   * @param verifiedVenues see {@link VenueReports}
   * @param isReceiverDeparted whether the receiver is a departed node, which gets no text
   * @param text a {@link ConfigRecord}, or empty if none was requested
   */
  record Reply(
      long nonce,
      long sentNs,
      ConfigVersion version,
      int editChecksum,
      ConfigEvidence evidence,
      boolean isCaughtUp,
      BitSet verifiedVenues,
      BitSet placedGroups,
      boolean isReceiverDeparted,
      String text)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.writeFixedLong(nonce)
          .writeLong(sentNs)
          .write(version)
          .writeInt(editChecksum)
          .write(evidence)
          .writeBoolean(isCaughtUp)
          .writeBytes(verifiedVenues.toByteArray())
          .writeBytes(placedGroups.toByteArray())
          .writeBoolean(isReceiverDeparted)
          .writeString(text);
    }

    static Reply decode(Decoder in) {
      return new Reply(
          in.readFixedLong(),
          in.readLong(),
          ConfigVersion.decode(in),
          in.readInt(),
          ConfigEvidence.decode(in),
          in.readBoolean(),
          BitSet.valueOf(in.readBytes()),
          BitSet.valueOf(in.readBytes()),
          in.readBoolean(),
          in.readString());
    }
  }

  /** Returns whether {@code evidence} is the version of {@code node}, and not one that it lacks. */
  boolean hasVersionOf(int node) {
    return evidence.source().equals(NameFormat.COORDINATOR.format(node));
  }

  @Override
  public void encode(Encoder out) {
    out.writeFixedLong(nonce)
        .writeLong(sentNs)
        .writeBoolean(requestsText)
        .writeString(token)
        .write(evidence)
        .writeBytes(placedGroups.toByteArray());
  }

  static ConfigPoll decode(Decoder in) {
    return new ConfigPoll(
        in.readFixedLong(),
        in.readLong(),
        in.readBoolean(),
        in.readString(),
        ConfigEvidence.decode(in),
        BitSet.valueOf(in.readBytes()));
  }
}
