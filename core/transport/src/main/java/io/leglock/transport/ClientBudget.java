package io.leglock.transport;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the client input that one event loop handles in one iteration. Past the budget, tokens
 * take turns, as do the connections of each token, and TCP flow control slows their senders.
 */
final class ClientBudget {
  /** About 1,000 groups. */
  static final int INPUT_BYTES_PER_ITERATION = 64 * 1024;

  /**
   * A retry that reads the archive costs several times more than a new group, and every open group
   * waits for the loop several times.
   */
  static final long INPUT_NS_PER_ITERATION = TimeUnit.MILLISECONDS.toNanos(1);

  /**
   * Admission cannot refuse what it has not read. So in a lasting backlog each byte earns this much
   * time, which is about what a refusal costs. Retries that read the archive earn little.
   */
  private static final long BACKLOG_NS_PER_BYTE = 45;

  private static final int MAX_BURST_ITERATIONS = 4;

  private final Map<String, ArrayDeque<Connection>> deferredByTokenName = new LinkedHashMap<>();
  private long backloggedIterationCount;
  private int remainingInputBytes = INPUT_BYTES_PER_ITERATION;
  private long remainingInputNs = INPUT_NS_PER_ITERATION;

  /** Renews the input budget, and spends it first on the tokens that waited longest. */
  void startIteration() {
    backloggedIterationCount = hasDeferredInput() ? backloggedIterationCount + 1 : 0;
    remainingInputNs = INPUT_NS_PER_ITERATION;
    remainingInputBytes = INPUT_BYTES_PER_ITERATION;
    while (hasInputBudget() && hasDeferredInput()) {
      String tokenName = deferredByTokenName.keySet().iterator().next();
      ArrayDeque<Connection> connections =
          Objects.requireNonNull(deferredByTokenName.remove(tokenName));
      Connection connection = connections.remove();
      if (!connections.isEmpty()) {
        deferredByTokenName.put(tokenName, connections);
      }
      connection.resumeInput();
    }
  }

  boolean hasInputBudget() {
    return remainingInputBytes > 0 && remainingInputNs > 0;
  }

  boolean hasDeferredInput() {
    return !deferredByTokenName.isEmpty();
  }

  void chargeInput(int byteCount, long durationNs) {
    remainingInputNs -= durationNs;
    if (backloggedIterationCount > MAX_BURST_ITERATIONS) {
      remainingInputNs += byteCount * BACKLOG_NS_PER_BYTE;
    }
    remainingInputBytes -= byteCount;
  }

  void deferInput(String tokenName, Connection connection) {
    deferredByTokenName.computeIfAbsent(tokenName, unused -> new ArrayDeque<>()).add(connection);
  }
}
