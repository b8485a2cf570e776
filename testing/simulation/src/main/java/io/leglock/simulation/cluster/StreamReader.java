package io.leglock.simulation.cluster;

import io.leglock.client.FeedBatch;
import io.leglock.client.FeedListener;
import io.leglock.client.FeedStreams;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.simulation.invariant.StreamInvariants;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/** Follows the feed from its start, and checks each batch. */
final class StreamReader implements FeedListener {
  private static final long MAX_START_DELAY_NS = 3 * Scheduler.SECOND_NS;

  private final RunContext context;
  private final FeedStreams streams;
  private final FeedFilter filter;
  private final StreamInvariants invariants;
  private final Queue<FeedBatch> uncheckedBatches = new ArrayDeque<>();
  private String cursor = LeglockClient.FIRST_CURSOR;
  private boolean isRevoked;

  /** A late start makes the gateway read the archive. */
  StreamReader(Cluster cluster, FeedStreams streams) {
    this.streams = streams;
    context = cluster.getContext();
    AccountSet accounts =
        context.random().nextBoolean(0.75) ? AccountSet.ALL : AccountSet.ofAccount(0);
    filter = FeedFilter.ALL.withAccounts(accounts);
    invariants =
        new StreamInvariants(
            cluster.getHistory(),
            cluster.getClientInvariants(),
            accounts,
            cluster.getShape().shardCount());
    scheduleSubscription();
  }

  void markRevoked() {
    isRevoked = true;
    invariants.onRevocation();
  }

  Optional<String> findMissingOutcome() {
    return isRevoked ? Optional.empty() : invariants.findMissingOutcome();
  }

  /** The check runs outside the client, which would turn its exception into a failure. */
  @Override
  public void onBatch(FeedBatch batch) {
    cursor = batch.cursor();
    batch.groups().forEach(outcome -> context.metrics().countEvent("stream_outcome"));
    uncheckedBatches.add(batch);
    context
        .scheduler()
        .scheduleAfter(0, () -> uncheckedBatches.remove().groups().forEach(invariants::onOutcome));
  }

  /** After any other failure the stream lacks outcomes, which only a loss of data excuses. */
  @Override
  public void onFailure(RequestFailedException failure) {
    context.trace().recordEvent("a stream failed: " + failure.getMessage());
    if (failure.getCode() == ErrorCode.SHARD_STOPPED) {
      scheduleSubscription();
    }
  }

  private void scheduleSubscription() {
    context
        .scheduler()
        .scheduleAfter(
            context.random().nextLong(MAX_START_DELAY_NS),
            () -> streams.subscribe(cursor, filter, this));
  }
}
