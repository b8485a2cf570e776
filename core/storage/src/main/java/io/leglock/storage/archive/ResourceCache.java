package io.leglock.storage.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the number of open resources. To open another, it closes one that is not pinned and was
 * not used recently, by the clock algorithm. Only pinned resources can exceed the capacity. It is
 * thread-safe, and pinning an open resource takes no lock.
 */
final class ResourceCache<T extends Closeable> {
  /** Opens a resource at its first use, and again after each eviction. */
  interface Opener<T> {
    T open() throws IOException;
  }

  /** An operation on a pinned resource. */
  interface Operation<T, R> {
    R apply(T resource) throws IOException;
  }

  private static final int NOT_OPEN = -1;

  private final int capacity;
  private final Set<Handle> openHandles = new LinkedHashSet<>();

  ResourceCache(int capacity) {
    this.capacity = capacity;
  }

  Handle createHandle(Opener<T> opener) {
    return new Handle(opener);
  }

  private void evictExcess() throws IOException {
    // The first round may only clear the reference bits.
    for (int remainingCount = 2 * getOpenCount(); remainingCount > 0; remainingCount--) {
      Handle candidate = advanceClock();
      if (candidate == null) {
        return;
      }
      candidate.evictIfIdle();
    }
  }

  private synchronized int getOpenCount() {
    return openHandles.size();
  }

  /** Returns the next candidate for eviction, or null if another resource fits. */
  private synchronized @Nullable Handle advanceClock() {
    if (openHandles.size() < capacity) {
      return null;
    }
    Handle oldest = openHandles.iterator().next();
    openHandles.remove(oldest);
    openHandles.add(oldest);
    return oldest;
  }

  /** One resource, which is open at least while it is pinned. */
  final class Handle implements Closeable {
    private final Opener<T> opener;

    /** Negative while the resource is not open. Its updates publish {@link #resource}. */
    private final AtomicInteger pinCount = new AtomicInteger(NOT_OPEN);

    private @Nullable T resource;

    /** Only a hint for eviction, so threads may race on it. */
    private boolean isReferenced;

    private boolean isClosed;

    private Handle(Opener<T> opener) {
      this.opener = opener;
    }

    /** Opens the resource if necessary, and keeps it open until {@link #unpin}. */
    T pin() throws IOException {
      isReferenced = true;
      if (!tryPin()) {
        evictExcess();
        openAndPin();
      }
      return getPinned();
    }

    /** Pins the resource only if it is open. That does not count as a use. */
    boolean tryPin() {
      return pinCount.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0;
    }

    T getPinned() {
      return Objects.requireNonNull(resource);
    }

    void unpin() {
      pinCount.decrementAndGet();
    }

    <R> R applyPinned(Operation<T, R> operation) throws IOException {
      T pinned = pin();
      try {
        return operation.apply(pinned);
      } finally {
        unpin();
      }
    }

    /** Closes the resource permanently, even if it is pinned. */
    @Override
    public synchronized void close() throws IOException {
      isClosed = true;
      if (pinCount.getAndSet(NOT_OPEN) >= 0) {
        closeResource();
      }
    }

    private synchronized void openAndPin() throws IOException {
      if (isClosed) {
        throw new ClosedChannelException();
      }
      if (!tryPin()) {
        resource = opener.open();
        pinCount.set(1);
        synchronized (ResourceCache.this) {
          openHandles.add(this);
        }
      }
    }

    private synchronized void evictIfIdle() throws IOException {
      if (!isReferenced && pinCount.compareAndSet(0, NOT_OPEN)) {
        closeResource();
      }
      isReferenced = false;
    }

    private void closeResource() throws IOException {
      synchronized (ResourceCache.this) {
        openHandles.remove(this);
      }
      getPinned().close();
    }
  }
}
