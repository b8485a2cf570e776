package io.leglock.transport;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what all clients together cost one event loop: the input handled in one iteration, and the
 * output that waits in memory. Connections past the input budget take turns, and TCP flow control
 * slows their senders.
 */
final class ClientBudget {
  /** About 1,000 groups. */
  static final int INPUT_BYTES_PER_ITERATION = 64 * 1024;

  /**
   * A retry that reads the archive costs several times more than a new group, and every open group
   * waits for the loop several times.
   */
  static final long INPUT_NS_PER_ITERATION = TimeUnit.MILLISECONDS.toNanos(1);

  static final long MAX_TOTAL_BACKLOG_BYTES = 128L << 20;

  private final ArrayDeque<Connection> deferredConnections = new ArrayDeque<>();
  private final Map<Connection, Long> backlogs = new HashMap<>();
  private int remainingInputBytes = INPUT_BYTES_PER_ITERATION;
  private long remainingInputNs = INPUT_NS_PER_ITERATION;
  private long totalBacklogBytes;

  /** Renews the input budget, and spends it first on the connections that waited longest. */
  void startIteration() {
    remainingInputNs = INPUT_NS_PER_ITERATION;
    remainingInputBytes = INPUT_BYTES_PER_ITERATION;
    while (hasInputBudget() && hasDeferredInput()) {
      deferredConnections.remove().resumeInput();
    }
  }

  boolean hasInputBudget() {
    return remainingInputBytes > 0 && remainingInputNs > 0;
  }

  boolean hasDeferredInput() {
    return !deferredConnections.isEmpty();
  }

  void chargeInput(int byteCount, long durationNs) {
    remainingInputNs -= durationNs;
    remainingInputBytes -= byteCount;
  }

  void deferInput(Connection connection) {
    deferredConnections.add(connection);
  }

  void recordBacklog(Connection connection, long backlogBytes) {
    Long previousBytes =
        backlogBytes == 0 ? backlogs.remove(connection) : backlogs.put(connection, backlogBytes);
    totalBacklogBytes += backlogBytes - (previousBytes == null ? 0 : previousBytes);
  }

  /** Returns the client with the largest backlog if the total is over its limit, or else null. */
  @Nullable Connection findClientToEvict() {
    return totalBacklogBytes > MAX_TOTAL_BACKLOG_BYTES
        ? Collections.max(backlogs.entrySet(), Map.Entry.comparingByValue()).getKey()
        : null;
  }
}
