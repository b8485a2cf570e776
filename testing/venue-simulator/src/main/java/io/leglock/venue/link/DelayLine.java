package io.leglock.venue.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Batch;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Holds each message until the tick that its {@link DeliverySchedule} chooses.
 *
 * <p>Messages wait as bytes. They leave the cache meanwhile, and reading a buffer in order costs
 * far fewer misses than following the references of each message.
 */
final class DelayLine<T> {
  /** Beyond this many messages in flight, the line drops new ones, as a full network queue does. */
  static final int CAPACITY = 1 << 20;

  /** Gets the messages of a tick as one batch, and a message with no delay by itself. */
  interface Receiver<T> {
    void acceptMessage(Address peer, T message);

    default void acceptBatch(Batch<T> batch) {
      batch.forEach(this::acceptMessage);
    }
  }

  /** The messages of one tick. Only buckets are sorted, so adding a message takes constant time. */
  private record Bucket<T>(long dueNs, List<Address> peers, Encoder messages, Codec<T> codec)
      implements Batch<T> {
    @Override
    public int getSize() {
      return peers.size();
    }

    @Override
    public void forEach(BiConsumer<Address, T> receiver) {
      Decoder in = new Decoder(messages.getBuffer(), 0, messages.getLength());
      for (Address peer : peers) {
        receiver.accept(peer, codec.decoder().apply(in));
      }
    }
  }

  /** Converts a message to bytes and back. */
  record Codec<T>(BiConsumer<T, Encoder> encoder, Function<Decoder, T> decoder) {}

  private final Long2ObjectHashMap<Bucket<T>> bucketsByDueNs = new Long2ObjectHashMap<>();
  private final PriorityQueue<Bucket<T>> buckets =
      new PriorityQueue<>(Comparator.comparingLong(Bucket::dueNs));
  private final Codec<T> codec;
  private final DeliverySchedule schedule;
  private final Metrics metrics;
  private final Receiver<T> receiver;
  private int messageCount;

  DelayLine(
      VenueSettings.Latency settings,
      TickGrid ticks,
      SplittableRandom random,
      Metrics metrics,
      Codec<T> codec,
      Receiver<T> receiver) {
    this.schedule = new DeliverySchedule(settings, ticks, random);
    this.codec = codec;
    this.metrics = metrics;
    this.receiver = receiver;
  }

  /** Applies to later messages. Those in flight keep their delay. */
  void updateSettings(VenueSettings.Latency settings) {
    schedule.updateSettings(settings);
  }

  /** Returns the delay that {@code message} got. */
  long addMessage(Address peer, T message, long nowNs) {
    if (!schedule.hasDelay()) {
      receiver.acceptMessage(peer, message);
    } else if (messageCount == CAPACITY) {
      metrics.countEvent("delay_line_overflow");
    } else {
      Bucket<T> bucket = getBucket(schedule.computeDueNs(nowNs));
      bucket.peers().add(peer);
      codec.encoder().accept(message, bucket.messages());
      messageCount++;
      return Math.max(0, bucket.dueNs() - nowNs);
    }
    return 0;
  }

  void deliverDueMessages(long nowNs) {
    while (getDeadlineNs() <= nowNs) {
      Bucket<T> bucket = buckets.remove();
      bucketsByDueNs.remove(bucket.dueNs());
      messageCount -= bucket.getSize();
      receiver.acceptBatch(bucket);
    }
  }

  long getDeadlineNs() {
    Bucket<T> first = buckets.peek();
    return first == null ? Actor.NO_DEADLINE : first.dueNs();
  }

  private Bucket<T> getBucket(long dueNs) {
    Bucket<T> bucket = bucketsByDueNs.get(dueNs);
    if (bucket == null) {
      bucket = new Bucket<>(dueNs, new ArrayList<>(), new Encoder(), codec);
      bucketsByDueNs.put(dueNs, bucket);
      buckets.add(bucket);
    }
    return bucket;
  }
}
