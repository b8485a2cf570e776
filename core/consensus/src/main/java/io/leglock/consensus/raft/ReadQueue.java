package io.leglock.consensus.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The linearizable reads of one leadership (ReadIndex). All that wait share the next round of
 * heartbeats, whose replies prove that no later leader existed when the reads arrived.
 */
final class ReadQueue {
  private static final int MAX_WAITING_COUNT = 1 << 20;

  private final RaftCore core;
  private final Supplier<BooleanSupplier> roundStarter;
  private List<Runnable> waitingReads = new ArrayList<>();
  private List<Runnable> roundReads = List.of();
  private @Nullable BooleanSupplier isRoundConfirmed;
  private long roundIndex;

  /** {@code roundStarter} sends a round, and returns a test of whether a quorum has answered it. */
  ReadQueue(RaftCore core, Supplier<BooleanSupplier> roundStarter) {
    this.core = core;
    this.roundStarter = roundStarter;
  }

  /** Queues {@code read}, or returns false if the queue is full. */
  boolean addRead(Runnable read) {
    return waitingReads.size() < MAX_WAITING_COUNT && waitingReads.add(read);
  }

  void poll(long appliedIndex) {
    while (isRoundConfirmed != null || !waitingReads.isEmpty()) {
      if (isRoundConfirmed == null) {
        roundReads = waitingReads;
        waitingReads = new ArrayList<>();
        roundIndex = core.getCommitIndex();
        isRoundConfirmed = roundStarter.get();
      }
      if (appliedIndex < roundIndex || !isRoundConfirmed.getAsBoolean()) {
        return;
      }
      isRoundConfirmed = null;
      roundReads.forEach(Runnable::run);
      roundReads = List.of();
    }
  }
}
