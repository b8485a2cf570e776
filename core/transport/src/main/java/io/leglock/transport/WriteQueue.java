package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/**
 * Peers whose output waits for its turn under a limit on writes per second. Turns are evenly
 * spaced, because a burst of writes would block the event loop and queue in the network.
 */
final class WriteQueue {
  /** Turns within this time share one wake-up. */
  private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final ArrayDeque<Peer> peers = new ArrayDeque<>();
  private final LongArrayQueue turnTimesNs = new LongArrayQueue();
  private final long writeIntervalNs;
  private final long maxDelayNs;
  private long lastTurnNs;

  WriteQueue(int maxWritesPerSecond, long maxDelayNs) {
    this.writeIntervalNs = TimeUnit.SECONDS.toNanos(1) / maxWritesPerSecond;
    this.maxDelayNs = maxDelayNs;
  }

  void addPeer(Peer peer) {
    peers.add(peer);
  }

  /** Moves the peers whose turn has come to {@code duePeers}. Returns when to call it again. */
  long releaseDuePeers(long nowNs, Queue<Peer> duePeers) {
    while (turnTimesNs.size() < peers.size()) {
      // The delay limit overrides the rate limit.
      long intervalNs = Math.min(writeIntervalNs, maxDelayNs / peers.size());
      lastTurnNs = Math.min(Math.max(lastTurnNs + intervalNs, nowNs), nowNs + maxDelayNs);
      turnTimesNs.addLong(lastTurnNs - lastTurnNs % TICK_NS);
    }
    while (!peers.isEmpty() && turnTimesNs.peekLong() <= nowNs) {
      turnTimesNs.pollLong();
      duePeers.add(peers.remove());
    }
    return peers.isEmpty() ? Actor.NO_DEADLINE : turnTimesNs.peekLong();
  }
}
