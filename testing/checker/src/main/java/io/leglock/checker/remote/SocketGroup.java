package io.leglock.checker.remote;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Sockets that are all closed at a timeout, which also ends a blocked write. */
final class SocketGroup implements Closeable {
  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final CompletableFuture<Void> cleanup;

  SocketGroup(Duration timeout) {
    cleanup =
        closed
            .completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .thenRun(() -> sockets.forEach(this::closeSocket));
  }

  <S extends Closeable> S register(S socket) {
    sockets.add(socket);
    if (isClosed()) {
      closeSocket(socket);
    }
    return socket;
  }

  int getSocketCount() {
    return sockets.size();
  }

  boolean isClosed() {
    return closed.isDone();
  }

  void closeSocket(Closeable socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    closed.complete(true);
    cleanup.join();
  }
}
