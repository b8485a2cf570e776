package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.MessageType;

/** The durable outcome of a submitted group. */
public record SubmitReply(long requestId, Outcome outcome) implements ClientReply {

  @Override
  public MessageType getType() {
    return MessageType.SUBMIT_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).write(outcome);
  }

  /** Writes what {@link #encode} would, given a slice that holds an encoded outcome. */
  public static void writeFields(
      Encoder out, long requestId, byte[] outcome, int offset, int length) {
    out.writeLong(requestId).writeRaw(outcome, offset, length);
  }

  public static SubmitReply decode(Decoder in) {
    return new SubmitReply(in.readLong(), Outcome.decode(in));
  }
}
