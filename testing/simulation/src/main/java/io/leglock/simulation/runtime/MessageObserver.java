package io.leglock.simulation.runtime;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;

/** Sees messages without their envelopes. {@code localNs} is on the acting node's clock. */
public interface MessageObserver {
  void onSend(Address sender, Message body, long localNs);

  /** {@code origin} is the venue if another replica relayed the message. */
  default void onDelivery(Address origin, Address receiver, Message body, long localNs) {}
}
