package io.leglock.gateway.stream;

import io.leglock.client.RequestFailedException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The reads of a stream that is behind its fan-out on one shard. */
final class CatchUp {
  /** Whether the stream has yet to reach the first {@code end}. */
  boolean isInitial;

  /** The shard's end, which proves the position valid. Null until it is read. */
  ShardTail.@Nullable End end;

  /** Set if the position lies beyond {@code end}, so that only the shard can judge it. */
  boolean isPositionSuspect;

  @Nullable CompletableFuture<ShardTail.End> endRead;
  @Nullable CompletableFuture<ShardHistory.Page> historyRead;

  /** Set after a failed read, until the fan-out's next tick. */
  boolean isDeferred;

  /** Returns the result of the completed {@code read}, or null if it should be repeated later. */
  <T> @Nullable T takeResult(CompletableFuture<T> read) {
    try {
      return read.join();
    } catch (CompletionException e) {
      RequestFailedException failure = FeedFailures.unwrapFailure(e);
      if (FeedFailures.isFinal(failure)) {
        throw failure;
      }
      isDeferred = true;
      return null;
    }
  }
}
