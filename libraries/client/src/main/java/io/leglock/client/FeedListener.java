package io.leglock.client;

/**
 * Receives the outcomes of a {@link FeedSubscription}. The client's thread makes one call at a
 * time, so a listener must not block: it can {@linkplain FeedSubscription#pause pause} instead.
 */
public interface FeedListener {
  /**
   * Receives the outcomes that follow the previous batch. A batch is empty if only the cursor has
   * advanced. Its {@code atEnd} is true once the listener has had every outcome that was reported
   * before the subscription. An exception ends the subscription.
   */
  void onBatch(FeedBatch batch);

  /** Reports that the subscription has ended, other than by its own {@code close}. */
  void onFailure(RequestFailedException failure);

  /**
   * Is called about once a second while no gateway answers or a shard is unavailable. The
   * subscription continues, and loses nothing.
   */
  default void onInterruption(RequestFailedException cause) {}
}
