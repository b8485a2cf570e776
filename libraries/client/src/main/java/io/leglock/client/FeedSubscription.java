package io.leglock.client;

/**
 * A stream of outcomes that a gateway pushes, each exactly once, also across failovers. It is
 * thread-safe. A call from another thread does not wait for a running call of the listener.
 */
public interface FeedSubscription extends AutoCloseable {
  /** Stops the batches until {@link #resume}, for any length of time and without a loss. */
  void pause();

  void resume();

  @Override
  void close();
}
