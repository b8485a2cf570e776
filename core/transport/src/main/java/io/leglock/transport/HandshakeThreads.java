package io.leglock.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The threads on which a process accepts, dials and does every handshake, so that no actor waits
 * for one. There is one for each four cores, up to eight, and each starts at its first use.
 */
final class HandshakeThreads {
  static final HandshakeThreads PROCESS = new HandshakeThreads();

  /** A longer handshake was preempted or loaded classes, and says nothing of the next one. */
  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Serves the connections that may be those of clients. */
  final EventLoopGroup group;

  /** Serves the listeners, and the connections that are known to be between servers. */
  final EventLoop firstLoop;

  private final Map<EventExecutor, HandshakeQueue> queuesByLoop = new HashMap<>();

  private HandshakeThreads() {
    int threadCount = Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 4));
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("leglock-handshake", /* daemon= */ true),
            Sockets.createIoHandlerFactory());
    firstLoop = group.next();
    group.forEach(loop -> queuesByLoop.put(loop, new HandshakeQueue(loop)));
  }

  /**
   * Starts {@code handshake} after the waiting ones of its own or a higher priority. One starts in
   * each iteration of the loop, so few are open, and an urgent one waits for only those. A client's
   * is followed by a pause of its own duration, so clients get half of a thread. Call it on {@code
   * loop}.
   */
  void queueHandshake(EventExecutor loop, HandshakePriority priority, Runnable handshake) {
    Objects.requireNonNull(queuesByLoop.get(loop)).addHandshake(priority, handshake);
  }

  /** {@link ConnectionLimits}, the number of peers and the handshake timeout bound its length. */
  private static final class HandshakeQueue {
    private final EventExecutor loop;
    private final ArrayDeque<Runnable> memberHandshakes = new ArrayDeque<>();
    private final ArrayDeque<Runnable> clientHandshakes = new ArrayDeque<>();
    private boolean isScheduled;

    HandshakeQueue(EventExecutor loop) {
      this.loop = loop;
    }

    /** Even an urgent one is a task, so that it runs after this read has seen a close. */
    void addHandshake(HandshakePriority priority, Runnable handshake) {
      if (priority == HandshakePriority.URGENT) {
        loop.execute(handshake);
        return;
      }
      (priority == HandshakePriority.MEMBER ? memberHandshakes : clientHandshakes).add(handshake);
      if (!isScheduled) {
        isScheduled = true;
        loop.execute(this::runNextHandshake);
      }
    }

    private void runNextHandshake() {
      boolean isClient = memberHandshakes.isEmpty();
      Runnable handshake = (isClient ? clientHandshakes : memberHandshakes).poll();
      isScheduled = handshake != null;
      if (handshake != null) {
        long startNs = System.nanoTime();
        try {
          handshake.run();
        } finally {
          // A scheduled task follows the loop's next reads, even with no delay.
          long pauseNs = isClient ? Math.min(System.nanoTime() - startNs, MAX_PAUSE_NS) : 0;
          var unused = loop.schedule(this::runNextHandshake, pauseNs, TimeUnit.NANOSECONDS);
        }
      }
    }
  }
}
