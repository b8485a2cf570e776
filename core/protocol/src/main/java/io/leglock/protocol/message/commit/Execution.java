package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * Shard to venue: COMMIT is the logged outcome. It carries the venue's fills, so that a ledger that
 * lost the lock can restore the trade. The venue answers {@link Resolved}.
 */
public record Execution(int shard, long sequence, VenueOrder order, List<Fill> fills)
    implements GroupMessage {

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
