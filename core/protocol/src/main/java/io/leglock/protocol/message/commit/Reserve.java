package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.IdLayout;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.LegLayout;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * Shard to venue: lock {@code order} and answer with a {@link Vote}. {@code venues} lists every
 * participant.
 *
 * @param sentMs the leader's monotonic clock, whose origin is arbitrary
 * @param leaseLeftMs how long after {@code sentMs} a yes vote can still lead to COMMIT, rounded up.
 *     It affects only whether the venue waits or refuses.
 */
public record Reserve(
    int shard,
    long sequence,
    VenueOrder order,
    int ttlMs,
    long sentMs,
    int leaseLeftMs,
    List<Integer> venues)
    implements GroupMessage {
  public static final int MIN_TTL_MS = 5;
  public static final int MAX_TTL_MS = 60_000;

  @Override
  public MessageType getType() {
    return MessageType.RESERVE;
  }

  @Override
  public void encode(Encoder out) {
    ReserveView.writeHeader(
        out, shard, sequence, ttlMs, sentMs, leaseLeftMs, computeLegMask(), venues.size());
    IdLayout.writeId(out, order.id());
    order.legs().forEach(leg -> LegLayout.writeLeg(out, leg.leg()));
    venues.forEach(venue -> ReserveView.writeVenue(out, venue));
  }

  private int computeLegMask() {
    int legMask = 0;
    for (IndexedLeg leg : order.legs()) {
      if (leg.index() < 0 || leg.index() >= Short.SIZE || legMask >>> leg.index() != 0) {
        throw new IllegalArgumentException(
            "the leg indexes of " + order + " must ascend from 0 to " + (Short.SIZE - 1));
      }
      legMask |= 1 << leg.index();
    }
    return legMask;
  }

  public static Reserve decode(Decoder in) {
    return new ReserveView().wrap(in).toRecord();
  }
}
