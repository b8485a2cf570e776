package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * The request is durable and applied, after which {@code halts} are the shard's switches that are
 * on and that the caller may read.
 *
 * @param assignedHaltId the ID that this shard gave the call that an {@code ON} or {@code READ}
 *     request names, and else 0
 * @param isConfirmed false if no venue has stored evidence of an "on", which a rollback of every
 *     replica can then lose unnoticed
 */
public record HaltReply(
    long requestId,
    List<Halt> halts,
    List<HaltChange> history,
    long assignedHaltId,
    boolean isConfirmed,
    List<HaltOwner> owners)
    implements ClientReply {
  public HaltReply(long requestId, List<Halt> halts, List<HaltChange> history) {
    this(requestId, halts, history, /* assignedHaltId= */ 0);
  }

  public HaltReply(
      long requestId, List<Halt> halts, List<HaltChange> history, long assignedHaltId) {
    this(requestId, halts, history, assignedHaltId, /* isConfirmed= */ true, List.of());
  }

  @Override
  public MessageType getType() {
    return MessageType.HALT_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId)
        .writeList(halts)
        .writeList(history)
        .writeLong(assignedHaltId)
        .writeBoolean(isConfirmed)
        .writeList(owners);
  }

  public static HaltReply decode(Decoder in) {
    return new HaltReply(
        in.readLong(),
        in.readList(Halt::decode),
        in.readList(HaltChange::decode),
        in.readLong(),
        in.readBoolean(),
        in.readList(HaltOwner::decode));
  }
}
