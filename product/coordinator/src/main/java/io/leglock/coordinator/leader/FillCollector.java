package io.leglock.coordinator.leader;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.commit.VoteView;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Turns the fills of a group's votes into its outcome. Each fill is encoded once, as the archive
 * stores it, and is then only copied. Until the last vote, the row holds a segment for each leg:
 *
 * <pre>
 * legIndex  byteCount  the fills  fillCount
 * </pre>
 */
final class FillCollector {
  private static final int MAX_CACHED_UNITS = 4_096;

  private final Encoder scratch = new Encoder();
  private final Decoder in = new Decoder(new byte[0]);
  private final int[] offsetByLeg = new int[Group.MAX_LEG_COUNT];
  private final int[] lengthByLeg = new int[Group.MAX_LEG_COUNT];

  /** Encoding a decimal allocates. */
  @SuppressWarnings("IdentityHashMapUsage")
  private final Map<Units, byte[]> suffixByUnits = new IdentityHashMap<>();

  /** Returns the segments of a valid {@code vote}, which are valid until the next call. */
  Encoder encodeSegments(GroupView terms, int legMask, VoteView vote, Markets markets) {
    scratch.clear();
    byte[] fills = vote.getFillBuffer();
    int fillsEnd = vote.getFillsOffset() + vote.getFillCount() * FillLayout.BYTES;
    for (int mask = legMask; mask != 0; mask &= mask - 1) {
      int legIndex = Integer.numberOfTrailingZeros(mask);
      // The units are logged, so no replica reads its own markets to store an outcome.
      byte[] suffix = getSuffix(markets.getInstrument(terms, legIndex).contract().units());
      int start = scratch.writeInt(legIndex).startLengthPrefix();
      int fillCount = 0;
      for (int offset = vote.getFillsOffset(); offset < fillsEnd; offset += FillLayout.BYTES) {
        if (FillLayout.getLegIndex(fills, offset) == legIndex) {
          Fill.writeFields(
              scratch,
              legIndex,
              FillLayout.getQuantity(fills, offset),
              FillLayout.getPriceTicks(fills, offset),
              suffix);
          fillCount++;
        }
      }
      scratch.finishLengthPrefix(start).writeInt(fillCount);
    }
    return scratch;
  }

  private byte[] getSuffix(Units units) {

    if (suffixByUnits.size() >= MAX_CACHED_UNITS) {
      suffixByUnits.clear();
    }
    return suffixByUnits.computeIfAbsent(units, Fill::encodeSuffix);
  }

  /** Writes the COMMIT {@link Outcome} of a group that has all its votes, in the order of legs. */
  void writeOutcome(LeaderGroupState group, Encoder out) {
    int legCount = 0;
    int fillCount = 0;
    for (group.readFills(in); in.hasRemaining(); legCount++) {
      int legIndex = in.readInt();
      lengthByLeg[legIndex] = in.readInt();
      offsetByLeg[legIndex] = in.skipBytes(lengthByLeg[legIndex]);
      fillCount += in.readInt();
    }
    Outcome.writeHeader(out, null, fillCount);
    for (int legIndex = 0; legIndex < legCount; legIndex++) {
      out.writeRaw(in.getBuffer(), offsetByLeg[legIndex], lengthByLeg[legIndex]);
    }
  }

  /** Returns a {@link FillLayout} for each fill of {@code group}, valid until the next call. */
  Encoder decodeFills(LeaderGroupState group) {
    scratch.clear();
    for (group.readFills(in); in.hasRemaining(); in.readInt()) {
      in.readInt();
      for (int end = in.readInt() + in.getPosition(); in.getPosition() < end; ) {
        Fill.decodeToLayout(in, scratch);
      }
    }
    return scratch;
  }
}
