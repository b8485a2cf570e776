package io.leglock.harness.load;

import io.leglock.client.FeedBatch;
import io.leglock.client.FeedListener;
import io.leglock.client.RequestFailedException;
import io.leglock.operations.ClusterException;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.NameFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One client's subscription to the outcomes of its account. It runs on the client's thread. */
final class OutcomeStream implements FeedListener {
  private final CompletableFuture<Void> established = new CompletableFuture<>();
  private final int account;
  private final Consumer<Throwable> failureHandler;

  /** No group of this load precedes it, so earlier outcomes are those of another load. */
  private Consumer<FinalGroup> eventHandler = event -> {};

  private long missingEventCount;

  OutcomeStream(int account, Consumer<Throwable> failureHandler) {
    this.account = account;
    this.failureHandler = failureHandler;
  }

  /** Completes once every later submission will reach this stream. */
  CompletableFuture<Void> getEstablished() {
    return established;
  }

  void setEventHandler(Consumer<FinalGroup> handler) {
    eventHandler = handler;
    missingEventCount = 0;
  }

  void expectEvent() {
    missingEventCount++;
  }

  /** Only tells the load when to end. The checker decides what the stream lacks. */
  boolean isCaughtUp() {
    return missingEventCount <= 0;
  }

  @Override
  public void onBatch(FeedBatch batch) {
    established.complete(null);
    missingEventCount -= batch.groups().size();
    try {
      batch.groups().forEach(eventHandler);
    } catch (RuntimeException e) {
      failureHandler.accept(e);
    }
  }

  @Override
  public void onFailure(RequestFailedException failure) {
    failureHandler.accept(
        new ClusterException(
            "the stream of %s ended: %s"
                .formatted(NameFormat.ACCOUNT.format(account), failure.getMessage()),
            failure));
  }
}
