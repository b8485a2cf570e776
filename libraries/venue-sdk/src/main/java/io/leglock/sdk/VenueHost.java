package io.leglock.sdk;

import io.leglock.participant.Participant;
import io.leglock.participant.ParticipantSettings;
import io.leglock.participant.ledger.StoredLedger;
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
import io.leglock.runtime.config.VenueConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.runtime.monitor.LockHistory;
import io.leglock.runtime.monitor.MonitoringRoutes;
import io.leglock.runtime.warmup.ClassPreloader;
import io.leglock.runtime.warmup.IdleWarmUp;
import io.leglock.storage.log.DurableLog;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ActorHost;
import io.leglock.transport.Mailbox;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Venue} as a process of a cluster: links, ledger, config, health and metrics. */
public final class VenueHost implements Server {
  private final ServerContext context;
  private final StoredInstruments storedInstruments;
  private final Venue.Factory factory;
  private final @Nullable Function<EngineDecorator.Target, EngineDecorator> decoratorFactory;
  private final ActorHost socketHost;
  private final ActorHost engineHost;
  private final FileLog ledger;
  private final IdleWarmUp idleWarmUp;
  private final HostedActor<VenueEngine> engine;
  private VenueConfig configuredSettings;
  private MarketTable configuredInstruments;

  /** Only the thread of {@link #socketHost} uses it. */
  private @Nullable EngineDecorator decorator;

  private VenueHost(
      ServerContext context,
      Venue.Factory factory,
      @Nullable Function<EngineDecorator.Target, EngineDecorator> decoratorFactory)
      throws IOException {
    this.context = context;
    this.factory = factory;
    this.decoratorFactory = decoratorFactory;
    configuredSettings = context.self.getVenueConfig();
    storedInstruments = StoredInstruments.ofDataDirectory(context.dataPath);
    configuredInstruments = storedInstruments.resolveTable(getInstruments());
    Address self = Address.ofVenue(context.self.getIndex());
    AtomicLong messageCount = context.metrics.getCounter("session_messages");
    idleWarmUp =
        context.addResource(new IdleWarmUp(self, context.tls, () -> messageCount.get() > 0));
    socketHost = context.createHost(self);
    socketHost.setStandbyPeers(context.listStandbyVenues());
    boolean hasEngineThread =
        configuredSettings.highLoad() && ServerContext.hasCoresForSecondThread();
    engineHost =
        hasEngineThread ? context.addResource(socketHost).createSibling("engine") : socketHost;
    ledger = context.openLog("ledger", engineHost);
    engine =
        new HostedActor<>(engineHost, hasEngineThread ? startOnTwoThreads() : startOnOneThread());
    ClusterConfig config = context.configStore.getConfig();
    StoredLedger storedLedger =
        new StoredLedger(
            context.dataPath.resolve("ledger"), config.clusterId(), context.self.getIndex());
    context.addResource(new LedgerRepairer(storedLedger, ledger, engine, config.shards().size()));
    context.monitor.watchOverdueLocks(
        context.dataPath.resolve(LockHistory.FILE_NAME),
        context.getLabel(LockHistory.FILE_NAME),
        engine.actor().getOverdueLocks()::drainChanges);
    AtomicLong openLocks = context.metrics.getGauge("locks_open");
    idleWarmUp.startIfEnabled(
        () -> engine.actor().findWaitReason().isEmpty() && openLocks.get() == 0);
  }

  private VenueEngine startOnOneThread() {
    AtomicReference<VenueEngine> started = new AtomicReference<>();
    Network output =
        (receiver, message) -> (decorator == null ? socketHost : decorator).send(receiver, message);
    socketHost.start(
        nowNs -> {
          VenueEngine created = createEngine(output, nowNs);
          started.set(created);
          return decorateEngine(created, /* hasEngineThread= */ false, nowNs);
        });
    return Objects.requireNonNull(started.get());
  }

  /** Leaves sockets, TLS and validation on {@link #socketHost}. */
  private VenueEngine startOnTwoThreads() {
    Mailbox output = Mailbox.createForwarding(socketHost, this::forwardMessage, context.metrics);
    engineHost.setBatchEndTask(
        () -> {
          output.flush();
          return Actor.NO_DEADLINE;
        });
    VenueEngine started = engineHost.start(nowNs -> createEngine(output, nowNs));
    socketHost.start(
        nowNs -> decorateEngine(engineHost.createProxy(), /* hasEngineThread= */ true, nowNs));
    return started;
  }

