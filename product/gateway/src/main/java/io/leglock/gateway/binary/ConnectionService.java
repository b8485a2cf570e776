package io.leglock.gateway.binary;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientRequest;
import org.jspecify.annotations.Nullable;

/** Serves requests that keep state on a client's connection. It runs on one gateway thread. */
public interface ConnectionService {
  /** Returns whether this service answers {@code request}, so that it is not forwarded. */
  boolean tryServeRequest(Address client, Grant grant, ClientRequest request, long nowNs);

  /** {@code grant} is null if the connection has closed or its token is revoked. */
  void onGrantChange(Address client, @Nullable Grant grant);

  /** Receives a message from a lane that answers no request. */
  default void onShardMessage(Message message, long nowNs) {}

  /** Precedes the write of the replies that a batch of input has caused. See {@link #poll}. */
  default void onInputEnd(long nowNs, boolean hasLease) {}

  /**
   * Returns the time of the next timer.
   *
   * @param hasLease false while any token may be revoked, so that no outcome may be sent
   */
  long poll(long nowNs, boolean hasLease);
}
