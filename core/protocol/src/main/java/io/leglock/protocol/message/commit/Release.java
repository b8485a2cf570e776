package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/** Shard to venue: the group can never commit. The venue answers {@link Resolved}. */
public record Release(int shard, long sequence) implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.RELEASE;
  }

  @Override
  public void encode(Encoder out) {
    GroupKeyLayout.writeHeader(out, GroupKeyLayout.BYTES, shard, sequence);
  }

  public static Release decode(Decoder in) {
    return (Release) new InstructionView().wrap(MessageType.RELEASE, in).toRecord();
  }
}
