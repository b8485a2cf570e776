package io.leglock.runtime;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.replication.ConfigService;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.http.HttpSettings;
import io.leglock.runtime.monitor.ClusterMembers;
import io.leglock.runtime.monitor.NodeInfo;
import io.leglock.runtime.monitor.ProcessMonitor;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.FileLog;
import io.leglock.storage.log.LogScrubber;
import io.leglock.storage.log.RetainedLog;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import io.leglock.transport.LinkFaults;
import io.leglock.transport.NativeLibraries;
import io.leglock.transport.TlsSettings;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the server processes share: config, hosts, logs, faults and the order of closing. */
public final class ServerContext implements AutoCloseable {
  /** With more venues, each connection opens at its first message. */
  private static final int MAX_STANDBY_VENUE_COUNT = 64;

  static final String ARCHIVE_DIRECTORY = "archive";
  static final String LEDGER_DIRECTORY = "ledger";

  private static final Logger LOG = LoggerFactory.getLogger(ServerContext.class);

  public final ClusterDirectory directory;
  public final ConfigStore configStore;
  public final ProcessConfig self;
  public final Path dataPath;
  public final Metrics metrics = new Metrics();
  public final ProcessMonitor monitor = new ProcessMonitor(metrics);
  public final DiskFaults diskFaults = new DiskFaults();
  public final @Nullable TlsSettings tls;

  private final FileLabel clusterLabel;
  private final LogScrubber logScrubber = new LogScrubber(metrics.getGauge("damaged_log_files"));
  private final @Nullable LinkFaults linkFaults;
  private final Consumer<Throwable> fatalHandler;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private int clientCount;

  private @Nullable RecoveryMarkers recoveryMarkers;

  /** An actor and the host whose thread alone may change it. */
  public record HostedActor<A extends Actor>(ActorHost host, A actor) {
    public static <A extends Actor> HostedActor<A> start(
        ActorHost host, LongFunction<A> actorFactory) {
      return new HostedActor<>(host, host.start(actorFactory));
    }

    public void runOnActor(Consumer<A> action) {
      host.execute(() -> action.accept(actor));
    }
  }

  public ServerContext(
      ClusterDirectory directory,
      ConfigStore configStore,
      ProcessConfig self,
      Consumer<Throwable> fatalHandler) {
    this.directory = directory;
    this.configStore = configStore;
    this.self = self;
    this.fatalHandler = fatalHandler;
    dataPath = directory.getDataDirectory(self);
    ClusterConfig config = configStore.getConfig();
    linkFaults = config.faultControl() ? new LinkFaults() : null;
    tls = config.usesTls() ? directory.loadNodeTls(self.name()) : null;
    clusterLabel = FileLabel.ofCluster(config.clusterId());
    metrics.getGauge("lock_ttl_ms").set(config.lockTtlMs());
    addResource(monitor).watchDiskSpace(dataPath);
    monitor.watchQuarantines(dataPath);
    if (tls != null) {
      monitor.watchCertificates(
          directory.getCertificateFile(self.name()), tls.getServerCredentials());
    }
    NativeLibraries.listWarnings(tls != null).forEach(LOG::warn);
  }

  /** Has {@link #close} close {@code resource}, before those that were added earlier. */
  public <R extends AutoCloseable> R addResource(R resource) {
    resources.push(resource);
    return resource;
  }

  /** Returns the venues to connect to in advance of a ballot or a failover. */
  public List<Address> listStandbyVenues() {
    int venueCount = configStore.getConfig().venues().size();
    return venueCount <= MAX_STANDBY_VENUE_COUNT
        ? IntStream.range(0, venueCount).mapToObj(Address::ofVenue).toList()
        : List.of();
  }

  /** A coordinator node calls this before it opens a host, a log or the archive. */
  public void openRecoveryMarkers() throws IOException {
    recoveryMarkers =
        new RecoveryMarkers(
            dataPath,
            clusterLabel.resolve(self.name()),
            System.currentTimeMillis(),
            () ->
                fatalHandler.accept(CorruptLogException.ofOutdatedLog(dataPath.resolve("log-0"))));
  }

  public ActorHost createHost(Address address) {
    ClusterConfig config = configStore.getConfig();
    HostSettings settings =
        HostSettings.forNode(config.clusterId(), address, config.toTopology())
            .withBindHost(getBindHost())
            .withTls(tls)
            .withLinkFaults(linkFaults)
            .withRecoveryFence(
                self.isCoordinator()
                    ? recoveryMarkers
                    : new VenueRecoveryMarker(dataPath, clusterLabel.resolve(self.name())))
            .withUnixSockets();
    ActorHost host = new ActorHost(settings, metrics, fatalHandler);
    host.setRefusedNodes(configStore::isRefused);
    return host;
  }

  /** Returns the unstarted host of a gateway thread, which dials the lanes and is given clients. */
  public ActorHost createGatewayHost() {
    ClusterConfig config = configStore.getConfig();
    HostSettings settings =
        HostSettings.forGateway(config.clusterId(), self.getIndex(), config.listSeeds())
            .withTls(tls)
            .withLinkFaults(linkFaults)
            .withUnixSockets();
    return addResource(new ActorHost(settings, metrics, fatalHandler));
  }

