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

  private final Map<EventExecutor, ClientQueue> queuesByLoop = new HashMap<>();

  private HandshakeThreads() {
    int threadCount = Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 4));
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("leglock-handshake", /* daemon= */ true),
            Sockets.createIoHandlerFactory());
    firstLoop = group.next();
    group.forEach(loop -> queuesByLoop.put(loop, new ClientQueue(loop)));
  }

  /**
   * Runs a client's key exchange after those that were queued earlier. Each is followed by a pause
   * of its own duration, so clients get half of a thread, and a server's handshake waits for one of
   * theirs at most. Call it on {@code loop}.
   */
  void queueClientHandshake(EventExecutor loop, Runnable handshake) {
    Objects.requireNonNull(queuesByLoop.get(loop)).addHandshake(handshake);
  }

  /** {@link ConnectionLimits} and the handshake timeout bound its length. */
  private static final class ClientQueue {
    private final EventExecutor loop;
    private final ArrayDeque<Runnable> handshakes = new ArrayDeque<>();
    private boolean isScheduled;

    ClientQueue(EventExecutor loop) {
      this.loop = loop;
    }

    void addHandshake(Runnable handshake) {
      handshakes.add(handshake);
      if (!isScheduled) {
        isScheduled = true;
        loop.execute(this::runNextHandshake);
      }
    }

    private void runNextHandshake() {
      Runnable handshake = handshakes.poll();
      isScheduled = handshake != null;
      if (handshake != null) {
        long startNs = System.nanoTime();
        try {
          handshake.run();
        } finally {
          long pauseNs = Math.min(System.nanoTime() - startNs, MAX_PAUSE_NS);
          var unused = loop.schedule(this::runNextHandshake, pauseNs, TimeUnit.NANOSECONDS);
        }
      }
    }
  }
}
