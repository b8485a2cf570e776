package io.leglock.checker.remote;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A link of a {@link HostGroup}, with heartbeats. A peer that stops reading blocks no caller. */
final class HostConnection {
  private static final int HEARTBEATS_PER_TIMEOUT = 12;
  private static final Frame HEARTBEAT = new Frame(new byte[0], false);

  @SuppressWarnings("ArrayRecordComponent")
  private record Frame(byte[] bytes, boolean isLast) {}

  private final Link link;
  private final Duration timeout;

  /** Holds at most one frame for each open barrier, and one for a failure. */
  private final BlockingQueue<Frame> sendQueue = new LinkedBlockingQueue<>();

  HostConnection(Link link, Duration timeout) throws IOException {
    this.link = link;
    this.timeout = timeout;
    link.setReadTimeout(timeout);
  }

  /** The result completes once {@code reader} has returned and the last message is written. */
  CompletableFuture<Void> startThreads(Runnable reader) {
    return CompletableFuture.allOf(
        CompletableFuture.runAsync(reader, HostConnection::startThread),
        CompletableFuture.runAsync(this::writeFrames, HostConnection::startThread));
  }

  void enqueueMessage(byte[] bytes, boolean isLast) {
    sendQueue.add(new Frame(bytes, isLast));
  }

  /** Throws {@link java.net.SocketTimeoutException} if no heartbeat arrives within the timeout. */
  byte[] receiveMessage() throws IOException {
    byte[] bytes;
    do {
      bytes = link.receiveMessage();
    } while (bytes.length == 0);
    return bytes;
  }

  static void startThread(Runnable task) {
    Thread thread = new Thread(task, "host-link");
    thread.setDaemon(true);
    thread.start();
  }

  private void writeFrames() {
    long intervalMs = timeout.toMillis() / HEARTBEATS_PER_TIMEOUT;
    try {
      Frame frame;
      do {
        frame =
            Objects.requireNonNullElse(
                sendQueue.poll(intervalMs, TimeUnit.MILLISECONDS), HEARTBEAT);
        link.sendMessage(frame.bytes());
      } while (!frame.isLast());
    } catch (IOException | InterruptedException e) {
      // The reader reports the broken connection, after any failure message that the peer sent.
    }
  }
}
