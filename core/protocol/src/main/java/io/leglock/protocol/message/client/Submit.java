package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.MessageType;

/**
 * Starts a group, or waits for it if its ID is known.
 *
 * @param startDeadlineNs on the receiving node's clock, so that time in socket buffers counts. Past
 *     it a new ID is refused, and a known ID is still answered.
 * @param needsOutcome an earlier attempt may have started the group, so a refusal would settle
 *     nothing. The shard logs an abort instead.
 * @param submitter has an empty token name, unless an admin token submits on behalf of another
 */
public record Submit(
    long requestId, Group group, long startDeadlineNs, boolean needsOutcome, Submitter submitter)
    implements ClientRequest {

  @Override
  public MessageType getType() {
    return MessageType.SUBMIT;
  }

  @Override
  public void encode(Encoder out) {
    OrderDetails details = submitter.details().isEmpty() ? null : submitter.details();
    SubmitView.writeHeader(
        out, requestId, startDeadlineNs, submitter.callId(), needsOutcome, details);
    GroupView.writeLayout(out, group);
    SubmitView.writeTrailer(out, submitter.tokenName(), details);
  }

  public static Submit decode(Decoder in) {
    return new SubmitView().wrap(in).toRecord();
  }
}
