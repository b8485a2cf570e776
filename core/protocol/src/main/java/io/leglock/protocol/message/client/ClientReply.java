package io.leglock.protocol.message.client;

import io.leglock.protocol.message.Message;

/** The answer to the {@link ClientRequest} with the same request ID. */
public interface ClientReply extends Message {
  long requestId();
}