  private Actor decorateEngine(Actor target, boolean hasEngineThread, long nowNs) {
    if (decoratorFactory == null) {
      return hasEngineThread ? target : new InputDelayMeter(target, ActorHost::getNowNs);
    }
    ClusterConfig config = context.configStore.getConfig();
    decorator =
        decoratorFactory.apply(
            new EngineDecorator.Target(
                target,
                hasEngineThread,
                socketHost,
                ledger,
                config,
                createSetup(nowNs),
                idleWarmUp));
    return decorator;
  }

  private void forwardMessage(Address receiver, Message message, long sentNs) {
    if (decorator == null) {
      socketHost.send(receiver, message);
    } else {
      decorator.forwardMessage(receiver, message, sentNs);
    }
  }

  private VenueSetup createSetup(long nowNs) {
    return new VenueSetup(
        context.self.getIndex(),
        context.configStore.getConfig().toTopology(),
        configuredSettings,
        ServerContext.createRandom(),
        context.metrics,
        engineHost,
        nowNs);
  }

  private VenueEngine createEngine(Network output, long nowNs) {
    VenueEngine created =
        new VenueEngine(
            createSetup(nowNs),
            this::openVenue,
            ParticipantSettings.DEFAULT,
            output,
            ledger,
            VenueHost::getHostMicros);
    created.setConfigExpiry(0);
    created.setKnownInstruments(configuredInstruments);
    return created;
  }

  /** The engine restores locks before {@link #applyConfig} runs, and those need instruments too. */
  private Venue openVenue(VenueSetup setup) {
    Venue venue = factory.openVenue(setup);
    venue.updateInstruments(configuredInstruments, setup.nowNs());
    return venue;
  }

  private MarketTable getInstruments() {
    return context.configStore.getMarkets().getInstruments(context.self.getIndex());
  }

  /**
   * Runs the venue {@code name} of {@code configFile} until SIGTERM or SIGINT. A failure halts the
   * JVM, because a restart is always safe.
   */
  public static void runVenue(Path configFile, String name, Venue.Factory factory) {
    runVenue(configFile, name, factory, /* decoratorFactory= */ null, () -> true);
  }

  /**
   * Runs a venue with a warm-up and a decorator.
   *
   * @param decoratorFactory runs on the sockets' thread before the venue listens
   * @param warmUp runs once on its own thread before the venue listens, and returns whether it
   *     finished. A process with one core skips it.
   */
  public static void runVenue(
      Path configFile,
      String name,
      Venue.Factory factory,
      @Nullable Function<EngineDecorator.Target, EngineDecorator> decoratorFactory,
      BooleanSupplier warmUp) {
    ClassPreloader.preloadModules(
        Message.class, ActorHost.class, DurableLog.class, Participant.class, VenueEngine.class);
    ServerRunner.runServer(
        configFile,
        name,
        "venue",
        warmUp,
        context -> startServer(context, new VenueHost(context, factory, decoratorFactory)));
  }

  private static Server startServer(ServerContext context, VenueHost server) throws IOException {
    ActorHost socketHost = server.socketHost;
    context
        .createConfigService(socketHost, context.addResource(socketHost.createSibling("config")))
        .startFollower(Address.ofVenue(context.self.getIndex()), "");
    context.addResource(
        MonitoringRoutes.startVenueServer(
            context.createHttpSettings(context.self.httpPort()),
            context.registerServer(server, Map.of())));
    return server;
  }

  @Override
  public Optional<String> findWaitReason() {
    return context
        .configStore
        .findWaitReason()
        .or(engine.actor()::findWaitReason)
        .or(idleWarmUp::findWaitReason);
  }

  @Override
  public void extendLease(long expiryNs) {
    engine.runOnActor(actor -> actor.setConfigExpiry(expiryNs));
  }

  @Override
  public synchronized void applyConfig(ClusterConfig config) {
    Topology topology = config.toTopology();
    socketHost.updateTopology(topology);
    engine.runOnActor(actor -> actor.updateTopology(topology));
    MarketTable instruments = getInstruments();
    if (!instruments.listEntries().isEmpty()
        && !instruments.getHash().equals(configuredInstruments.getHash())) {
      configuredInstruments = storedInstruments.resolveTable(instruments);
      engine.runOnActor(actor -> actor.updateInstruments(instruments));
    }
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
    if (decoratorFactory != null) {
      socketHost.execute(() -> Objects.requireNonNull(decorator).updateSettings(settings));
    }
  }

  static long getHostMicros() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toMicros(now.getEpochSecond())
        + TimeUnit.NANOSECONDS.toMicros(now.getNano());
  }
}
