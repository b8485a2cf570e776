package io.leglock.coordinator.leader;

import io.leglock.coordinator.OutcomeOutbox;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.SubmitReply;

/** Copies an archived outcome into a {@link SubmitReply} for each requester of its group. */
final class OutcomeReplies implements Message {
  private final OutcomeOutbox outbox;
  private final LeaderGroupState.RequesterConsumer replySender = this::sendReply;
  private byte[] buffer = new byte[0];
  private int offset;
  private int length;
  private long requestId;

  OutcomeReplies(OutcomeOutbox outbox) {
    this.outbox = outbox;
  }

  void sendOutcome(LeaderGroupState group, byte[] outcome, int outcomeOffset, int outcomeLength) {
    buffer = outcome;
    offset = outcomeOffset;
    length = outcomeLength;
    group.drainRequesters(replySender);
  }

  private void sendReply(Address client, long clientRequestId) {
    requestId = clientRequestId;
    outbox.addReply(client, this);
  }

  @Override
  public MessageType getType() {
    return MessageType.SUBMIT_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    SubmitReply.writeFields(out, requestId, buffer, offset, length);
  }

  @Override
  public SubmitReply toRecord() {
    return SubmitReply.decode(new Decoder(new Encoder().write(this).toByteArray()));
  }
}
