package io.leglock.venue.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageBuffer;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.venue.settings.VenueSettings;
import java.util.ArrayDeque;
import java.util.Comparator;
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

  private static final int MAX_FREE_BUFFER_COUNT = 32;

  /** The messages of one tick. Only buckets are sorted, so adding a message takes constant time. */
  private record Bucket(long dueNs, MessageBuffer messages) {}

  /** Returns a due message in the form that the receiver takes. */
  interface MessageAccessor {
    Message getMessage(MessageBuffer messages, int index);
  }

  private final Long2ObjectHashMap<Bucket> bucketsByDueNs = new Long2ObjectHashMap<>();
  private final PriorityQueue<Bucket> buckets =
      new PriorityQueue<>(Comparator.comparingLong(Bucket::dueNs));
  private final ArrayDeque<MessageBuffer> freeBuffers = new ArrayDeque<>();
  private final MessageAccessor accessor;
  private final DeliverySchedule schedule;
  private final Metrics metrics;

  /** Not a {@code BiConsumer}, whose bridge method casts; see {@link Message#asShardMessage}. */
  private final Network receiver;

  private int messageCount;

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

  /** Returns the delay that {@code message} got. */
  long addMessage(Address peer, Message message, long nowNs) {
    if (!schedule.hasDelay()) {
      receiver.send(peer, message);
    } else if (messageCount == CAPACITY) {
      metrics.countEvent("delay_line_overflow");
    } else {
      Bucket bucket = getBucket(schedule.computeDueNs(nowNs));
      bucket.messages().addMessage(peer, message);
      messageCount++;
      return Math.max(0, bucket.dueNs() - nowNs);
    }
    return 0;
  }

  void deliverDueMessages(long nowNs) {
    while (getDeadlineNs() <= nowNs) {
      Bucket bucket = buckets.remove();
      bucketsByDueNs.remove(bucket.dueNs());
      MessageBuffer messages = bucket.messages();
      messageCount -= messages.getMessageCount();
      for (int index = 0; index < messages.getMessageCount(); index++) {
        deliverMessage(messages, index);
      }
      if (freeBuffers.size() < MAX_FREE_BUFFER_COUNT) {
        messages.clear();
        freeBuffers.push(messages);
      }
    }
  }

  private void deliverMessage(MessageBuffer messages, int index) {
    Message message;
    try {
      message = accessor.getMessage(messages, index);
    } catch (MalformedDataException e) {
      // The connection checked only the header.
      metrics.countEvent("venue_malformed_message");
      return;
    }
    receiver.send(messages.getPeer(index), message);
  }

  boolean hasDelay() {
    return schedule.hasDelay();
  }

  long getDeadlineNs() {
    Bucket first = buckets.peek();
    return first == null ? Actor.NO_DEADLINE : first.dueNs();
  }

  private Bucket getBucket(long dueNs) {
    Bucket bucket = bucketsByDueNs.get(dueNs);
    if (bucket == null) {
      MessageBuffer buffer = freeBuffers.isEmpty() ? new MessageBuffer() : freeBuffers.pop();
      bucket = new Bucket(dueNs, buffer);
      bucketsByDueNs.put(dueNs, bucket);
      buckets.add(bucket);
    }
    return bucket;
  }
}
