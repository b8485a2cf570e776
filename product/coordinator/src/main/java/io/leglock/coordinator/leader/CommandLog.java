package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.codec.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Batches a leader's commands into Raft entries, which replicate whatever else is in flight.
 *
 * <p>Each entry costs every replica a sync, several packets and several wake-ups. So the next entry
 * waits in proportion to the last one's size, up to a limit. A lightly loaded leader never waits.
 * See journal/network-roofline.md.
 */
final class CommandLog {
  private static final int MAX_BATCH_COMMANDS = 2_048;

  private static final int MAX_UNSPACED_COMMANDS = 8;
  private static final long SPACING_NS_PER_COMMAND = 50_000;
  private static final long MAX_SPACING_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private record Batch(long createdNs, List<Command> commands, List<Runnable> callbacks) {}

  private final ShardContext context;
  private final int term;
  private final Encoder encoder = new Encoder();
  private final ArrayDeque<Batch> waitingBatches = new ArrayDeque<>();
  private final ArrayDeque<Batch> proposedBatches = new ArrayDeque<>();
  private final AtomicLong entryCounter;
  private final AtomicLong entryMicrosCounter;
  private int callbackCount;
  private long delayNs;
  private long nextProposalNs;

  CommandLog(ShardContext context, int term) {
    this.context = context;
    this.term = term;
    this.entryCounter = context.lane().getMetrics().getCounter("log_entries");
    this.entryMicrosCounter = context.lane().getMetrics().getCounter("log_entry_micros");
  }

  /** Commands are applied in the order of this call, or not at all once the leadership ends. */
  void append(Command command) {
    getOpenBatch().commands().add(command);
  }

  /** Runs {@code callback} once an entry proposed after this call is applied in this leadership. */
  void runAfterApply(Runnable callback) {
    getOpenBatch().callbacks().add(callback);
    callbackCount++;
  }

  /** Returns false when requests that need a callback must be dropped to bound the queue. */
  boolean hasCallbackCapacity() {
    return callbackCount < ShardState.MAX_OPEN_GROUPS;
  }

  boolean isEmpty() {
    return proposedBatches.isEmpty() && waitingBatches.isEmpty();
  }

  /** Returns the age, at the last poll, of the oldest command that was not yet applied. */
  long getDelayNs() {
    return delayNs;
  }

  void onBatchApplied() {
    Batch batch = proposedBatches.remove();
    long nowNs = context.lane().getNowNs();
    entryCounter.incrementAndGet();
    entryMicrosCounter.addAndGet(TimeUnit.NANOSECONDS.toMicros(nowNs - batch.createdNs()));
    List<Runnable> callbacks = batch.callbacks();
    callbackCount -= callbacks.size();
    callbacks.forEach(Runnable::run);
  }

  /** Proposes the full batches, and the open one if it is due. */
  void proposeBatches() {
    long nowNs = context.lane().getNowNs();
    while (waitingBatches.size() > (nowNs < nextProposalNs ? 1 : 0)
        && proposeBatch(waitingBatches.element())) {
      Batch batch = waitingBatches.remove();
      proposedBatches.add(batch);

      nextProposalNs =
          nowNs
              + Math.min(
                  MAX_SPACING_NS,
                  (batch.commands().size() - MAX_UNSPACED_COMMANDS) * SPACING_NS_PER_COMMAND);
    }
  }

  /** Returns when the open batch is due, unless it waits for the replica instead. */
  long getDeadlineNs() {
    return waitingBatches.isEmpty() || nextProposalNs <= context.lane().getNowNs()
        ? Actor.NO_DEADLINE
        : nextProposalNs;
  }

  void poll() {
    proposeBatches();
    Batch oldest = proposedBatches.isEmpty() ? waitingBatches.peek() : proposedBatches.peek();
    delayNs = oldest == null ? 0 : context.lane().getNowNs() - oldest.createdNs();
  }

  private boolean proposeBatch(Batch batch) {
    CommandBatch entry = new CommandBatch(term, context.lane().getUnixTimeMs(), batch.commands());
    return context.replica().propose(encoder.clear().write(entry).toByteArray());
  }

  private Batch getOpenBatch() {
    Batch batch = waitingBatches.peekLast();
    if (batch == null || batch.commands().size() >= MAX_BATCH_COMMANDS) {
      batch = new Batch(context.lane().getNowNs(), new ArrayList<>(), new ArrayList<>());
      waitingBatches.add(batch);
    }
    return batch;
  }
}
