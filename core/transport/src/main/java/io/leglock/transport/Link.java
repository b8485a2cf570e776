package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/**
 * A channel whose peer has passed the handshake.
 *
 * @param peer the dialed or the claimed address. A host replaces that of a client or a gateway.
 * @param version the negotiated wire version
 * @param reply the acceptor's handshake, which its host has yet to send, or null for a dial
 */
record Link(
    Channel channel, LinkRole peerRole, Address peer, int version, @Nullable Handshake reply) {
  boolean isDialed() {
    return reply == null;
  }

  /** Closes a channel that no loop has, and releases its handlers, which hold native memory. */
  void discard() {
    var unused =
        channel
            .close()
            .addListener(
                closed -> {
                  while (channel.pipeline().first() != null) {
                    channel.pipeline().removeFirst();
                  }
                });
  }
}
