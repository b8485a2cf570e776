package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.ShardSettings;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Batches a leader's commands into Raft entries.
 *
 * <p>Each entry costs every replica a sync, several packets and several wake-ups. So the next entry
 * waits until the last one is applied, and a slower network or disk gets fewer and larger entries.
 * On a fast log, a busy leader also waits in proportion to the last entry's size, which bounds the
 * CPU time for entries. See journal/log-spacing.md.
 */
final class CommandLog {
  private static final int MAX_BATCH_COMMANDS = 2_048;
  private static final int TARGET_BATCH_BYTES = 256 << 10;

  private static final int MAX_SPARE_BUFFERS = 2;
  private static final int MAX_UNSPACED_COMMANDS = 8;
  private static final long SPACING_NS_PER_COMMAND = 50_000;
  private static final long MAX_SPACING_NS = TimeUnit.MICROSECONDS.toNanos(1_500);

  /** Waiting longer for the last entry would save few entries, and add to each group's latency. */
  private static final long MAX_IN_FLIGHT_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(8);

  /** Returns {@code commit}, or the command that replaces it for good. */
  interface LeaseChecker {
    Command checkLease(Command.DecideCommit commit, long proposalNs);
  }

  private static final class Batch {
    final long createdNs;
    final List<Runnable> callbacks = new ArrayList<>();
    long proposedNs;
    int commandCount;
    long firstLeaseDeadlineNs = Long.MAX_VALUE;

    Encoder commands;

    Batch(long createdNs, Encoder commands) {
      this.createdNs = createdNs;
      this.commands = commands;
    }
  }

  private final ShardContext context;
  private final int term;
  private final Encoder entry = new Encoder();
  private final ArrayDeque<Encoder> spareBuffers = new ArrayDeque<>();
  private final ArrayDeque<Batch> waitingBatches = new ArrayDeque<>();
  private final ArrayDeque<Batch> proposedBatches = new ArrayDeque<>();
  private final AtomicLong entryCounter;
  private final AtomicLong entryMicrosCounter;
  private LeaseChecker leaseChecker = (commit, proposalNs) -> commit;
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
    command.encode(startCommand());
  }

  /** Like {@link #append}, for a command that the caller now writes to the result. */
  Encoder startCommand() {
    Batch batch = getOpenBatch();
    batch.commandCount++;
    return batch.commands;
  }

  void setLeaseChecker(LeaseChecker leaseChecker) {
    this.leaseChecker = leaseChecker;
  }

  /**
   * Like {@link #startCommand} for a {@link Command.DecideCommit}, of which the caller writes the
   * outcome with its length. The {@link LeaseChecker} sees it if its entry is late.
   */
  Encoder startCommit(long sequence, long leaseDeadlineNs) {
    Encoder out = Command.DecideCommit.writeHeader(startCommand(), sequence);
    Batch batch = waitingBatches.getLast();
    batch.firstLeaseDeadlineNs = Math.min(batch.firstLeaseDeadlineNs, leaseDeadlineNs);
    return out;
  }

  /** Runs {@code callback} once an entry proposed after this call is applied in this leadership. */
  void runAfterApply(Runnable callback) {
    getOpenBatch().callbacks.add(callback);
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
    entryMicrosCounter.addAndGet(TimeUnit.NANOSECONDS.toMicros(nowNs - batch.createdNs));
    List<Runnable> callbacks = batch.callbacks;
    callbackCount -= callbacks.size();
    callbacks.forEach(Runnable::run);
  }

  /** Proposes the full batches, and the open one if it is due. */
  void proposeBatches() {
    long nowNs = context.lane().getNowNs();
    while (waitingBatches.size() > (nowNs < getDueNs() ? 1 : 0)
        && proposeBatch(waitingBatches.element())) {
      Batch batch = waitingBatches.remove();
      proposedBatches.add(batch);
      batch.proposedNs = nowNs;
      if (spareBuffers.size() < MAX_SPARE_BUFFERS) {
        spareBuffers.add(batch.commands);
      }

      nextProposalNs =
          nowNs
              + Math.min(
                  MAX_SPACING_NS,
                  (batch.commandCount - MAX_UNSPACED_COMMANDS) * SPACING_NS_PER_COMMAND);
    }
  }

  /** Returns when the open batch is due, unless it waits for the replica instead. */
  long getDeadlineNs() {
    return waitingBatches.isEmpty() || getDueNs() <= context.lane().getNowNs()
        ? Actor.NO_DEADLINE
        : getDueNs();
  }

  /** The spacing ends a margin before a lease does, because a timer can be late. */
  private long getDueNs() {
    Batch lastProposed = proposedBatches.peekLast();
    long dueNs =
        lastProposed == null ? nextProposalNs : lastProposed.proposedNs + MAX_IN_FLIGHT_WAIT_NS;
    Batch openBatch = waitingBatches.peekLast();
    return openBatch == null
        ? dueNs
        : Math.min(dueNs, openBatch.firstLeaseDeadlineNs - ShardSettings.LOG_MARGIN_NS);
  }

  void poll() {
    proposeBatches();
    Batch oldest = proposedBatches.isEmpty() ? waitingBatches.peek() : proposedBatches.peek();
    delayNs = oldest == null ? 0 : context.lane().getNowNs() - oldest.createdNs;
  }

  private boolean proposeBatch(Batch batch) {
    // The entry's time is read first, so that it is within each lease that passes the check.
    long unixTimeMs = context.lane().getUnixTimeMs();
    long proposalNs = context.lane().readClockNs();
    if (proposalNs >= batch.firstLeaseDeadlineNs) {
      checkLeases(batch, proposalNs);
    }
    CommandBatch.writeHeader(
        entry.clear(), term, context.state().computeEntryTimeMs(unixTimeMs), batch.commandCount);
    batch.commands.toEncoded().copyTo(entry);
    return context.replica().propose(entry.toByteArray());
  }

  private void checkLeases(Batch batch, long proposalNs) {
    Decoder in = batch.commands.toEncoded().createDecoder();
    Encoder checked = new Encoder();
    while (in.hasRemaining()) {
      Command command = Command.decode(in);
      checked.write(
          command instanceof Command.DecideCommit commit
              ? leaseChecker.checkLease(commit, proposalNs)
              : command);
    }
    checked.toEncoded().copyTo(batch.commands.clear());
  }

  private Batch getOpenBatch() {
    Batch batch = waitingBatches.peekLast();
    if (batch != null
        && batch.commandCount < MAX_BATCH_COMMANDS
        && batch.commands.getLength() < TARGET_BATCH_BYTES) {
      return batch;
    }
    Encoder commands = Objects.requireNonNullElseGet(spareBuffers.poll(), Encoder::new);
    waitingBatches.add(new Batch(context.lane().getNowNs(), commands.clear()));
    return waitingBatches.getLast();
  }
}
