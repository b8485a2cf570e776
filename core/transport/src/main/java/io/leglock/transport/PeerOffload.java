package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import java.util.BitSet;

/**
 * A second host that owns the sockets, TLS and codecs of all peers of one role. Messages cross
 * between the two threads in batches, through one {@link Mailbox} in each direction.
 */
final class PeerOffload {
  private final Role role;
  private final ActorHost socketHost;
  private final Mailbox output;

  /** The peers that the next {@link WritePacer} round writes to, by index. */
  private final BitSet pacedPeers = new BitSet();

  PeerOffload(Role role, ActorHost socketHost, Metrics metrics) {
    this.role = role;
    this.socketHost = socketHost;
    this.output =
        new Mailbox(socketHost, (peer, message, sentNs) -> socketHost.send(peer, message), metrics);
  }

  ActorHost getSocketHost() {
    return socketHost;
  }

  boolean ownsPeer(Address peer) {
    return peer.role() == role;
  }

  void queueMessage(Address receiver, Message message) {
    output.send(receiver, message);
    pacedPeers.set(receiver.index());
  }

  void flushOutput() {
    output.flush();
  }

  int getPacedPeerCount() {
    return pacedPeers.cardinality();
  }

  /** The socket host has no pacer of its own: it writes in the rounds of the actor's host. */
  void releasePacedPeers() {
    if (!pacedPeers.isEmpty()) {
      pacedPeers.clear();
      output.flush();
      socketHost.execute(socketHost::releasePacedPeers);
    }
  }
}
