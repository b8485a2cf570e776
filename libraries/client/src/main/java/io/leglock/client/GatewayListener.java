package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import org.jspecify.annotations.Nullable;

/** Keeps state on the client's gateway connection, such as a subscription. It runs on the actor. */
public interface GatewayListener {
  /** Has no state and consumes no message. */
  GatewayListener NONE = (gateway, nowNs) -> {};

  /**
   * Reports the authenticated connection that is now in use, or null if there is none. The client
   * closes the previous connection once its requests have ended.
   */
  void onGatewayChange(@Nullable Address gateway, long nowNs);

  /** Reports why a gateway has refused a connection. */
  default void onConnectionRefused(String detail) {}

  /** Returns whether {@code message} belongs to this listener, so that the client ignores it. */
  default boolean tryConsumeMessage(Address sender, Message message, long nowNs) {
    return false;
  }

  /** Like {@link Actor#poll}. */
  default long poll(long nowNs) {
    return Actor.NO_DEADLINE;
  }
}
