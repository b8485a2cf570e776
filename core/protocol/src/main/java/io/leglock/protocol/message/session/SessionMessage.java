package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.GroupMessage;

/** Shard to venue: one instruction, counted against the throttle of the shard's {@code session}. */
public record SessionMessage(int term, int session, GroupMessage body) implements ShardMessage {
  @Override
  public int shard() {
    return body.shard();
  }

  @Override
  public MessageType getType() {
    return MessageType.SESSION_MESSAGE;
  }

  @Override
  public void encode(Encoder out) {
    MessageType.encodeMessage(body, out.writeInt(term).writeInt(session));
  }

  @Override
  public SessionMessage toRecord() {
    return new SessionMessage(term, session, (GroupMessage) body.toRecord());
  }

  public static SessionMessage decode(Decoder in) {
    return decode(in, MessageReader.RECORDS);
  }

  public static SessionMessage decode(Decoder in, MessageReader reader) {
    int term = in.readInt();
    int session = in.readInt();
    ShardMessage decoded = reader.readBody(MessageType.SESSION_MESSAGE, in);
    GroupMessage body = decoded.asGroupMessage();
    if (body == null) {
      throw MessageType.SESSION_MESSAGE.createBodyError(decoded.getType());
    }
    return new SessionMessage(term, session, body);
  }
}
