package io.leglock.gateway.stream;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.feed.FeedEntries;

/** The reader of a {@link FeedStream}. The thread of the stream's fan-out makes every call. */
public interface FeedSink {
  /**
   * Returns whether the reader can take more outcomes. Otherwise the stream only keeps its position
   * until {@link FeedStream#onWritable}.
   */
  boolean isWritable();

  /**
   * Receives a batch at least once a second. A reader that is not writable gets empty ones, after
   * the few pages that were already being read.
   *
   * @param atEnd whether the stream has had every outcome that was reported before it was opened
   */
  void onBatch(FeedEntries entries, String cursor, boolean atEnd);

  /** Is called once a second while the stream cannot advance on some shard. */
  void onInterruption(String reason);

  /** Reports that the stream is closed. */
  void onFailure(RequestFailedException failure);
}
