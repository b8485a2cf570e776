package io.leglock.venue;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.sdk.HostOptions;
import io.leglock.sdk.VenueHost;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ActorHost;
import io.leglock.venue.book.Market;
import io.leglock.venue.link.LatencyInjector;
import io.leglock.venue.warmup.VenueWarmUp;
import java.nio.file.Path;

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
        configFile, name, Market::open, VenueServer::selectOptions, VenueWarmUp::warmUpVenue);
  }

  private static HostOptions selectOptions(ProcessConfig process) {
    boolean isBusy = HostOptions.fromConfig(process).hasEngineThread();
    int tickNs = isBusy ? BUSY_TICK_NS : SimulatedVenue.TICK_NS;
    return new HostOptions(
        isBusy, VenueServer::configureLoop, LatencyInjector.createFactory(tickNs, isBusy));
  }

  /** The venue reads, syncs and writes once per tick, so that dozens can share a machine. */
  private static void configureLoop(ClusterConfig config, ActorHost host, FileLog ledger) {
    host.setMaxInputDelay(SimulatedVenue.TICK_NS);
    host.setBatchEndTask(
        config.isLoopback()
            ? new SyncPacer(SimulatedVenue.TICK_NS, System.nanoTime()).enablePacedSync(ledger)
            : ledger.enableCallerSync());
  }
}
