package io.leglock.protocol.actor;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Bounds how fast a search for a node that answers reaches new nodes. Each costs both ends a
 * handshake, so a slow process that dialed all of a large cluster would finish none in time.
 */
public final class SearchPacer {
  public static final int UNPACED_NODE_COUNT = 16;
  public static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private final BitSet searchedNodes = new BitSet();
  private long nextNodeNs = Long.MIN_VALUE;

  /** Returns whether the search may contact {@code node} now. Once true, it stays so. */
  public boolean tryAddNode(int node, long nowNs) {
    if (!searchedNodes.get(node)) {
      if (searchedNodes.cardinality() >= UNPACED_NODE_COUNT && nowNs < nextNodeNs) {
        return false;
      }
      searchedNodes.set(node);
      nextNodeNs = nowNs + INTERVAL_NS;
    }
    return true;
  }
}
