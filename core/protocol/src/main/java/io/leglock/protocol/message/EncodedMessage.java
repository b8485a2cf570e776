package io.leglock.protocol.message;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.message.commit.GroupKeyLayout;
import io.leglock.protocol.message.session.SessionMessageView;
import org.jspecify.annotations.Nullable;

/**
 * A reusable message whose fields are already encoded. A sender passes it to a network; an actor
 * receives one only if it accepts encoded messages.
 */
public final class EncodedMessage implements ShardMessage {
  /** The shard of a message that is not a {@link ShardMessage}. */
  public static final int NO_SHARD = -1;

  private MessageType type = MessageType.RESERVE;
  private int shard = NO_SHARD;
  private byte[] buffer = new byte[0];
  private int offset;
  private int length;

  /** Points this message at all of {@code fields}, which excludes the type code. */
  public EncodedMessage wrap(MessageType type, int shard, Encoder fields) {
    return wrap(type, shard, fields.getBuffer(), 0, fields.getLength());
  }

  public EncodedMessage wrap(MessageType type, int shard, byte[] buffer, int offset, int length) {
    this.type = type;
    this.shard = shard;
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
    return this;
  }

  @Override
  public MessageType getType() {
    return type;
  }

  @Override
  public int shard() {
    return shard;
  }

  /**
   * Returns the sequence number of a message, or of the body of a SESSION_MESSAGE, that starts with
   * a {@link GroupKeyLayout}. The result for another message is arbitrary.
   */
  public long readSequence() {
    int keyOffset = type == MessageType.SESSION_MESSAGE ? SessionMessageView.BODY_OFFSET : 0;
    return keyOffset + GroupKeyLayout.BYTES <= length
        ? GroupKeyLayout.getSequence(buffer, offset + keyOffset)
        : 0;
  }

  /** Returns whether this SESSION_MESSAGE has a body of {@code bodyType}. */
  public boolean hasBodyType(MessageType bodyType) {
    return length >= SessionMessageView.BODY_OFFSET
        && buffer[offset + SessionMessageView.BODY_OFFSET - 1] == bodyType.getCode();
  }

  /** Does what {@link MessageFraming#writeMessage} does, with one check of the capacity. */
  void writeFramed(Encoder out) {
    int start = out.claimBytes(MessageFraming.HEADER_BYTES + 1 + length);
    byte[] target = out.getBuffer();
    LittleEndian.putLong(target, start, LittleEndian.packInts(1 + length, shard));
    target[start + MessageFraming.HEADER_BYTES] = (byte) type.getCode();
    System.arraycopy(buffer, offset, target, start + MessageFraming.HEADER_BYTES + 1, length);
  }

  @Override
  public @Nullable ShardMessage asShardMessage() {
    return shard == NO_SHARD ? null : this;
  }

  @Override
  public void encode(Encoder out) {
    out.writeRaw(buffer, offset, length);
  }

  @Override
  public Message toRecord() {
    return type.decodeRecord(new Decoder(buffer, offset, length));
  }
}
