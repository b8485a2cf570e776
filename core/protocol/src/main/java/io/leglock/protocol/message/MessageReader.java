package io.leglock.protocol.message;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.commit.InstructionView;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.commit.ResolvedView;
import io.leglock.protocol.message.commit.VoteView;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.SessionMessageView;

/**
 * Decodes messages for one thread: those of the normal path into reused views, also as the body of
 * an envelope, and any other type into a record.
 */
public final class MessageReader {
  /** Has no view, so it returns only records and any thread may use it. */
  public static final MessageReader RECORDS = new MessageReader(false);

  private final boolean hasViews;
  private final ReserveView reserveView = new ReserveView();
  private final VoteView voteView = new VoteView();
  private final ResolvedView resolvedView = new ResolvedView();
  private final InstructionView instructionView = new InstructionView();
  private final SessionMessageView sessionView = new SessionMessageView();
  private final SubmitView submitView = new SubmitView();

  public MessageReader() {
    this(true);
  }

  private MessageReader(boolean hasViews) {
    this.hasViews = hasViews;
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
    return switch (type) {
      case RESERVE -> hasViews ? reserveView.wrap(in) : type.decodeRecord(in);
      case VOTE -> hasViews ? voteView.wrap(in) : type.decodeRecord(in);
      case RESOLVED -> hasViews ? resolvedView.wrap(in) : type.decodeRecord(in);
      case SUBMIT -> hasViews ? submitView.wrap(in) : type.decodeRecord(in);
      case CONFIRM, RELEASE -> hasViews ? instructionView.wrap(type, in) : type.decodeRecord(in);
      case SESSION_MESSAGE -> hasViews ? sessionView.wrap(in, this) : type.decodeRecord(in);
      case RELAY -> Relay.decode(in, this);
      default -> type.decodeRecord(in);
    };
  }
}
