package io.leglock.venue;

import io.leglock.sdk.EngineDecorator;
import io.leglock.sdk.VenueHost;
import io.leglock.transport.ActorHost;
import io.leglock.venue.book.Market;
import io.leglock.venue.link.LatencyInjector;
import io.leglock.venue.warmup.VenueWarmUp;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** Runs a simulated venue on the SDK: a {@link Market} behind a {@link LatencyInjector}. */
public final class VenueServer {
  /** A short tick keeps a busy engine's batches short, and each message waits for its batch. */
  private static final int BUSY_TICK_NS = 1_000_000;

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
      host.setBatchEndTask(
          target.config().isLoopback()
              ? new SyncPacer(tickNs, System.nanoTime()).enablePacedSync(target.ledger())
              : target.ledger().enableCallerSync());
    }
    return injector;
  }

  /** Input is delayed anyway, so it need not wake the thread; see journal/wake-ups.md. */
  private static boolean sleepUntilTick(long timeoutNs, LatencyInjector injector) {
    if (timeoutNs > SimulatedVenue.TICK_NS) {
      return false;
    }
    LockSupport.parkNanos(timeoutNs);
    injector.recordSleep(ActorHost.getNowNs());
    return true;
  }
}
