package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedAck;
import io.leglock.protocol.message.client.FeedPush;
import io.leglock.protocol.message.client.FeedSubscribe;
import io.leglock.protocol.message.client.Rejection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's subscriptions open on its current gateway. After a move, a lost push or a
 * silence, it subscribes again from the cursor of the last batch that the listener has had.
 */
public final class FeedStreams implements GatewayListener {
  /** Above the request IDs of all other calls. */
  private static final long FIRST_REQUEST_ID = 1L << 62;

  /** A gateway sends a push each second. */
  private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long NO_REQUEST = 0;

  private static final String NO_ANSWER_REASON =
      "no gateway answers: check that the cluster runs, the endpoints and TLS";

  private final Network network;
  private final Runnable waker;
  private final Queue<Subscription> newSubscriptions = new ConcurrentLinkedQueue<>();
  private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();
  private @Nullable Address gateway;
  private String outageReason = NO_ANSWER_REASON;
  private long nextRequestId = FIRST_REQUEST_ID;
  private volatile @Nullable String closeReason;

  /** {@code waker} makes the actor's thread call {@link #poll}. Any thread may run it. */
  public FeedStreams(Network network, Runnable waker) {
    this.network = network;
    this.waker = waker;
  }

  /** May be called from any thread. */
  public FeedSubscription subscribe(String cursor, FeedFilter filter, FeedListener listener) {
    Subscription subscription = new Subscription(cursor, filter, listener);
    newSubscriptions.add(subscription);
    // Read after the add: either this call or the closing thread finds the subscription.
    String reason = closeReason;
    if (reason == null) {
      waker.run();
    } else if (newSubscriptions.remove(subscription)) {
      listener.onFailure(new RequestFailedException(ErrorCode.NO_QUORUM, reason));
    }
    return subscription;
  }

  /** Fails every present and future subscription. */
  void closeStreams(String reason) {
    closeReason = reason;
    failSubscriptions(ErrorCode.NO_QUORUM, reason);
  }

  private void failSubscriptions(ErrorCode code, String detail) {
    adoptSubscriptions();
    subscriptions.forEach(
        subscription -> subscription.failStream(new RequestFailedException(code, detail)));
  }

  @Override
  public void onGatewayChange(@Nullable Address newGateway, long nowNs) {
    for (Subscription subscription : subscriptions) {
      // A send would dial a gateway that is lost.
      subscription.endRequest(/* notifiesGateway= */ newGateway != null);
      subscription.timerNs = newGateway == null ? nowNs + RETRY_INTERVAL_NS : nowNs;
    }
    gateway = newGateway;
    outageReason = NO_ANSWER_REASON;
  }

  @Override
  public void onConnectionRefused(String detail) {
    outageReason = "the connection was refused: " + detail;
  }

  @Override
  public boolean tryConsumeMessage(Address sender, Message message, long nowNs) {
    if (message instanceof FeedPush push) {
      Subscription subscription = findSubscription(push.requestId());
      if (subscription == null) {
        network.send(sender, new FeedAck(push.requestId(), FeedAck.CLOSE));
      } else {
        subscription.onPush(push, nowNs);
      }
      return true;
    } else if (message instanceof Rejection rejection) {
      return tryConsumeRejection(rejection, nowNs);
    }
    return false;
  }

  /** As for any request, only the answer to a Hello proves that the token is invalid. */
  private boolean tryConsumeRejection(Rejection rejection, long nowNs) {
    boolean isUnauthenticated = rejection.code() == ErrorCode.UNAUTHENTICATED;
    if (rejection.requestId() < 0 && gateway == null) {
      failSubscriptions(rejection.code(), rejection.detail());
    }
    Subscription subscription = findSubscription(rejection.requestId());
    if (subscription != null) {
      subscription.endRequest(/* notifiesGateway= */ false);
      RequestFailedException failure =
          new RequestFailedException(rejection.code(), rejection.detail());
      if (rejection.code() == ErrorCode.NO_QUORUM || isUnauthenticated) {
        subscription.timerNs = nowNs + RETRY_INTERVAL_NS;
        subscription.reportInterruption(failure);
      } else {
        subscription.failStream(failure);
      }
    }
    return rejection.requestId() >= FIRST_REQUEST_ID && !isUnauthenticated;
  }

  @Override
  public long poll(long nowNs) {
    adoptSubscriptions();
    long deadlineNs = Actor.NO_DEADLINE;
    for (Subscription subscription : subscriptions) {
      deadlineNs = Math.min(deadlineNs, subscription.poll(nowNs));
    }
    return deadlineNs;
  }

  private void adoptSubscriptions() {
    for (Subscription added = newSubscriptions.poll();
        added != null;
        added = newSubscriptions.poll()) {
      subscriptions.add(added);
    }
  }

