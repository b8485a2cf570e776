package io.leglock.protocol.message.client;

import io.leglock.protocol.message.Message;

/** A client message that is answered by one {@link ClientReply} with the same request ID. */
public interface ClientRequest extends Message {
  long requestId();
}
