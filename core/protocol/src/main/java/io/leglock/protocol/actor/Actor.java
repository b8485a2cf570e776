package io.leglock.protocol.actor;

import io.leglock.protocol.message.Message;

/**
 * A single-threaded state machine that receives messages and time as arguments. The same actor runs
 * on a Netty event loop in production and on the scheduler of the deterministic simulation, so it
 * never reads a clock, starts a thread or uses an unseeded random source.
 *
 * <p>{@code nowNs} is the node's monotonic clock: positive, with an arbitrary origin. An exception
 * from any method is a broken invariant and stops the node.
 */
public interface Actor {
  /** The deadline of an actor with no timer. */
  long NO_DEADLINE = Long.MAX_VALUE;

  /** Hints that the next messages have waited {@code delayNs} for this actor's thread. */
  default void onInputDelay(long delayNs, long nowNs) {}

  /** Hints after each batch of events what {@link LoopMeter} measures for this actor's thread. */
  default void onStandingDelay(long delayNs) {}

  void onMessage(Address sender, Message message, long nowNs);

  /**
   * Returns whether this actor only forwards the messages of nodes and venues, and so may receive
   * them as {@code EncodedMessage}. The result never changes.
   */
  default boolean acceptsEncodedMessages() {
    return false;
  }

  /** Hints why a dial of {@code peer} failed its handshake. {@link #onDisconnect} follows. */
  default void onConnectionRefused(
      Address peer, ConnectionRefusal reason, String detail, long nowNs) {}

  /** Hints that the connection to {@code peer} closed or could not be opened. */
  void onDisconnect(Address peer, long nowNs);

  /**
   * Hints that the batch of events has ended. A host that calls it writes the output so far before
   * the poll, so what is sent here does not wait for a long one.
   */
  default void onInputEnd(long nowNs) {}

  /**
   * Runs due timers and flushes batched work. Called after each batch of events, when a disk write
   * completes, and at the returned deadline.
   *
   * @return the time of the next timer, or {@link #NO_DEADLINE}
   */
  long poll(long nowNs);
}
