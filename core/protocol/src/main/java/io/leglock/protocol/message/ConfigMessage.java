package io.leglock.protocol.message;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** Orders or distributes the cluster config. Only the server module interprets the payload. */
@SuppressWarnings("ArrayRecordComponent")
public record ConfigMessage(Kind kind, byte[] payload) implements Message {
  /** The type of the payload. */
  public enum Kind {
    CONSENSUS,
    POLL,
    POLL_REPLY,
    TABLE_REQUEST,
    TABLE
  }

  public ConfigMessage(Kind kind, Encodable body) {
    this(kind, new Encoder().write(body).toByteArray());
  }

  @Override
  public MessageType getType() {
    return MessageType.CONFIG_MESSAGE;
  }

  @Override
  public void encode(Encoder out) {
    out.writeEnum(kind).writeBytes(payload);
  }

  public static ConfigMessage decode(Decoder in) {
    return new ConfigMessage(in.readEnum(Kind.values()), in.readBytes());
  }
}
