package io.leglock.client;

import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.EventThread;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Threads that many {@link LeglockClient}s share, in place of one thread each. Every client still
 * has its own connection. A callback that blocks delays all the clients of its thread.
 */
public final class ClientThreads implements AutoCloseable {
  private final List<EventThread> threads;
  private final Metrics metrics = new Metrics();
  private final AtomicInteger clientCount = new AtomicInteger();

  public ClientThreads(int count) {
    threads = createThreads(count);
  }

  /** Returns a thread, on which a caller may run an actor of its own beside the clients. */
  public EventThread getEventThread(int index) {
    return threads.get(index);
  }

  /** Returns the metrics of all the clients together. */
  public Metrics getMetrics() {
    return metrics;
  }

  /** Stops the threads. A client that is still open fails its requests, as if it were closed. */
  @Override
  public void close() {
    threads.forEach(EventThread::close);
  }

  /** Assigns the threads in turn. */
  EventThread assignThread() {
    return threads.get(Math.floorMod(clientCount.getAndIncrement(), threads.size()));
  }

  private static List<EventThread> createThreads(int count) {
    if (count < 1) {
      throw new IllegalArgumentException("count is " + count + ": expected at least 1");
    }
    return IntStream.range(0, count)
        .mapToObj(index -> new EventThread("leglock-clients-" + index))
        .toList();
  }
}
