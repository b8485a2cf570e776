package io.leglock.runtime.control;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.NameFormat;
import java.util.BitSet;

/**
 * Asks a coordinator node for the version of its config, and for its lease.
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
   * @param editChecksum see {@link EditFollower}
   * @param leaseNs what remains of the node's {@link ConfigLease} on {@code version}
   * @param verifiedVenues see {@link VenueReports}
   * @param placedShards see {@link MoveTracker}
   * @param silentNodes see {@link SilenceDetector}
   * @param isReceiverDeparted whether the receiver is a departed node, which gets no text
   * @param text a {@link ConfigRecord}, or empty if none was requested
   */
  record Reply(
      long nonce,
      long sentNs,
      ConfigVersion version,
      int editChecksum,
      ConfigEvidence evidence,
      long leaseNs,
      BitSet verifiedVenues,
      BitSet placedShards,
      BitSet silentNodes,
      boolean areMovesFinished,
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
          .writeLong(leaseNs)
          .writeBytes(verifiedVenues.toByteArray())
          .writeBytes(placedShards.toByteArray())
          .writeBytes(silentNodes.toByteArray())
          .writeBoolean(areMovesFinished)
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
          in.readLong(),
          BitSet.valueOf(in.readBytes()),
          BitSet.valueOf(in.readBytes()),
          BitSet.valueOf(in.readBytes()),
          in.readBoolean(),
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
