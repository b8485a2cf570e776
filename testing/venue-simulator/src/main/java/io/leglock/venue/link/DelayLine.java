package io.leglock.venue.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.venue.settings.VenueSettings;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Holds each message until the tick that its {@link DeliverySchedule} chooses.
 *
 * <p>Messages wait as bytes. They leave the cache meanwhile, and reading a buffer in order costs
 * far fewer misses than following the references of each message.
 */
final class DelayLine {
  /** Beyond this many messages in flight, the line drops new ones, as a full network queue does. */
  static final int CAPACITY = 1 << 20;

  private static final int MAX_FREE_BUCKET_COUNT = 64;

  /**
   * Consumes a due message of {@code stream}, and returns it in the form that the receiver takes.
   */
  interface MessageAccessor {
    Message readMessage(MessageFraming framing, Decoder stream);
  }

  /** Only buckets are sorted, so adding a message takes constant time. */
  private final PriorityQueue<TickBucket> buckets =
      new PriorityQueue<>((first, second) -> Long.compare(first.dueNs, second.dueNs));

  private final Long2ObjectHashMap<TickBucket> bucketsByDueNs = new Long2ObjectHashMap<>();
  private final ArrayDeque<TickBucket> freeBuckets = new ArrayDeque<>();
  private final MessageFraming framing = new MessageFraming();
  private final Decoder stream = new Decoder(new byte[0]);
  private final MessageAccessor accessor;
  private final DeliverySchedule schedule;
  private final Metrics metrics;

  /** Not a {@code BiConsumer}, whose bridge method casts; see {@link Message#asShardMessage}. */
  private final Network receiver;

  private int messageCount;
  private long deadlineNs = Actor.NO_DEADLINE;

  DelayLine(
      VenueSettings.Latency settings,
      TickGrid ticks,
      SplittableRandom random,
      Metrics metrics,
      MessageAccessor accessor,
      Network receiver) {
    this.schedule = new DeliverySchedule(settings, ticks, random);
    this.accessor = accessor;
    this.metrics = metrics;
    this.receiver = receiver;
  }

  /** Applies to later messages. Those in flight keep their delay. */
  void updateSettings(VenueSettings.Latency settings) {
    schedule.updateSettings(settings);
  }

  void setMinDelayNs(long delayNs) {
    schedule.setMinDelayNs(delayNs);
  }

  /** Returns the delay that {@code message} got. */
  long addMessage(Address peer, Message message, long nowNs) {
    if (!schedule.hasDelay()) {
      receiver.send(peer, message);
    } else if (messageCount == CAPACITY) {
      metrics.countEvent("delay_line_overflow");
    } else {
      long dueNs = schedule.computeDueNs(nowNs);
      TickBucket bucket = bucketsByDueNs.get(dueNs);
      (bucket == null ? addBucket(dueNs) : bucket).addMessage(peer, message);
      messageCount++;
      return Math.max(0, dueNs - nowNs);
    }
    return 0;
  }

  void deliverDueMessages(long nowNs) {
    while (deadlineNs <= nowNs) {
      TickBucket bucket = buckets.remove();
      bucketsByDueNs.remove(bucket.dueNs);
      deadlineNs = buckets.isEmpty() ? Actor.NO_DEADLINE : buckets.element().dueNs;
      bucket.openStream(stream);
      while (stream.hasRemaining()) {
        messageCount--;
        deliverMessage(TickBucket.readPeer(stream));
      }
      if (bucket.clear() && freeBuckets.size() < MAX_FREE_BUCKET_COUNT) {
        freeBuckets.push(bucket);
      }
    }
  }

  private void deliverMessage(Address peer) {
    Message message;
    try {
      message = accessor.readMessage(framing, stream);
    } catch (MalformedDataException e) {
      // The connection checked only the header, so the stream is at the next peer.
      metrics.countEvent("venue_malformed_message");
      return;
    }
    receiver.send(peer, message);
  }

  boolean hasDelay() {
    return schedule.hasDelay();
  }

  long getDeadlineNs() {
    return deadlineNs;
  }

  private TickBucket addBucket(long dueNs) {
    TickBucket bucket = freeBuckets.isEmpty() ? new TickBucket() : freeBuckets.pop();
    bucket.dueNs = dueNs;
    bucketsByDueNs.put(dueNs, bucket);
    buckets.add(bucket);
    deadlineNs = Math.min(deadlineNs, dueNs);
    return bucket;
  }
}