  private @Nullable Subscription findSubscription(long requestId) {
    for (Subscription subscription : subscriptions) {
      if (subscription.requestId == requestId && requestId != NO_REQUEST) {
        return subscription;
      }
    }
    return null;
  }

  private final class Subscription implements FeedSubscription {
    private final FeedFilter filter;
    private final FeedListener listener;

    /** The pushes that a pause holds. The gateway's window bounds them. */
    private final ArrayDeque<FeedPush> heldPushes = new ArrayDeque<>(2);

    private String cursor;
    private boolean isAtEnd;
    private boolean hasBatch;
    private long requestId = NO_REQUEST;
    private long nextSequence;

    /** 0 until the first poll. */
    private long timerNs;

    private volatile boolean isPaused;
    private volatile boolean isClosed;

    Subscription(String cursor, FeedFilter filter, FeedListener listener) {
      this.cursor = cursor;
      this.filter = filter;
      this.listener = listener;
    }

    @Override
    public void pause() {
      isPaused = true;
    }

    @Override
    public void resume() {
      isPaused = false;
      waker.run();
    }

    @Override
    public void close() {
      isClosed = true;
      waker.run();
    }

    void onPush(FeedPush push, long nowNs) {
      if (push.sequence() > nextSequence) {
        endRequest(/* notifiesGateway= */ true);
        timerNs = nowNs;
        return;
      } else if (push.sequence() < nextSequence) {
        return;
      }
      nextSequence++;
      timerNs = nowNs + SILENCE_TIMEOUT_NS;
      if (!push.interruption().isEmpty()) {
        reportInterruption(new RequestFailedException(ErrorCode.NO_QUORUM, push.interruption()));
        return;
      }
      // The first batch stays, because it is the start of a subscription to the latest cursor.
      if (heldPushes.size() > 1 && heldPushes.getLast().entries().getByteCount() == 0) {
        heldPushes.removeLast();
      }
      heldPushes.add(push);
      deliverPushes();
    }

    long poll(long nowNs) {
      deliverPushes();
      if (isClosed) {
        endRequest(/* notifiesGateway= */ true);
        subscriptions.remove(this);
        return Actor.NO_DEADLINE;
      }
      if (nowNs >= timerNs) {
        runTimer(nowNs);
      }
      return timerNs;
    }

    private void runTimer(long nowNs) {
      if (gateway == null) {
        if (timerNs != 0) {
          reportInterruption(new RequestFailedException(ErrorCode.NO_QUORUM, outageReason));
        }
        timerNs = nowNs + RETRY_INTERVAL_NS;
        return;
      }
      if (requestId != NO_REQUEST) {
        // A large push can take seconds on a slow link.
        timerNs = network.getLastPartialInputNs(gateway) + SILENCE_TIMEOUT_NS;
        if (timerNs > Math.max(nowNs, SILENCE_TIMEOUT_NS)) {
          return;
        }
        endRequest(/* notifiesGateway= */ true);
        reportInterruption(
            new RequestFailedException(ErrorCode.NO_QUORUM, "the gateway has stopped pushing"));
      }
      requestId = nextRequestId++;
      nextSequence = 0;
      timerNs = nowNs + SILENCE_TIMEOUT_NS;
      network.send(gateway, new FeedSubscribe(requestId, cursor, filter));
    }

    private void deliverPushes() {
      while (!heldPushes.isEmpty() && !isPaused && !isClosed) {
        FeedPush push = heldPushes.remove();
        if (push.ackOffset() != 0 && gateway != null) {
          network.send(gateway, new FeedAck(requestId, push.ackOffset()));
        }
        boolean reachesEnd = push.atEnd() && !isAtEnd;
        if (!hasBatch || reachesEnd || !push.cursor().equals(cursor)) {
          hasBatch = true;
          isAtEnd |= reachesEnd;
          cursor = push.cursor();
          FeedBatch batch = new FeedBatch(push.entries().decodeGroups(), cursor, isAtEnd);
          callListener(() -> listener.onBatch(batch));
        }
      }
    }

    void reportInterruption(RequestFailedException cause) {
      if (!isClosed) {
        callListener(() -> listener.onInterruption(cause));
      }
    }

    /** An exception must not stop the client, whose other calls are unaffected. */
    private void callListener(Runnable call) {
      try {
        call.run();
      } catch (RuntimeException e) {
        RequestFailedException failure =
            new RequestFailedException(ErrorCode.INVALID, "the feed listener threw " + e);
        failure.initCause(e);
        failStream(failure);
      }
    }

    void failStream(RequestFailedException failure) {
      if (!isClosed) {
        isClosed = true;
        callListener(() -> listener.onFailure(failure));
      }
    }

    void endRequest(boolean notifiesGateway) {
      if (notifiesGateway && requestId != NO_REQUEST && gateway != null) {
        network.send(gateway, new FeedAck(requestId, FeedAck.CLOSE));
      }
      requestId = NO_REQUEST;
      heldPushes.clear();
    }
  }
}
