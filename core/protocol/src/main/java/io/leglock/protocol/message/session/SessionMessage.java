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
    new SessionMessageView().set(term, session, body).encode(out);
  }

  @Override
  public SessionMessage toRecord() {
    return new SessionMessage(term, session, (GroupMessage) body.toRecord());
  }

  public static SessionMessage decode(Decoder in) {
    return new SessionMessageView().wrap(in, MessageReader.RECORDS).toRecord();
  }
}
