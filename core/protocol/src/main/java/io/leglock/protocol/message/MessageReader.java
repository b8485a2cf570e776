package io.leglock.protocol.message;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.SessionMessage;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Decodes messages for one thread: a frequent type into a reused {@link MessageView}, also as the
 * body of an envelope, and any other type into a record.
 */
public final class MessageReader {
  /** Has no views, so it returns only records and any thread may use it. */
  public static final MessageReader RECORDS = new MessageReader(List.of());

  private final Map<MessageType, MessageView> views = new EnumMap<>(MessageType.class);

  public MessageReader() {
    this(List.of(new ReserveView()));
  }

  MessageReader(List<MessageView> views) {
    views.forEach(view -> this.views.put(view.getType(), view));
  }

  /**
   * Returns the next message of {@code in}, valid until the next call or until its bytes change.
   *
   * @throws MalformedDataException if any field is invalid
   */
  public Message readMessage(Decoder in) {
    return readFields(MessageType.decode(in), in);
  }

  /** Reads the body of an envelope. Nesting is limited to one of each envelope. */
  public ShardMessage readBody(MessageType envelopeType, Decoder in) {
    MessageType type = MessageType.decode(in);
    boolean isNested = type == envelopeType || type == MessageType.RELAY;
    ShardMessage body = isNested ? null : readFields(type, in).asShardMessage();
    if (body == null) {
      throw envelopeType.createBodyError(type);
    }
    return body;
  }

  private Message readFields(MessageType type, Decoder in) {
    MessageView view = views.get(type);
    if (view != null) {
      view.wrap(in);
      return view;
    }
    return switch (type) {
      case SESSION_MESSAGE -> SessionMessage.decode(in, this);
      case RELAY -> Relay.decode(in, this);
      default -> type.decodeRecord(in);
    };
  }
}
