package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code change} to a stopped shard. Without one, it reads any shard's outcomes from {@code
 * position}.
 */
public record RecoveryRequest(
    long requestId, int shard, long position, @Nullable RecoveryChange change)
    implements ClientRequest {
  @Override
  public MessageType getType() {
    return MessageType.RECOVERY_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeLong(position).writeNullable(change);
  }

  public static RecoveryRequest decode(Decoder in) {
    return new RecoveryRequest(
        in.readLong(), in.readInt(), in.readLong(), in.readNullable(RecoveryChange::decode));
  }
}