  /** Opens the log of the actor on {@code host}. {@link #close} closes the host, then the log. */
  public FileLog openLog(String name, ActorHost host) throws IOException {
    try {
      Path path = dataPath.resolve(name);
      RetainedLog ledger =
          name.equals(LEDGER_DIRECTORY)
              ? new RetainedLog(path, getLabel(name), /* acceptsUnlabelled= */ false)
              : null;
      FileLog log =
          addResource(
              ledger == null
                  ? FileLog.open(path, getLabel(name), host::wakeUp, diskFaults)
                  : ledger.openLog(host::wakeUp, diskFaults));
      logScrubber.addLog(log, ledger);
      monitor.watchLog(name, log, host);
      return log;
    } finally {
      addResource(host);
    }
  }

  public ArchiveStore openArchiveStore() throws IOException {
    ArchiveStore store =
        addResource(
            ArchiveStore.open(dataPath.resolve(ARCHIVE_DIRECTORY), clusterLabel, diskFaults));
    store.registerThreads(monitor::watchThread);
    return store;
  }

  /** Returns the label of the entry {@code fileName} of this process's data directory. */
  public FileLabel getLabel(String fileName) {
    return clusterLabel.resolve(self.name()).resolve(fileName);
  }

  public ConfigService createConfigService(ActorHost socketHost, ActorHost actorHost) {
    return new ConfigService(socketHost, actorHost, configStore, createRandom(), metrics);
  }

  /** Actors draw their restart nonces from this source, so no two starts may share a seed. */
  public static Random createRandom() {
    return new Random(new SecureRandom().nextLong());
  }

  /** Returns whether a second thread for one actor is worth its hand-offs. */
  public static boolean hasCoresForSecondThread() {
    return Runtime.getRuntime().availableProcessors() > 2;
  }

  /** Subscribes {@code server} to config changes, and describes it to the HTTP server. */
  public NodeInfo registerServer(Server server, Map<String, NodeInfo.AdminHandler> configRoutes) {
    configStore.setListener(server);
    FaultInjector faults =
        linkFaults == null ? null : new FaultInjector(server, linkFaults, diskFaults);
    return createNodeInfo(
        server::findWaitReason,
        AdminRoutes.listHandlers(configStore, configRoutes, recoveryMarkers, faults));
  }

  public NodeInfo createNodeInfo(
      Supplier<Optional<String>> waitReason, Map<String, NodeInfo.AdminHandler> commands) {
    return new NodeInfo(
        self.name(),
        metrics,
        self.isVenue() ? createVenuePolicy() : configStore,
        monitor,
        this::listMembers,
        () -> monitor.findWaitReason().or(waitReason),
        commands);
  }

  /** A venue accepts only its own token, so that nobody sends it one that a coordinator accepts. */
  private PolicySource createVenuePolicy() {
    Map<String, Grant> grants = new HashMap<>();
    try {
      grants.put(
          AccessPolicy.hashToken(directory.readVenueToken(self.name())),
          new Grant(self.name(), List.of(), true));
    } catch (IOException e) {
      LOG.warn("{}", e.getMessage());
    }
    String statusToken = directory.findStatusToken(self.name());
    if (statusToken != null) {
      grants.put(AccessPolicy.hashToken(statusToken), new Grant("status", List.of(), false));
    }
    return new PolicySource.Fixed(new AccessPolicy(grants, List.of()));
  }

  public HttpSettings createHttpSettings(int port) throws IOException {
    return createHttpSettings(directory, self, tls, port);
  }

  static HttpSettings createHttpSettings(
      ClusterDirectory directory, ProcessConfig self, @Nullable TlsSettings tls, int port) {
    Endpoint endpoint = new Endpoint(getBindHost(self.host()), port);
    if (tls == null) {
      return new HttpSettings(endpoint, null, null);
    }
    return new HttpSettings(
        endpoint, tls.getServerCredentials()::getPublicContext, directory.getAuthorityFiles());
  }

  /** Returns a name for the thread of one more client of this process's gateway. */
  public String createClientName() {
    return "gateway client " + ++clientCount;
  }

  public String readServiceToken() {
    return directory.readServiceToken(self.name());
  }

  public String getBindHost() {
    return getBindHost(self.host());
  }

  /** A machine often resolves its own DNS name to loopback, so a name binds every interface. */
  private static String getBindHost(String host) {
    boolean isAddress = NetUtil.createByteArrayFromIpAddressString(host) != null;
    return isAddress || ProcessConfig.isLoopback(host) ? host : "0.0.0.0";
  }

  private ClusterMembers listMembers() {
    ClusterConfig config = configStore.getConfig();
    return new ClusterMembers(
        config.listProcesses().stream()
            .filter(configStore.getTransition()::isNeeded)
            .map(
                process ->
                    new ClusterMembers.Member(
                        process.name(),
                        URI.create(config.getHttpUrl(process)),
                        directory.findStatusToken(process.name())))
            .toList(),
        config.shards().stream().map(ShardConfig::nodes).toList());
  }

  @Override
  public void close() {
    logScrubber.close();
    while (!resources.isEmpty()) {
      CloseHelper.close(error -> LOG.warn("cannot close a resource", error), resources.pop());
    }
  }
}
