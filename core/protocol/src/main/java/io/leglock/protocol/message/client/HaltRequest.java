package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Sets one shard's replicated kill switch for {@code account}, or the separate switch for all
 * accounts if it is -1.
 *
 * @param issuedNs a lower bound, on the receiver's clock, on when the caller asked for the change.
 *     A switch that was turned on since then stays on.
 */
public record HaltRequest(long requestId, int shard, int account, boolean halted, long issuedNs)
    implements ClientRequest {

  @Override
  public MessageType getType() {
    return MessageType.HALT_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId)
        .writeInt(shard)
        .writeOptionalIndex(account)
        .writeBoolean(halted)
        .writeFixedLong(issuedNs);
  }

  public static HaltRequest decode(Decoder in) {
    return new HaltRequest(
        in.readLong(), in.readInt(), in.readOptionalIndex(), in.readBoolean(), in.readFixedLong());
  }
}
