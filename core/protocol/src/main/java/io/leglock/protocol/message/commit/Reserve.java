package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.IdLayout;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.LegLayout;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.paxos.Witnesses;
import java.util.List;

/**
 * Shard to venue: lock {@code order} and answer with a {@link Vote}. {@code venues} lists every
 * participant.
 *
 * @param ttlMs the cluster's TTL, which applies unless the venue grants its own
 * @param earliestArrivalNs a time that the leader's monotonic clock has reached when this message
 *     arrives: that of the sending, plus the venue's minimum one-way delay
 * @param leaseLeftMs how long after {@code earliestArrivalNs} a yes vote can still lead to COMMIT,
 *     rounded up. It affects only whether the venue waits or refuses.
 * @param clockId only the times of RESERVEs with the same value are comparable
 * @param witness of a group on one venue, as {@link Witnesses} numbers it
 */
public record Reserve(
    int shard,
    long sequence,
    VenueOrder order,
    int ttlMs,
    long earliestArrivalNs,
    int leaseLeftMs,
    List<Integer> venues,
    long clockId,
    int witness)
    implements GroupMessage {
  public static final int MIN_TTL_MS = 5;
  public static final int MAX_TTL_MS = 60_000;

  /** Creates a RESERVE of a sender that has only one clock. */
  public Reserve(
      int shard,
      long sequence,
      VenueOrder order,
      int ttlMs,
      long earliestArrivalNs,
      int leaseLeftMs,
      List<Integer> venues) {
    this(shard, sequence, order, ttlMs, earliestArrivalNs, leaseLeftMs, venues, /* clockId= */ 0);
  }

  /** Creates a RESERVE whose group has the default witness, if it needs one. */
  public Reserve(
      int shard,
      long sequence,
      VenueOrder order,
      int ttlMs,
      long earliestArrivalNs,
      int leaseLeftMs,
      List<Integer> venues,
      long clockId) {
    this(
        shard,
        sequence,
        order,
        ttlMs,
        earliestArrivalNs,
        leaseLeftMs,
        venues,
        clockId,
        Witnesses.DEFAULT);
  }

  @Override
  public MessageType getType() {
    return MessageType.RESERVE;
  }

  @Override
  public void encode(Encoder out) {
    ReserveView.writeHeader(
        out,
        shard,
        sequence,
        ttlMs,
        earliestArrivalNs,
        leaseLeftMs,
        clockId,
        computeLegMask(),
        venues.size(),
        witness);
    IdLayout.writeId(out, order.id());
    order.legs().forEach(leg -> LegLayout.writeLeg(out, leg.leg()));
    venues.forEach(venue -> ReserveView.writeVenue(out, venue));
    ReserveView.writeWitness(out, witness);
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
