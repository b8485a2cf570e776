package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * This request started nothing because the node does not lead {@code shard}. {@code leaderNode} is
 * -1 if it knows no leader.
 *
 * @param hasOutcome the node stores an outcome of the submitted ID that it may not report yet, so
 *     the submission must not end as a refusal
 */
public record Redirect(long requestId, int shard, int leaderNode, boolean hasOutcome)
    implements ClientReply {
  public Redirect(long requestId, int shard, int leaderNode) {
    this(requestId, shard, leaderNode, false);
  }

  @Override
  public MessageType getType() {
    return MessageType.REDIRECT;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId)
        .writeInt(shard)
        .writeOptionalIndex(leaderNode)
        .writeBoolean(hasOutcome);
  }

  public static Redirect decode(Decoder in) {
    return new Redirect(in.readLong(), in.readInt(), in.readOptionalIndex(), in.readBoolean());
  }
}
