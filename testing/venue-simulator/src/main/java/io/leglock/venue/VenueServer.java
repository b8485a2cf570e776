package io.leglock.venue;

import io.leglock.protocol.actor.Actor;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.sdk.EngineDecorator;
import io.leglock.sdk.VenueHost;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ActorHost;
import io.leglock.venue.book.Market;
import io.leglock.venue.link.LatencyInjector;
import io.leglock.venue.settings.VenueSettings;
import io.leglock.venue.warmup.VenueWarmUp;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Runs a simulated venue on the SDK: a {@link Market} behind a {@link LatencyInjector}. */
public final class VenueServer {
  /** A short tick keeps a busy engine's batches short, and each message waits for its batch. */
  private static final int BUSY_TICK_NS = 1_000_000;

  /** From this rate on a venue has work in every tick. */
  private static final int MIN_WARM_UP_LEGS_PER_SECOND = 1_000;

  private VenueServer() {}

  /** Takes the config file and the process name. */
  public static void main(String[] arguments) {
    runServer(Path.of(arguments[0]), arguments[1]);
  }

  /** Returns after a signal has stopped the venue. A failure halts the JVM. */
  public static void runServer(Path configFile, String name) {
    VenueHost.runVenue(
        configFile, name, Market::open, VenueServer::createInjector, VenueWarmUp::warmUpVenue);
  }

  private static LatencyInjector createInjector(EngineDecorator.Target target) {
    ActorHost host = target.socketHost();
    boolean isBusy = target.hasEngineThread();
    int tickNs = isBusy ? BUSY_TICK_NS : SimulatedVenue.TICK_NS;
    LatencyInjector injector = new LatencyInjector(target.setup(), tickNs, host, target.engine());
    if (!isBusy) {
      // The venue reads, syncs and writes once per tick, so that dozens can share a machine.
      host.setWaitStrategy(timeoutNs -> sleepUntilTick(timeoutNs, injector));
      host.setBatchEndTask(createSyncTask(target, injector));
    }
    if (expectsLoad(target.setup().settings())) {
      target.idleWarmUp().enable(new VenueWarmUp()::runLoadRound);
    }
    return injector;
  }

  /** A venue with default books, as in a trial, should start quickly instead. */
  private static boolean expectsLoad(VenueConfig config) {
    double legsPerSecond = VenueSettings.fromConfig(config).books().expectedLegsPerSecond();
    boolean isDefault = legsPerSecond == VenueSettings.DEFAULT.books().expectedLegsPerSecond();
    return config.highLoad() || (!isDefault && legsPerSecond >= MIN_WARM_UP_LEGS_PER_SECOND);
  }

  /** Returns the task of {@link FileLog#enableCallerSync}, whose duration selects the tick. */
  private static LongSupplier createSyncTask(
      EngineDecorator.Target target, LatencyInjector injector) {
    LongSupplier sync = target.ledger().enableCallerSync();
    TickSelector selector = new TickSelector();
    AtomicLong tickGauge = target.setup().metrics().getGauge("venue_tick_micros");
    return () -> {
      if (!target.ledger().needsCallerSync()) {
        return Actor.NO_DEADLINE;
      }
      long startNs = System.nanoTime();
      long delayNs = sync.getAsLong();
      injector.setTickNs(selector.recordSync(System.nanoTime() - startNs));
      tickGauge.lazySet(TimeUnit.NANOSECONDS.toMicros(injector.getTickNs()));
      // A sync that outlasts its tick is followed by no sleep.
      injector.recordReadGap(ActorHost.getNowNs());
      return delayNs;
    };
  }

  /** Input is delayed anyway, so it need not wake the thread; see journal/wake-ups.md. */
  private static boolean sleepUntilTick(long timeoutNs, LatencyInjector injector) {
    if (timeoutNs > injector.getTickNs()) {
      injector.clearReadGap();
      return false;
    }
    LockSupport.parkNanos(timeoutNs);
    injector.recordReadGap(ActorHost.getNowNs());
    return true;
  }
}
