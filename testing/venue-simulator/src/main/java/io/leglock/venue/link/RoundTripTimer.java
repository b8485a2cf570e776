package io.leglock.venue.link;

import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.session.SessionMessageView;
import io.leglock.protocol.message.session.VenueTiming;
import io.leglock.protocol.metrics.Stage;
import java.util.Objects;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Adds the injected delay and the wait for the engine to the participant's {@link VenueTiming}. It
 * decodes no message: code that runs for one group in 128 stays interpreted at a quiet venue.
 */
final class RoundTripTimer {
  /** A round trip replaces an earlier one with the same slot, whose sample is then lost. */
  private static final int SLOT_COUNT = 1 << 14;

  /** Where a message has copies, its delay starts with the first and ends with the first due. */
  private static final class RoundTrip {
    private final long key;
    private long inboundStartNs = Long.MAX_VALUE;
    private long inboundEndNs = Long.MAX_VALUE;
    private long outboundStartNs = Long.MAX_VALUE;
    private long outboundEndNs = Long.MAX_VALUE;
    private long fsyncNs = -1;

    RoundTrip(long key) {
      this.key = key;
    }
  }

  private static final long NOT_SAMPLED = -1;
  private static final int SHARD_SHIFT = 48;

  private final @Nullable RoundTrip[] roundTrips = new RoundTrip[SLOT_COUNT];
  private long nextFsyncNs;

  void onInbound(Message message, long arrivalNs, long delayNs) {
    long key = findRequestKey(message);
    if (key != NOT_SAMPLED) {
      RoundTrip trip = findRoundTrip(key);
      if (trip == null) {
        trip = new RoundTrip(key);
        roundTrips[getSlot(key)] = trip;
      }
      trip.inboundStartNs = Math.min(trip.inboundStartNs, arrivalNs);
      trip.inboundEndNs = Math.min(trip.inboundEndNs, arrivalNs + delayNs);
    }
  }

  /** Takes the participant's timing of its next answer. */
  void onTiming(VenueTiming timing) {
    nextFsyncNs = timing.fsyncNs();
  }

  void onOutbound(Message message, long sentNs, long delayNs) {
    RoundTrip trip = findRoundTrip(findAnswerKey(message));
    if (trip != null) {
      trip.outboundStartNs = Math.min(trip.outboundStartNs, sentNs);
      trip.outboundEndNs = Math.min(trip.outboundEndNs, sentNs + delayNs);
      trip.fsyncNs = trip.fsyncNs < 0 ? nextFsyncNs : trip.fsyncNs;
    }
  }

  /** Returns the timing to send before {@code message}, if that ends a sampled round trip. */
  @Nullable VenueTiming finishRoundTrip(Message message, long nowNs) {
    RoundTrip trip = findRoundTrip(findAnswerKey(message));
    if (trip == null) {
      return null;
    }
    roundTrips[getSlot(trip.key)] = null;
    if (trip.fsyncNs < 0) {
      return null;
    }
    long injectedNs =
        trip.inboundEndNs - trip.inboundStartNs + trip.outboundEndNs - trip.outboundStartNs;
    long engineNs = Math.max(0, nowNs - trip.inboundStartNs - injectedNs - trip.fsyncNs);
    int shard = Objects.requireNonNull(message.asShardMessage()).shard();
    return new VenueTiming(shard, readSequence(message), injectedNs, engineNs, trip.fsyncNs);
  }

  private @Nullable RoundTrip findRoundTrip(long key) {
    RoundTrip trip = key == NOT_SAMPLED ? null : roundTrips[getSlot(key)];
    return trip != null && trip.key == key ? trip : null;
  }

  private static int getSlot(long key) {
    return Hashing.hash(key, SLOT_COUNT - 1);
  }

  private static long findRequestKey(Message message) {
    if (message.getType() != MessageType.SESSION_MESSAGE) {
      return NOT_SAMPLED;
    }
    if (message instanceof EncodedMessage encoded) {
      long sequence = encoded.readSequence();
      return Stage.isSampled(sequence)
          ? toKey(encoded.shard(), sequence, encoded.hasBodyType(MessageType.RESERVE))
          : NOT_SAMPLED;
    }
    GroupMessage request = SessionMessageView.of(message).body();
    return Stage.isSampled(request.sequence())
        ? toKey(request.shard(), request.sequence(), request.getType() == MessageType.RESERVE)
        : NOT_SAMPLED;
  }

  private static long findAnswerKey(Message message) {
    MessageType type = message.getType();
    if (type != MessageType.VOTE && type != MessageType.RESOLVED) {
      return NOT_SAMPLED;
    }
    long sequence = readSequence(message);
    return Stage.isSampled(sequence)
        ? toKey(
            Objects.requireNonNull(message.asShardMessage()).shard(),
            sequence,
            type == MessageType.VOTE)
        : NOT_SAMPLED;
  }

  private static long readSequence(Message answer) {
    return answer instanceof EncodedMessage encoded
        ? encoded.readSequence()
        : Objects.requireNonNull(answer.asGroupMessage()).sequence();
  }

  /** The result is not negative. Equal keys of two groups would only mix their samples. */
  private static long toKey(int shard, long sequence, boolean isVote) {
    return (((long) shard << SHARD_SHIFT) ^ (sequence << 1) ^ (isVote ? 1 : 0)) & Long.MAX_VALUE;
  }
}
