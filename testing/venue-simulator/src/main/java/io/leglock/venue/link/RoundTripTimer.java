package io.leglock.venue.link;

import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.session.SessionMessageView;
import io.leglock.protocol.message.session.VenueTiming;
import io.leglock.protocol.metrics.Stage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds the injected delay and the wait for the engine to the participant's {@link VenueTiming}. */
final class RoundTripTimer {
  private static final int MAX_OPEN_ROUND_TRIPS = 4_096;

  private record Key(int shard, long sequence, boolean isVote) {}

  /** Where a message has copies, its delay ends with the first that is due. */
  private static final class Delay {
    private long startNs = Long.MAX_VALUE;
    private long endNs = Long.MAX_VALUE;

    void addCopy(long copyStartNs, long delayNs) {
      startNs = Math.min(startNs, copyStartNs);
      endNs = Math.min(endNs, copyStartNs + delayNs);
    }
  }

  private static final class RoundTrip {
    private final Delay inbound = new Delay();
    private final Delay outbound = new Delay();
    private long fsyncNs = -1;
  }

  private final Map<Key, RoundTrip> roundTrips = new LinkedHashMap<>();
  private long nextFsyncNs;

  void onInbound(Message message, long arrivalNs, long delayNs) {
    GroupMessage request = findSampledRequest(message);
    if (request != null) {
      Key key =
          new Key(request.shard(), request.sequence(), request.getType() == MessageType.RESERVE);
      roundTrips
          .computeIfAbsent(key, unused -> new RoundTrip())
          .inbound
          .addCopy(arrivalNs, delayNs);
      if (roundTrips.size() > MAX_OPEN_ROUND_TRIPS) {
        roundTrips.remove(roundTrips.keySet().iterator().next());
      }
    }
  }

  /** Decodes an encoded {@code message} only if it seems to be sampled. */
  private static @Nullable GroupMessage findSampledRequest(Message message) {
    if (message.getType() != MessageType.SESSION_MESSAGE
        || (message instanceof EncodedMessage encoded
            && !Stage.isSampled(encoded.readSequence()))) {
      return null;
    }
    try {
      GroupMessage request = SessionMessageView.of(message).body();
      return Stage.isSampled(request.sequence()) ? request : null;
    } catch (MalformedDataException e) {
      return null; // The message is counted when it is due.
    }
  }

  /** Takes the participant's timing of its next answer. */
  void onTiming(VenueTiming timing) {
    nextFsyncNs = timing.fsyncNs();
  }

  void onOutbound(Message message, long sentNs, long delayNs) {
    Key key = findKey(message);
    RoundTrip roundTrip = key == null ? null : roundTrips.get(key);
    if (roundTrip != null) {
      roundTrip.outbound.addCopy(sentNs, delayNs);
      roundTrip.fsyncNs = roundTrip.fsyncNs < 0 ? nextFsyncNs : roundTrip.fsyncNs;
    }
  }

  /** Returns the timing to send before {@code message}, if that ends a sampled round trip. */
  @Nullable VenueTiming finishRoundTrip(Message message, long nowNs) {
    Key key = findKey(message);
    RoundTrip trip = key == null ? null : roundTrips.remove(key);
    if (key == null || trip == null || trip.fsyncNs < 0) {
      return null;
    }
    long injectedNs =
        trip.inbound.endNs - trip.inbound.startNs + trip.outbound.endNs - trip.outbound.startNs;
    long engineNs = Math.max(0, nowNs - trip.inbound.startNs - injectedNs - trip.fsyncNs);
    return new VenueTiming(key.shard(), key.sequence(), injectedNs, engineNs, trip.fsyncNs);
  }

  private static @Nullable Key findKey(Message message) {
    MessageType type = message.getType();
    if (type != MessageType.VOTE && type != MessageType.RESOLVED) {
      return null;
    }
    if (message instanceof EncodedMessage encoded) {
      return createSampledKey(encoded.shard(), encoded.readSequence(), type);
    }
    GroupMessage answer = Objects.requireNonNull(message.asGroupMessage());
    return createSampledKey(answer.shard(), answer.sequence(), type);
  }

  private static @Nullable Key createSampledKey(int shard, long sequence, MessageType type) {
    return Stage.isSampled(sequence) ? new Key(shard, sequence, type == MessageType.VOTE) : null;
  }
}
