package io.leglock.protocol.actor;

import io.leglock.protocol.cluster.Endpoint;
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

  /** Returns the address under which a client dials {@code endpoint}. It never changes. */
  default Address getAddress(Endpoint endpoint) {
    throw new UnsupportedOperationException(getClass().getName() + " cannot dial " + endpoint);
  }

  /** Sends what is queued for {@code peer}, and closes its connection. A disconnection follows. */
  default void closeConnection(Address peer) {}

  /** Returns how many bytes for {@code receiver} have not yet been written to its socket. */
  default long getBacklogBytes(Address receiver) {
    return 0;
  }

  /** Returns whether a new dial would wait behind many others of this process. */
  default boolean hasDialBacklog() {
    return false;
  }
}
