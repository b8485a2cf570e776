package io.leglock.harness.load;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;

/** Issues requests from its clients' own event loop, so that no request crosses a thread. */
abstract class ClientDriver implements Actor {
  /** Bounds the requests of one poll, so that a driver with a backlog still reads replies. */
  static final int MAX_BATCH_SIZE = 1_024;

  /** A reply does not poll the driver, which therefore looks for new work this often. */
  static final long MAX_POLL_INTERVAL_NS = 2_000_000;

  final ClientPool clients;

  /** Whether nothing is open or left to send. Other threads read it. */
  volatile boolean finished;

  ClientDriver(ClientPool clients) {
    this.clients = clients;
  }

  @Override
  public final void onMessage(Address sender, Message message, long nowNs) {
    throw new IllegalStateException("a driver has no connection, but got " + message);
  }

  @Override
  public final void onDisconnect(Address peer, long nowNs) {}
}
