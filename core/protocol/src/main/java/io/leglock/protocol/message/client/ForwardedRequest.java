package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * A request that a gateway sends with its caller's {@code token}, so that the gateway's own token
 * gives no admin's rights. Later {@link Submit}s of the connection need only the token's name.
 */
public record ForwardedRequest(String token, ClientRequest body) implements ClientRequest {
  @Override
  public long requestId() {
    return body.requestId();
  }

  @Override
  public MessageType getType() {
    return MessageType.FORWARDED_REQUEST;
  }

  @Override
  public ForwardedRequest toRecord() {
    return new ForwardedRequest(token, (ClientRequest) body.toRecord());
  }

  @Override
  public void encode(Encoder out) {
    MessageType.encodeMessage(body, out.writeString(token));
  }

  public static ForwardedRequest decode(Decoder in) {
    String token = in.readString();
    MessageType type = MessageType.decode(in);
    if (type == MessageType.FORWARDED_REQUEST
        || !(type.decodeRecord(in) instanceof ClientRequest body)) {
      throw MessageType.FORWARDED_REQUEST.createBodyError(type);
    }
    return new ForwardedRequest(token, body);
  }
}
