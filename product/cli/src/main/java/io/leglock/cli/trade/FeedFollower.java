package io.leglock.cli.trade;

import io.leglock.client.FeedBatch;
import io.leglock.client.FeedListener;
import io.leglock.client.FeedSubscription;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.operations.ClusterException;
import io.leglock.protocol.group.FinalGroup;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes a subscription's outcomes to a thread that may block, and pauses it while that lags. */
final class FeedFollower implements FeedListener, AutoCloseable {
  private static final int MAX_QUEUED_GROUPS = 16_384;

  private final FeedSubscription subscription;
  private List<FinalGroup> groups = new ArrayList<>();
  private @Nullable FeedBatch lastBatch;
  private @Nullable RequestFailedException failure;
  private @Nullable String interruption;
  private @Nullable String printedInterruption;

  FeedFollower(
      LeglockClient client, String cursor, @Nullable Instant since, @Nullable LocalDate tradeDate) {
    synchronized (this) {
      subscription = client.subscribeFeed(cursor, since, tradeDate, this);
    }
  }

  /** Waits for the next batches, and returns them as one. Prints each new cause of a delay. */
  synchronized FeedBatch takeBatch() throws InterruptedException {
    while (lastBatch == null) {
      if (failure != null) {
        throw new ClusterException(String.valueOf(failure.getMessage()), failure);
      } else if (interruption != null && !interruption.equals(printedInterruption)) {
        printedInterruption = interruption;
        System.err.println("warning: the feed is delayed: " + interruption);
      }
      wait();
    }
    FeedBatch batch = new FeedBatch(groups, lastBatch.cursor(), lastBatch.atEnd());
    groups = new ArrayList<>();
    lastBatch = null;
    subscription.resume();
    return batch;
  }

  @Override
  public synchronized void onBatch(FeedBatch batch) {
    groups.addAll(batch.groups());
    lastBatch = batch;
    if (groups.size() >= MAX_QUEUED_GROUPS) {
      subscription.pause();
    }
    notifyAll();
  }

  @Override
  public synchronized void onInterruption(RequestFailedException cause) {
    interruption = cause.getDetail();
    notifyAll();
  }

  @Override
  public synchronized void onFailure(RequestFailedException cause) {
    failure = cause;
    notifyAll();
  }

  @Override
  public void close() {
    subscription.close();
  }
}
