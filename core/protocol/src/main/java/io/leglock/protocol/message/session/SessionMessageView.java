package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.GroupKeyLayout;
import io.leglock.protocol.message.commit.GroupMessage;

/**
 * A reusable {@link SessionMessage}, valid as long as its body.
 *
 * <pre>
 * term:i32  session:i32  the body, with its type
 * </pre>
 */
public final class SessionMessageView implements ShardMessage {
  /** The offset of the body's fields, after its type code of one byte. */
  public static final int BODY_OFFSET = 2 * Integer.BYTES + 1;

  private static final GroupMessage NO_BODY = new Confirm(0, 0);

  private int term;
  private int session;
  private GroupMessage body = NO_BODY;

  /** Returns {@code message}, whose type is SESSION_MESSAGE, as a view. */
  public static SessionMessageView of(Message message) {
    if (message instanceof SessionMessageView view) {
      return view;
    }
    SessionMessage envelope = (SessionMessage) message.toRecord();
    return new SessionMessageView().set(envelope.term(), envelope.session(), envelope.body());
  }

  public SessionMessageView set(int term, int session, GroupMessage body) {
    this.term = term;
    this.session = session;
    this.body = body;
    return this;
  }

  /** Consumes and validates the fields of a SESSION_MESSAGE. */
  public SessionMessageView wrap(Decoder in, MessageReader reader) {
    term = GroupKeyLayout.requireNonNegative("term", in.readFixedInt());
    session = GroupKeyLayout.requireNonNegative("session", in.readFixedInt());
    ShardMessage decoded = reader.readBody(MessageType.SESSION_MESSAGE, in);
    GroupMessage groupMessage = decoded.asGroupMessage();
    if (groupMessage == null) {
      throw MessageType.SESSION_MESSAGE.createBodyError(decoded.getType());
    }
    body = groupMessage;
    return this;
  }

  @Override
  public MessageType getType() {
    return MessageType.SESSION_MESSAGE;
  }

  @Override
  public int shard() {
    return body.shard();
  }

  public int term() {
    return term;
  }

  public int session() {
    return session;
  }

  public GroupMessage body() {
    return body;
  }

  @Override
  public void encode(Encoder out) {
    MessageType.encodeMessage(body, out.writeFixedLong(LittleEndian.packInts(term, session)));
  }

  @Override
  public SessionMessage toRecord() {
    return new SessionMessage(term, session, (GroupMessage) body.toRecord());
  }

  @Override
  public String toString() {
    return toRecord().toString();
  }
}
