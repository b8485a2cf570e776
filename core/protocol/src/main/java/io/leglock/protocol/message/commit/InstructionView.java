package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** A reusable {@link Confirm} or {@link Release}. Its only fields are a {@link GroupKeyLayout}. */
public final class InstructionView implements GroupMessage {
  private MessageType type = MessageType.CONFIRM;
  private int shard;
  private long sequence;

  /** {@code type} is CONFIRM or RELEASE. */
  public InstructionView set(MessageType type, int shard, long sequence) {
    this.type = type;
    this.shard = shard;
    this.sequence = sequence;
    return this;
  }

  /** Consumes the fields of a message of {@code type}. */
  public InstructionView wrap(MessageType type, Decoder in) {
    int offset = GroupKeyLayout.skipHeader(in, GroupKeyLayout.BYTES);
    byte[] buffer = in.getBuffer();
    return set(
        type, GroupKeyLayout.getShard(buffer, offset), GroupKeyLayout.getSequence(buffer, offset));
  }

  @Override
  public MessageType getType() {
    return type;
  }

  @Override
  public int shard() {
    return shard;
  }

  @Override
  public long sequence() {
    return sequence;
  }

  @Override
  public void encode(Encoder out) {
    GroupKeyLayout.writeHeader(out, GroupKeyLayout.BYTES, shard, sequence);
  }

  @Override
  public GroupMessage toRecord() {
    return type == MessageType.CONFIRM
        ? new Confirm(shard, sequence)
        : new Release(shard, sequence);
  }

  @Override
  public String toString() {
    return toRecord().toString();
  }
}
