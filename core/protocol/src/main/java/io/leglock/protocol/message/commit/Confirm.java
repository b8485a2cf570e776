package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Shard to venue: the shard has accepted COMMIT at ballot 0. The venue answers {@link Resolved}, or
 * {@link BallotReply} if it may not accept ballot 0.
 */
public record Confirm(int shard, long sequence) implements GroupMessage {

  @Override
  public MessageType getType() {
    return MessageType.CONFIRM;
  }

  @Override
  public void encode(Encoder out) {
    GroupKeyLayout.writeHeader(out, GroupKeyLayout.BYTES, shard, sequence);
  }

  public static Confirm decode(Decoder in) {
    return (Confirm) new InstructionView().wrap(MessageType.CONFIRM, in).toRecord();
  }
}
