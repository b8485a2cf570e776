import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.sdk.VenueEngine;
import io.leglock.sdk.VenueSetup;
import io.leglock.venue.link.LatencyInjector;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;

/**
 * The hot venue as its server runs it: a latency injector that passes messages through a mailbox to
 * an engine on another thread. Only the engine has a CPU limit.
 */
final class TwoThreadVenue implements Actor {
  private static final int TICK_NS = 500_000;
  private static final long MAX_BATCH_CPU_NS = 500_000;

  /** The CPU time of a RESERVE that locks or of a CONFIRM that executes, with its answer. */
  private static final long CPU_NS = Long.getLong("venueCpuNs", 2_000);

  private static final long MESSAGE_CPU_NS = CPU_NS * 15 / 100;

  /** Charged once for opening or executing a lock, and twice for releasing one. */
  private static final long LOCK_CPU_NS = CPU_NS - 2 * MESSAGE_CPU_NS;

  private record Item(Address peer, Message message, long sentNs) {}

  final Metrics metrics;
  double cpuFactor = 1;

  private final ArrayDeque<Item> input = new ArrayDeque<>();
  private final ArrayDeque<Item> output = new ArrayDeque<>();
  private final AtomicLong openLocks;
  private final VenueEngine engine;
  private final LatencyInjector injector;
  private long chargedLockCount;
  private long busyUntilNs;

  TwoThreadVenue(
      VenueSetup setup,
      Network network,
      BiFunction<VenueSetup, Network, VenueEngine> engineFactory) {
    metrics = setup.metrics();
    openLocks = metrics.getGauge("locks_open");
    engine = engineFactory.apply(setup, this::queueOutput);
    Actor mailbox =
        new Actor() {
          @Override
          public void onMessage(Address sender, Message message, long nowNs) {
            input.add(new Item(sender, message.toRecord(), nowNs));
          }

          @Override
          public void onDisconnect(Address peer, long nowNs) {}

          @Override
          public long poll(long nowNs) {
            return NO_DEADLINE;
          }
        };
    injector = new LatencyInjector(setup, TICK_NS, network, mailbox);
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    injector.onMessage(sender, message, nowNs);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    injector.poll(nowNs);
    if (busyUntilNs <= nowNs) {
      while (!output.isEmpty()) {
        Item item = output.remove();
        injector.forwardMessage(item.peer(), item.message(), nowNs);
      }
      busyUntilNs = Math.max(busyUntilNs, nowNs - TimedCluster.STEP_NS);
      runEngineIteration(nowNs);
    }
    return nowNs;
  }

  private void runEngineIteration(long nowNs) {
    while (!input.isEmpty() && busyUntilNs < nowNs + MAX_BATCH_CPU_NS) {
      Item item = input.remove();
      engine.onInputDelay(nowNs - item.sentNs(), nowNs);
      engine.onMessage(item.peer(), item.message(), nowNs);
      boolean isRelease =
          item.message() instanceof SessionMessage envelope && envelope.body() instanceof Release;
      chargeCpu(MESSAGE_CPU_NS);
      chargeLockChanges(isRelease ? 2 * LOCK_CPU_NS : LOCK_CPU_NS);
    }
    engine.poll(nowNs);
    chargeLockChanges(LOCK_CPU_NS);
  }

  private void queueOutput(Address receiver, Message message) {
    output.add(new Item(receiver, message.toRecord(), 0));
    chargeCpu(MESSAGE_CPU_NS);
  }

  private void chargeLockChanges(long cpuNsPerLock) {
    chargeCpu(Math.abs(openLocks.get() - chargedLockCount) * cpuNsPerLock);
    chargedLockCount = openLocks.get();
  }

  private void chargeCpu(long cpuNs) {
    busyUntilNs += Math.round(cpuNs * cpuFactor);
  }
}
