package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.message.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Venue to shard: yes with the locked {@code fills} if {@code refusal} is null, and otherwise no. A
 * no vote permits an ABORT decision, but is not an outcome.
 *
 * @param isCopy whether this is a second answer to one RESERVE, which frees no session budget
 */
public record Vote(
    int shard, long sequence, @Nullable AbortReason refusal, List<Fill> fills, boolean isCopy)
    implements GroupMessage {
  public Vote(int shard, long sequence, @Nullable AbortReason refusal, List<Fill> fills) {
    this(shard, sequence, refusal, fills, /* isCopy= */ false);
  }

  public Vote createCopy() {
    return new Vote(shard, sequence, refusal, fills, /* isCopy= */ true);
  }

  @Override
  public MessageType getType() {
    return MessageType.VOTE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeLong(sequence)
        .writeNullable(refusal)
        .writeList(fills)
        .writeBoolean(isCopy);
  }

  public static Vote decode(Decoder in) {
    return new Vote(
        in.readInt(),
        in.readLong(),
        in.readNullable(AbortReason::decode),
        in.readList(Fill::decode),
        in.readBoolean());
  }
}
