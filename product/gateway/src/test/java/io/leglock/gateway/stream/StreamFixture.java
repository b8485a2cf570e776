package io.leglock.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.FeedBatch;
import io.leglock.client.FeedListener;
import io.leglock.client.FeedStreams;
import io.leglock.client.FeedSubscription;
import io.leglock.client.RequestFailedException;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Gateways and clients on one thread, joined by a queue of messages that a test can disturb. */
abstract class StreamFixture {
  static final int SHARD_COUNT = 3;
  static final String CLUSTER_ID = "cluster";

  final Metrics metrics = new Metrics();
  final ModelShards shards = new ModelShards(SHARD_COUNT);
  final List<Gateway> gateways = new ArrayList<>();
  final List<Reader> readers = new ArrayList<>();
  final List<Runnable> deliveries = new ArrayList<>();
  long nowNs = TimeUnit.SECONDS.toNanos(10);

  /** Each gateway is one thread of {@code hub}'s process. */
  final class Gateway {
    final Address address = Address.ofCoordinator(gateways.size(), 0);
    final BinaryFeedService service;
    boolean hasLease = true;

    Gateway(FeedHub hub) {
      service =
          new BinaryFeedService(
              hub,
              (client, message) -> sendToReader(readers.get(client.index()), message),
              () -> {});
      gateways.add(this);
    }

    private void sendToReader(Reader reader, Message message) {
      deliveries.add(() -> reader.streams.tryConsumeMessage(address, message, nowNs));
    }
  }

  /** A client with one subscription. */
  final class Reader implements FeedListener {
    final Address address = Address.ofClient(readers.size());
    final FeedStreams streams = new FeedStreams(this::sendToGateway, () -> {});
    final List<FinalGroup> outcomes = new ArrayList<>();
    final List<FeedBatch> batches = new ArrayList<>();
    final List<String> interruptions = new ArrayList<>();
    final Grant grant;
    final FeedFilter filter;
    final FeedSubscription subscription;
    Gateway gateway;
    RequestFailedException failure;

    Reader(Gateway gateway, AccountRange accounts, String cursor, FeedFilter filter) {
      grant = new Grant("desk", List.of(accounts), false);
      this.filter = filter;
      readers.add(this);
      subscription = streams.subscribe(cursor, filter, this);
      moveTo(gateway);
    }

    void moveTo(Gateway next) {
      if (gateway != null) {
        gateway.service.onGrantChange(address, null);
      }
      gateway = next;
      streams.onGatewayChange(null, nowNs);
      streams.onGatewayChange(next.address, nowNs);
    }

    String getCursor() {
      return batches.get(batches.size() - 1).cursor();
    }

    @Override
    public void onBatch(FeedBatch batch) {
      batches.add(batch);
      for (FinalGroup outcome : batch.groups()) {
        ModelShards.Shard shard = shards.shards.get(ModelShards.parseShard(outcome));
        assertThat(shard.durableCount).as("durable outcomes").isPositive();
        assertThat(outcome.sequence())
            .as("an outcome that is shown before it is durable")
            .isLessThanOrEqualTo(shard.outcomes.get(shard.durableCount - 1).sequence());
        outcomes.add(outcome);
      }
    }

    @Override
    public void onFailure(RequestFailedException cause) {
      if (cause.getCause() != null) {
        throw new AssertionError(cause);
      }
      failure = cause;
    }

    @Override
    public void onInterruption(RequestFailedException cause) {
      interruptions.add(cause.getDetail());
    }

    private void sendToGateway(Address receiver, Message message) {
      Gateway target = gateways.get(receiver.index());
      deliveries.add(
          () -> target.service.tryServeRequest(address, grant, (ClientRequest) message, nowNs));
    }
  }

  FeedHub createHub(long bufferBytes) {
    return new FeedHub(CLUSTER_ID, SHARD_COUNT, shards, bufferBytes, () -> nowNs, metrics);
  }

  Reader followAccount(Gateway gateway, int account, String cursor) {
    return new Reader(gateway, new AccountRange(account, account), cursor, FeedFilter.ALL);
  }

  FinalGroup commitOutcome(int shard, int account) {
    FinalGroup outcome = shards.addOutcome(shard, account, null, 2);
    shards.syncShard(shard);
    return outcome;
  }

  void pollActors() {
    readers.forEach(reader -> reader.streams.poll(nowNs));
    gateways.forEach(gateway -> gateway.service.poll(nowNs, gateway.hasLease));
  }

  void deliverMessages() {
    while (!deliveries.isEmpty()) {
      deliveries.remove(0).run();
    }
  }

  /** Runs without a fault, in steps of 1 ms. */
  void runFor(long durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      nowNs += TimeUnit.MILLISECONDS.toNanos(1);
      shards.answerQueries();
      pollActors();
      deliverMessages();
    }
  }
}
