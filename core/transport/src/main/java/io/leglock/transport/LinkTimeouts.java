package io.leglock.transport;

/**
 * When a connection is closed for lack of traffic.
 *
 * @param nodeSilenceMs how long a coordinator or a venue may leave messages without any answer
 * @param clientSilenceMs how long a client may send no message
 * @param idleMs how long an unused venue-to-venue, client or duplicate connection stays open
 */
record LinkTimeouts(int handshakeMs, int nodeSilenceMs, int clientSilenceMs, int idleMs) {
  /**
   * Where the kernel detects a dead link, silence means only a paused or overloaded process, and
   * reconnecting would add to its load. Elsewhere silence is the only sign of a dead link.
   */
  static final LinkTimeouts DEFAULT =
      new LinkTimeouts(10_000, Sockets.HAS_USER_TIMEOUT ? 10_000 : 600, 30_000, 20_000);
}
