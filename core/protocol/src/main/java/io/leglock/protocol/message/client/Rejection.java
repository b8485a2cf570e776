package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * A request failed. Unless {@code code} is {@code UNKNOWN}, this request started nothing.
 *
 * @param lookedUp whether a leader with a quorum found that the submitted group had not begun
 */
public record Rejection(long requestId, ErrorCode code, String detail, boolean lookedUp)
    implements ClientReply {
  public Rejection(long requestId, ErrorCode code, String detail) {
    this(requestId, code, detail, false);
  }

  @Override
  public MessageType getType() {
    return MessageType.REJECTION;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).write(code).writeString(detail).writeBoolean(lookedUp);
  }

  public static Rejection decode(Decoder in) {
    return new Rejection(in.readLong(), ErrorCode.decode(in), in.readString(), in.readBoolean());
  }
}
