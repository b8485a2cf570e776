package io.leglock.venue;

import io.leglock.participant.ParticipantSettings;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.Server;
import io.leglock.runtime.ServerContext;
import io.leglock.runtime.ServerContext.HostedActor;
import io.leglock.runtime.ServerRunner;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.VenueSettings;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.runtime.http.HttpServer;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ActorHost;
import io.leglock.transport.Mailbox;
import io.leglock.venue.link.LatencyInjector;
import io.leglock.venue.warmup.VenueWarmUp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Assembles a venue process: latency injector, engine, ledger and monitoring endpoints. */
public final class VenueServer implements Server {
  /** A short tick keeps a busy engine's batches short, and each message waits for its batch. */
  private static final int BUSY_TICK_NS = 500_000;

  /** The two halves of the venue, which may share a host. */
  private record Stages(HostedActor<LatencyInjector> injector, HostedActor<VenueEngine> engine) {}

  private final ServerContext context;
  private final HostedActor<LatencyInjector> injector;
  private final HostedActor<VenueEngine> engine;
  private VenueSettings configuredSettings;

  private VenueServer(ServerContext context) throws IOException {
    this.context = context;
    configuredSettings = context.self.getVenueSettings();
    ActorHost host = context.createHost(Address.ofVenue(context.self.getIndex()));
    Topology topology = context.configStore.getConfig().toTopology();
    host.setStandbyPeers(context.listStandbyVenues());
    Stages stages =
        configuredSettings.books().expectsHeavyLoad() && ServerContext.hasSpareCores()
            ? startOnTwoThreads(context, host, topology)
            : startOnOneThread(context, host, topology);
    injector = stages.injector();
    engine = stages.engine();
  }

  /** Wakes once per tick to read, process, sync and write, so that dozens can share a machine. */
  private static Stages startOnOneThread(ServerContext context, ActorHost host, Topology topology)
      throws IOException {
    FileLog ledger = context.openLog("ledger", host);
    host.setMaxInputDelay(SimulatedVenue.TICK_NS);
    host.setBatchEndTask(ledger.enableCallerSync(SimulatedVenue.TICK_NS));
    SimulatedVenue venue =
        host.start(
            nowNs ->
                new SimulatedVenue(
                    context.self.getIndex(),
                    topology,
                    context.self.getVenueSettings(),
                    host,
                    ledger,
                    ServerContext.createRandom(),
                    context.metrics,
                    VenueServer::getHostMicros,
                    nowNs));
    return new Stages(
        new HostedActor<>(host, venue.getInjector()), new HostedActor<>(host, venue.getEngine()));
  }

  /**
   * Leaves sockets, codecs and delays on {@code host}, and gives the engine a thread of its own.
   */
  private static Stages startOnTwoThreads(ServerContext context, ActorHost host, Topology topology)
      throws IOException {
    context.addResource(host);
    VenueSettings settings = context.self.getVenueSettings();
    ActorHost engineHost = host.createSibling("engine");
    FileLog ledger = context.openLog("ledger", engineHost);
    Random random = ServerContext.createRandom();
    LatencyInjector injector =
        new LatencyInjector(
            settings.latency(),
            BUSY_TICK_NS,
            host,
            engineHost.createProxy(),
            random.nextLong(),
            context.metrics);
    Mailbox output = new Mailbox(host, injector::sendMessage, context.metrics);
    engineHost.setBatchEndTask(
        () -> {
          output.flush();
          return Actor.NO_DEADLINE;
        });
    HostedActor<VenueEngine> engine =
        HostedActor.start(
            engineHost,
            nowNs ->
                new VenueEngine(
                    context.self.getIndex(),
                    topology,
                    settings,
                    ParticipantSettings.DEFAULT,
                    output,
                    ledger,
                    random,
                    context.metrics,
                    VenueServer::getHostMicros,
                    nowNs));
    return new Stages(HostedActor.start(host, nowNs -> injector), engine);
  }

  /** Takes the config file and the process name. */
  public static void main(String[] arguments) {
    runServer(Path.of(arguments[0]), arguments[1]);
  }

  /** Returns after a signal has stopped the venue. A failure halts the JVM. */
  public static void runServer(Path configFile, String name) {
    ServerRunner.runServer(configFile, name, VenueWarmUp::warmUpVenue, VenueServer::start);
  }

  private static Server start(ServerContext context) throws IOException {
    VenueServer server = new VenueServer(context);
    ActorHost socketHost = server.injector.host();
    context
        .createConfigService(socketHost, context.addResource(socketHost.createSibling("config")))
        .startFollower(Address.ofVenue(context.self.getIndex()), "");
    context.addResource(
        HttpServer.startVenue(
            context.createHttpSettings(context.self.httpPort()),
            context.registerServer(server, Map.of())));
    return server;
  }

  @Override
  public Optional<String> findWaitReason() {
    return engine.actor().findWaitReason();
  }

  @Override
  public synchronized void applyConfig(ClusterConfig config) {
    Topology topology = config.toTopology();
    injector.host().updateTopology(topology);
    engine.runOnActor(actor -> actor.updateTopology(topology));
    VenueSettings settings = config.getProcess(context.self.name()).getVenueSettings();
    if (!settings.equals(configuredSettings)) {
      configuredSettings = settings;
      applySettings(settings);
    }
  }

  @Override
  public synchronized void injectVenueFault(FaultRequest request) {
    if (request.venueSettings() != null) {
      VenueSettings settings =
          YamlFiles.applyOverrides(
              "venueSettings", configuredSettings, request.venueSettings(), VenueSettings.class);
      settings.throttle().validateShardCount(context.configStore.getConfig().shards().size());
      applySettings(settings);
    }
    if (request.clockStepMs() != null) {
      long maxStepMs = TimeUnit.DAYS.toMillis(1);
      FieldChecks.requireRange("clockStepMs", request.clockStepMs(), -maxStepMs, maxStepMs);
      long stepNs = TimeUnit.MILLISECONDS.toNanos(request.clockStepMs());
      engine.runOnActor(actor -> actor.stepClock(stepNs));
    }
  }

  private void applySettings(VenueSettings settings) {
    engine.runOnActor(actor -> actor.updateSettings(settings));
    injector.runOnActor(actor -> actor.updateSettings(settings.latency()));
  }

  private static long getHostMicros() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toMicros(now.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(now.getNano());
  }
}
