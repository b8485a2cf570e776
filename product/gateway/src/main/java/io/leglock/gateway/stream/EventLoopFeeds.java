package io.leglock.gateway.stream;

import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.transport.ActorHost;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Runs a {@link FeedFanOut} on each HTTP or FIX event loop that has streams. It is thread-safe. */
public final class EventLoopFeeds {
  /** An event loop runs a chain of undelayed tasks without reading any socket. */
  private static final long MIN_POLL_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(100);

  private final FeedHub hub;
  private final PolicySource policy;
  private final Map<ScheduledExecutorService, Driver> driversByEventLoop =
      new ConcurrentHashMap<>();

  public EventLoopFeeds(FeedHub hub, PolicySource policy) {
    this.hub = hub;
    this.policy = policy;
  }

  /** Like {@link FeedFanOut#openStream}. It must be called on {@code eventLoop}. */
  public FeedStream openStream(
      ScheduledExecutorService eventLoop,
      String tokenName,
      String cursor,
      FeedFilter filter,
      FeedSink sink) {
    return driversByEventLoop
        .computeIfAbsent(eventLoop, Driver::new)
        .fanOut
        .openStream(tokenName, cursor, filter, sink);
  }

  private final class Driver {
    final FeedFanOut fanOut;

    private final ScheduledExecutorService eventLoop;
    private final AtomicBoolean isWakeUpQueued = new AtomicBoolean();
    private @Nullable Future<?> timer;

    Driver(ScheduledExecutorService eventLoop) {
      this.eventLoop = eventLoop;
      fanOut = new FeedFanOut(hub, this::wakeUp);
    }

    private void wakeUp() {
      try {
        if (isWakeUpQueued.compareAndSet(false, true)) {
          var unused = eventLoop.schedule(this::onWakeUp, MIN_POLL_DELAY_NS, TimeUnit.NANOSECONDS);
        }
      } catch (RejectedExecutionException e) {
        // The server is closed, and so are its streams.
      }
    }

    private void onWakeUp() {
      isWakeUpQueued.set(false);
      pollFanOut();
    }

    private void pollFanOut() {
      if (timer != null) {
        timer.cancel(false);
      }
      long deadlineNs = fanOut.poll(ActorHost.getNowNs(), policy.hasLease());
      timer =
          deadlineNs == Actor.NO_DEADLINE
              ? null
              : eventLoop.schedule(
                  this::pollFanOut,
                  Math.max(MIN_POLL_DELAY_NS, deadlineNs - ActorHost.getNowNs()),
                  TimeUnit.NANOSECONDS);
    }
  }
}
