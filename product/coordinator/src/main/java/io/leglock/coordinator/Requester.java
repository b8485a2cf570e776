package io.leglock.coordinator;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.SubmitReply;

/** The connection and request ID that a reply goes to. */
public record Requester(Network network, Address client, long requestId) {
  public void sendReply(ClientReply reply) {
    network.send(client, reply);
  }

  public void sendOutcome(Outcome outcome) {
    sendReply(new SubmitReply(requestId, outcome));
  }

  public void sendStatus(Group group, Outcome outcome) {
    sendReply(new StatusReply(requestId, group, outcome));
  }

  public void sendPendingStatus(Group group, OrderDetails details) {
    sendReply(new StatusReply(requestId, group, null, details));
  }

  public void sendError(ErrorCode code, String detail) {
    sendReply(new Rejection(requestId, code, detail));
  }

  public void sendConflict(GroupId id) {
    sendError(ErrorCode.CONFLICT, "id \"" + id.text() + "\" was already used with different legs");
  }
}
