package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.MessageType;
import java.util.ArrayList;
import java.util.List;

/**
 * Shard to venue: COMMIT is the logged outcome. It carries the venue's fills, so that a ledger that
 * lost the lock can restore the trade. The venue answers {@link Resolved}.
 */
public record Execution(int shard, long sequence, VenueOrder order, List<Fill> fills)
    implements GroupMessage {

  /** Returns the part of a committed group that {@code venue} executes. */
  public static Execution of(int shard, FinalGroup stored, int venue) {
    Provenance provenance = stored.outcome().provenance();
    Submitter submitter = provenance == null ? Submitter.UNKNOWN : provenance.submitter();
    List<IndexedLeg> legs = new ArrayList<>();
    List<Fill> fills = new ArrayList<>();
    for (IndexedLeg leg : stored.group().toVenueOrder(venue).legs()) {
      int index = submitter.toSubmittedLegIndex(leg.index());
      legs.add(new IndexedLeg(index, leg.leg()));
      for (Fill fill : stored.outcome().fills()) {
        if (fill.legIndex() == leg.index()) {
          fills.add(new Fill(index, fill.quantity(), fill.priceTicks(), fill.units()));
        }
      }
    }
    return new Execution(
        shard, stored.sequence(), new VenueOrder(stored.group().id(), legs), fills);
  }

  @Override
  public MessageType getType() {
    return MessageType.EXECUTION;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence).write(order).writeList(fills);
  }

  public static Execution decode(Decoder in) {
    return new Execution(
        in.readInt(), in.readLong(), VenueOrder.decode(in), in.readList(Fill::decode));
  }
}
