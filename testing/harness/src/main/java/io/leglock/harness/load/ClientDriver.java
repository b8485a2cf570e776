package io.leglock.harness.load;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;

/** Issues requests from a client's own event loop, so that no request crosses a thread. */
abstract class ClientDriver implements Actor {
  /** Bounds the requests of one poll, so that a driver with a backlog still reads replies. */
  static final int MAX_BATCH_SIZE = 1_024;

  final RecordingClient client;

  /** Whether nothing is open or left to send. Other threads read it. */
  volatile boolean finished;

  ClientDriver(RecordingClient client) {
    this.client = client;
  }

  @Override
  public final void onMessage(Address sender, Message message, long nowNs) {
    client.actor().onMessage(sender, message, nowNs);
  }

  @Override
  public final void onDisconnect(Address peer, long nowNs) {
    client.actor().onDisconnect(peer, nowNs);
  }
}
