package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * A request that a gateway sends with the grant of {@code tokenName}, whose token it has checked. A
 * trader's {@link Submit} needs no envelope, since it has the name itself.
 */
public record ForwardedRequest(String tokenName, ClientRequest body) implements ClientRequest {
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
    return new ForwardedRequest(tokenName, (ClientRequest) body.toRecord());
  }

  @Override
  public void encode(Encoder out) {
    MessageType.encodeMessage(body, out.writeString(tokenName));
  }

  public static ForwardedRequest decode(Decoder in) {
    String tokenName = in.readString();
    MessageType type = MessageType.decode(in);
    if (type == MessageType.FORWARDED_REQUEST
        || !(type.decodeRecord(in) instanceof ClientRequest body)) {
      throw MessageType.FORWARDED_REQUEST.createBodyError(type);
    }
    return new ForwardedRequest(tokenName, body);
  }
}
