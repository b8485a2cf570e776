package io.leglock.runtime.config.replication;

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
 * @param reported a version that the sender knows of and lacks, or else its own
 */
public record ConfigPoll(
    long nonce, long sentNs, boolean requestsText, String token, ReportedConfigVersion reported)
    implements Encodable {
  /**
   * The answer, which repeats {@code nonce} and {@code sentNs}.
   *
   * @param editChecksum see {@link EditFollower}
   * @param leaseNs what remains of the node's {@link ConfigLease} on {@code version}
   * @param verifiedVenues see the config log's {@code VenueReports}
   * @param placedShards see the config log's {@code MoveTracker}
   * @param silentNodes see the config log's {@code SilenceDetector}
   * @param isReceiverRemoved whether the receiver is a removed node, which gets no text
   * @param text a {@link ConfigRecord}, or empty if none was requested
   */
  public record Reply(
      long nonce,
      long sentNs,
      ConfigVersion version,
      int editChecksum,
      ReportedConfigVersion reported,
      long leaseNs,
      BitSet verifiedVenues,
      BitSet placedShards,
      BitSet silentNodes,
      boolean areMovesFinished,
      boolean isReceiverRemoved,
      String text)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.writeFixedLong(nonce)
          .writeLong(sentNs)
          .write(version)
          .writeInt(editChecksum)
          .write(reported)
          .writeLong(leaseNs)
          .writeBytes(verifiedVenues.toByteArray())
          .writeBytes(placedShards.toByteArray())
          .writeBytes(silentNodes.toByteArray())
          .writeBoolean(areMovesFinished)
          .writeBoolean(isReceiverRemoved)
          .writeString(text);
    }

    public static Reply decode(Decoder in) {
      return new Reply(
          in.readFixedLong(),
          in.readLong(),
          ConfigVersion.decode(in),
          in.readInt(),
          ReportedConfigVersion.decode(in),
          in.readLong(),
          BitSet.valueOf(in.readBytes()),
          BitSet.valueOf(in.readBytes()),
          BitSet.valueOf(in.readBytes()),
          in.readBoolean(),
          in.readBoolean(),
          in.readString());
    }
  }

  /** Returns whether {@code reported} is the version of {@code node}, and not one that it lacks. */
  public boolean hasVersionOf(int node) {
    return reported.source().equals(NameFormat.COORDINATOR.format(node));
  }

  @Override
  public void encode(Encoder out) {
    out.writeFixedLong(nonce)
        .writeLong(sentNs)
        .writeBoolean(requestsText)
        .writeString(token)
        .write(reported);
  }

  public static ConfigPoll decode(Decoder in) {
    return new ConfigPoll(
        in.readFixedLong(),
        in.readLong(),
        in.readBoolean(),
        in.readString(),
        ReportedConfigVersion.decode(in));
  }
}
