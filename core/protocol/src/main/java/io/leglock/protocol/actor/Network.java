package io.leglock.protocol.actor;

import io.leglock.protocol.message.Message;

/** An actor's outbound link. Messages may be lost, delayed, duplicated and reordered. */
public interface Network {
  /** Copies {@code message} without blocking, connecting to {@code receiver} if necessary. */
  void send(Address receiver, Message message);

  /** Returns when a part of an incomplete frame last arrived from {@code sender}, or 0. */
  default long getLastPartialInputNs(Address sender) {
    return 0;
  }

  /** Charges what the connection of {@code client} costs to the token {@code tokenName}. */
  default void identifyClient(Address client, String tokenName) {}
}
