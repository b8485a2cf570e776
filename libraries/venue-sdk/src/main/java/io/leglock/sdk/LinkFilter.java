package io.leglock.sdk;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.runtime.config.VenueConfig;

/**
 * A stage between the sockets and the engine, on the sockets' thread. As an {@link Actor} it gets
 * the inbound events, which it passes to the engine, and it polls the engine.
 */
public interface LinkFilter extends Actor {
  /** Creates a filter that passes input to {@code engine} and output to {@code network}. */
  interface Factory {
    LinkFilter createFilter(Network network, Actor engine, VenueSetup setup);
  }

  /** Takes a message that the engine sent at {@code sentNs}. */
  void sendMessage(Address receiver, Message message, long sentNs);

  default void updateSettings(VenueConfig settings) {}
}
