package io.leglock.venue.book;

import io.leglock.protocol.group.*;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.sdk.*;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * Bounds the gain of dividing the hot engine over threads, each of which is an {@link EngineBenchmark}. By shard, the threads
 * share the books behind a spin lock. By symbol, each has its own books and the legs of its symbols. Neither shares a ledger
 * or a peer's throttle, as a product would have to. Run it with -Drate=600000 -Dshards=3.
 */
public final class DividedEngineBenchmark {
  private static final int GROUPS_PER_TICK = Integer.getInteger("rate") / 1_000, WARM_UP_TICK_COUNT = 1_300, TICK_COUNT = 1_000;

  public static void main(String[] arguments) throws Exception {
    for (String variant : "shard:1 shard:1 shard:2 shard:3 symbol:2 symbol:4".split(" ")) {
      runVariant(variant.startsWith("shard"), Integer.parseInt(variant.split(":")[1]));
    }
  }

  private static void runVariant(boolean isByShard, int threadCount) throws InterruptedException {
    AtomicReference<Venue> sharedBooks = new AtomicReference<>();
    Venue.Factory lockedBooks = setup -> sharedBooks.updateAndGet(books -> books == null ? new LockedBooks(Market.open(setup)) : books);
    EngineBenchmark[] engines = new EngineBenchmark[threadCount];
    Arrays.setAll(engines, index -> isByShard
        ? new EngineBenchmark(null, threadCount == 1 ? Market::open : lockedBooks, GROUPS_PER_TICK / threadCount, 1, 0, index)
        : new EngineBenchmark(null, Market::open, GROUPS_PER_TICK, threadCount, index, 0));
    // The threads spin, so that no wake-up is timed. Every one prepares its tick before any runs it.
    AtomicInteger arrivalCount = new AtomicInteger();
    long[] engineNs = new long[threadCount];
    Thread[] threads = new Thread[threadCount];
    Arrays.setAll(threads, index -> new Thread(() -> {
      for (int tick = 0; tick < WARM_UP_TICK_COUNT + TICK_COUNT; tick++) {
        engines[index].prepareTick();
        awaitCount(arrivalCount, (2 * tick + 1) * threadCount);
        long startNs = System.nanoTime();
        engines[index].runEngine();
        engineNs[index] += tick < WARM_UP_TICK_COUNT ? 0 : System.nanoTime() - startNs;
        awaitCount(arrivalCount, (2 * tick + 2) * threadCount);
      }
    }));
    Arrays.stream(threads).forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    double busiestCores = Arrays.stream(engineNs).max().orElseThrow() / 1e6 / TICK_COUNT;
    System.out.printf("by %s, %d threads: busiest %.2f cores, %.1f%% executed%n", isByShard ? "shard" : "symbol", threadCount, busiestCores,
        100.0 * Arrays.stream(engines).mapToLong(engine -> engine.commitCount).sum() / Arrays.stream(engines).mapToLong(engine -> engine.groupCount).sum());
  }

  private static void awaitCount(AtomicInteger arrivalCount, int expectedCount) {
    for (arrivalCount.incrementAndGet(); arrivalCount.get() < expectedCount; ) {
      Thread.onSpinWait();
    }
  }

  private static final class LockedBooks implements Venue {
    private final AtomicBoolean isLocked = new AtomicBoolean();
    private final Venue books;

    LockedBooks(Venue books) { this.books = books; }

    private void acquireLock() {
      while (isLocked.get() || !isLocked.compareAndSet(false, true)) {
        Thread.onSpinWait();
      }
    }

    public LockResult lockInPlace(ReserveView reserve, long nowNs) {
      acquireLock();
      LockResult result = books.lockInPlace(reserve, nowNs);
      isLocked.setRelease(false);
      return result;
    }

    public void execute(Hold hold, long nowNs) { acquireLock(); books.execute(hold, nowNs); isLocked.setRelease(false); }
    public void release(Hold hold, long nowNs) { acquireLock(); books.release(hold, nowNs); isLocked.setRelease(false); }
    public LockResult lock(VenueOrder order, long nowNs) { throw new UnsupportedOperationException("the participant calls lockInPlace"); }
    public Hold restore(VenueOrder order, List<Fill> fills, long nowNs) { throw new UnsupportedOperationException("the ledger starts empty"); }
  }
}
