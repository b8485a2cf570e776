package io.leglock.sdk;

import io.leglock.participant.Participant;
import io.leglock.participant.ParticipantSettings;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.Server;
import io.leglock.runtime.ServerContext;
import io.leglock.runtime.ServerContext.HostedActor;
import io.leglock.runtime.ServerRunner;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.runtime.http.HttpServer;
import io.leglock.runtime.monitor.LockHistory;
import io.leglock.runtime.warmup.ClassPreloader;
import io.leglock.storage.log.DurableLog;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ActorHost;
import io.leglock.transport.Mailbox;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Runs a {@link Venue} as a process of a cluster: links, ledger, config, health and metrics. */
public final class VenueHost implements Server {
  /** The two halves of the venue, which may share a host. */
  private record Stages(HostedActor<LinkFilter> filter, HostedActor<VenueEngine> engine) {}

  private final ServerContext context;
  private final Venue.Factory factory;
  private final HostOptions options;
  private final HostedActor<LinkFilter> filter;
  private final HostedActor<VenueEngine> engine;
  private VenueConfig configuredSettings;

  private VenueHost(ServerContext context, Venue.Factory factory, HostOptions options)
      throws IOException {
    this.factory = factory;
    this.options = options;
    this.context = context;
    configuredSettings = context.self.getVenueConfig();
    ActorHost host = context.createHost(Address.ofVenue(context.self.getIndex()));
    host.setStandbyPeers(context.listStandbyVenues());
    Stages stages = options.hasEngineThread() ? startOnTwoThreads(host) : startOnOneThread(host);
    filter = stages.filter();
    engine = stages.engine();
    context.monitor.watchOverdueLocks(
        context.dataPath.resolve(LockHistory.FILE_NAME),
        context.getLabel(LockHistory.FILE_NAME),
        engine.actor().getOverdueLocks()::drainChanges);
  }

  private Stages startOnOneThread(ActorHost host) throws IOException {
    FileLog ledger = context.openLog("ledger", host);
    options.loopConfigurer().configureLoop(context.configStore.getConfig(), host, ledger);
    FilteredEngine venue =
        host.start(
            nowNs ->
                new FilteredEngine(
                    createSetup(host, nowNs),
                    options.filterFactory(),
                    host,
                    (setup, output) -> createEngine(setup, output, ledger)));
    return new Stages(
        new HostedActor<>(host, venue.getFilter()), new HostedActor<>(host, venue.getEngine()));
  }

  /**
   * Leaves sockets, codecs and the filter on {@code host}, and gives the engine a thread of its
   * own.
   */
  private Stages startOnTwoThreads(ActorHost host) throws IOException {
    context.addResource(host);
    ActorHost engineHost = host.createSibling("engine");
    FileLog ledger = context.openLog("ledger", engineHost);
    LinkFilter linkFilter =
        options
            .filterFactory()
            .createFilter(
                host, engineHost.createProxy(), createSetup(engineHost, ActorHost.getNowNs()));
    Mailbox output = Mailbox.createForwarding(host, linkFilter::sendMessage, context.metrics);
    engineHost.setBatchEndTask(
        () -> {
          output.flush();
          return Actor.NO_DEADLINE;
        });
    HostedActor<VenueEngine> hostedEngine =
        HostedActor.start(
            engineHost, nowNs -> createEngine(createSetup(engineHost, nowNs), output, ledger));
    return new Stages(HostedActor.start(host, nowNs -> linkFilter), hostedEngine);
  }

  private VenueSetup createSetup(ActorHost engineHost, long nowNs) {
    return new VenueSetup(
        context.self.getIndex(),
        context.configStore.getConfig().toTopology(),
        configuredSettings,
        ServerContext.createRandom(),
        context.metrics,
        engineHost,
        nowNs);
  }

  private VenueEngine createEngine(VenueSetup setup, Network output, DurableLog ledger) {
    VenueEngine created =
        new VenueEngine(
            setup, factory, ParticipantSettings.DEFAULT, output, ledger, VenueHost::getHostMicros);
    created.setConfigExpiry(0);
    return created;
  }

  /**
   * Runs the venue {@code name} of {@code configFile} until SIGTERM or SIGINT. A failure halts the
   * JVM, because a restart is always safe.
   */
  public static void runVenue(Path configFile, String name, Venue.Factory factory) {
    runVenue(configFile, name, factory, HostOptions::fromConfig, () -> true);
  }

  /**
   * Runs a venue with options.
   *
   * @param options receives the venue's entry in the config
   * @param warmUp runs once before the venue listens, and returns whether it finished
   */
  public static void runVenue(
      Path configFile,
      String name,
      Venue.Factory factory,
      Function<ProcessConfig, HostOptions> options,
      BooleanSupplier warmUp) {
    ServerRunner.runServer(
        configFile,
        name,
        () -> {
          ClassPreloader.preloadModules(
              Message.class,
              ActorHost.class,
              DurableLog.class,
              Participant.class,
              VenueEngine.class);
          return warmUp.getAsBoolean();
        },
        context -> startServer(context, factory, options.apply(context.self.requireRole("venue"))));
  }

  private static Server startServer(
      ServerContext context, Venue.Factory factory, HostOptions options) throws IOException {
    VenueHost server = new VenueHost(context, factory, options);
    ActorHost socketHost = server.filter.host();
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
    return context.configStore.findWaitReason().or(engine.actor()::findWaitReason);
  }

  @Override
  public void extendLease(long expiryNs) {
    engine.runOnActor(actor -> actor.setConfigExpiry(expiryNs));
  }

  @Override
  public synchronized void applyConfig(ClusterConfig config) {
    Topology topology = config.toTopology();
    filter.host().updateTopology(topology);
    engine.runOnActor(actor -> actor.updateTopology(topology));
    MarketTable instruments =
        context.configStore.getMarkets().getInstruments(context.self.getIndex());
    engine.runOnActor(actor -> actor.updateInstruments(instruments));
    VenueConfig settings = config.getProcess(context.self.name()).getVenueConfig();
    if (!settings.equals(configuredSettings)) {
      configuredSettings = settings;
      applySettings(settings);
    }
  }

  @Override
  public synchronized void injectVenueFault(FaultRequest request) {
    if (request.venueSettings() != null) {
      VenueConfig settings =
          YamlFiles.applyOverrides(
              "venueSettings", configuredSettings, request.venueSettings(), VenueConfig.class);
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

  private void applySettings(VenueConfig settings) {
    engine.runOnActor(actor -> actor.updateSettings(settings));
    filter.runOnActor(actor -> actor.updateSettings(settings));
  }

  private static long getHostMicros() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toMicros(now.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(now.getNano());
  }
}
