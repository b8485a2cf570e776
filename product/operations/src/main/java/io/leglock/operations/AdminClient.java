package io.leglock.operations;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.LedgerDigest;
import io.leglock.runtime.RecoveryMarkers;
import io.leglock.runtime.VenueRecoveryMarker;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.PlacementTransition;
import io.leglock.runtime.config.replication.RecordFile;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.runtime.monitor.NodeStatus;
import io.leglock.server.ResumeRequest;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and changes the state of processes over HTTP, from any host. It is thread-safe. */
public final class AdminClient {
  private static final int MAX_CONCURRENT_REQUESTS = 64;
  private static final int PORT_PROBE_TIMEOUT_MS = 1_000;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final ClusterDirectory directory;
  private final ClusterConfig config;
  private final ClusterHttpClient http;

  public AdminClient(ClusterDirectory directory) {
    this(directory, directory.readConfig());
  }

  AdminClient(ClusterDirectory directory, ClusterConfig config) {
    this.directory = directory;
    this.config = config;
    http = new ClusterHttpClient(directory, config, this::readToken);
  }

  public boolean isListening(String name) {
    return isAnswered(name, "/health");
  }

  /**
   * Returns whether the HTTP port of {@code name} accepts a connection and keeps it open, as that
   * of a paused process does. A port forwarder closes the connection if its process has ended.
   */
  public boolean hasOpenPort(String name) {
    ProcessConfig process = config.getProcess(name);
    Socket socket = new Socket();
    try (socket) {
      socket.connect(
          new InetSocketAddress(process.host(), process.httpPort()), PORT_PROBE_TIMEOUT_MS);
      socket.setSoTimeout(PORT_PROBE_TIMEOUT_MS);
      return socket.getInputStream().read() >= 0;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException && socket.isConnected();
    }
  }

  public boolean isReady(String name) {
    return isAnswered(name, "/ready");
  }

  /**
   * Asks all of {@code processes} at once. The unreachable ones are part of the result.
   *
   * @throws ClusterException if a node rejects the caller's own token, and none accepts it
   */
  public ClusterHealth fetchHealth(List<ProcessConfig> processes) {
    AtomicReference<@Nullable String> tokenError = new AtomicReference<>();
    ClusterHealth health = fetchHealth(processes, tokenError::set);
    if (tokenError.get() != null
        && health.reports().entrySet().stream()
            .noneMatch(
                entry ->
                    config.getProcess(entry.getKey()).isCoordinator()
                        && entry.getValue().status() != null)) {
      String source =
          directory.callerToken() == null ? "the token in " + directory : "LEGLOCK_TOKEN";
      throw new ClusterException(source + " is rejected: " + tokenError.get());
    }
    return health;
  }

  /**
   * Like {@link #fetchHealth}, against the cluster's current placement. A spare changes that
   * without a command, which would have updated this directory.
   */
  public ClusterHealth fetchCurrentHealth(List<ProcessConfig> processes) {
    ClusterHealth health = fetchHealth(processes);
    if (config.listSpares().isEmpty()
        || health.reports().values().stream()
            .allMatch(report -> report.configRevision() <= config.revision())) {
      return health;
    }
    return health.withConfig(
        new ConfigClient(directory, Duration.ZERO, warning -> {}).fetchOrReadConfig());
  }

  /**
   * A node that rejects the token counts as unreachable. So does a removed node, which gets the
   * token only if a shard lists it as a voter.
   */
  ClusterHealth fetchHealth(List<ProcessConfig> processes, Consumer<String> onTokenError) {
    PlacementTransition transition = RecordFile.readHostTransition(directory, config);
    Map<String, ProcessReport> reports =
        callConcurrently(
            processes,
            name ->
                transition.isRemoved(config.getProcess(name))
                    ? new ProcessReport("the node has left the cluster", null)
                    : fetchReport(name, onTokenError));
    ClusterHealth health = ClusterHealth.assessReports(config, reports);
    List<ProcessConfig> awaitedNodes =
        processes.stream()
            .filter(process -> transition.isRemoved(process) && health.isVoter(process.name()))
            .toList();
    if (awaitedNodes.isEmpty()) {
      return health;
    }
    reports.putAll(callConcurrently(awaitedNodes, name -> fetchReport(name, onTokenError)));
    return ClusterHealth.assessReports(config, reports);
  }

  /** Returns the node index of each shard's leader, or -1 where no reachable node leads. */
  public int[] fetchLeaderNodes() {
    return fetchHealth(config.coordinators()).shards().stream()
        .mapToInt(
            shard -> shard.leader() == null ? -1 : NameFormat.COORDINATOR.parse(shard.leader()))
        .toArray();
  }

  /** Returns the value of each Prometheus series, keyed like {@code name{label="value"}}. */
  public Map<String, Double> fetchMetrics(String name) throws IOException {
    return http.fetchMetrics(config.getProcess(name));
  }

  public void injectFault(String name, FaultRequest request) throws IOException {
    sendCommand(name, FaultRequest.PATH, YamlFiles.formatValue(request));
  }

  /** Ends the wait of node {@code name} for the dead nodes of {@code request}. */
  public ResumeRequest.Reply resumeNode(String name, ResumeRequest request) throws IOException {
    byte[] reply = sendCommand(name, ResumeRequest.PATH, YamlFiles.formatValue(request));
    return JSON.readValue(reply, ResumeRequest.Reply.class);
  }

  /**
   * Has the nodes refuse every earlier data directory, except their own.
   *
   * @param venueDirectories the venues' data directories, which know the recoveries that emptied
   *     nodes do not
   */
  public void recordRecovery(List<Path> venueDirectories) throws IOException {
    List<ProcessConfig> nodes =
        config.coordinators().stream().filter(node -> !node.drained()).toList();
    long latestMs = 0;
    for (ProcessConfig node : nodes) {
      byte[] reply =
          http.sendCommandWithRetry(
              node, RecoveryMarkers.PREPARE_PATH, Long.toString(System.currentTimeMillis()));
      latestMs = Math.max(latestMs, Long.parseLong(new String(reply, StandardCharsets.UTF_8)));
    }
    for (int venue = 0; venue < venueDirectories.size(); venue++) {
      FileLabel label =
          FileLabel.ofCluster(config.clusterId()).resolve(NameFormat.VENUE.format(venue));
      latestMs =
          Math.max(
              latestMs, new VenueRecoveryMarker(venueDirectories.get(venue), label).readTimeMs());
    }
    long timeMs = Math.max(System.currentTimeMillis(), latestMs + 1);
    for (String path : List.of(RecoveryMarkers.JOIN_PATH, RecoveryMarkers.COMPLETE_PATH)) {
      for (ProcessConfig node : nodes) {
        http.sendCommandWithRetry(node, path, Long.toString(timeMs));
      }
    }
  }

  /**
   * Returns whether {@code ledgerDirectory} has the bytes of the stopped venue's own ledger. Unless
   * the venue is on loopback, a local data directory may be a copy too, so its host must answer.
   */
  public boolean isCurrentLedger(ProcessConfig venue, Path ledgerDirectory) throws IOException {
    Path original = directory.getDataDirectory(venue).resolve("ledger");
    boolean isLoopback = ProcessConfig.isLoopback(venue.host());
    if (isLoopback && original.equals(ledgerDirectory)) {
      return true;
    }
    String expectedDigest =
        isLoopback && Files.exists(original)
            ? LedgerDigest.computeHex(original)
            : fetchLedgerDigest(venue);
    return expectedDigest.equals(LedgerDigest.computeHex(ledgerDirectory));
  }

  private String fetchLedgerDigest(ProcessConfig venue) throws IOException {
    try {
      return new String(http.sendQuery(venue, LedgerDigest.PATH), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new IOException(
          "%s. Run `leglock ledger serve-digest` on the host of %s"
              .formatted(e.getMessage(), venue.name()),
          e);
    }
  }

  byte[] sendCommand(String name, String path, String body) throws IOException {
    return http.sendCommand(config.getProcess(name), path, body);
  }

  /** Returns the committed config revision of each reachable member. It sends no token. */
  Map<String, Long> fetchRevisions(List<ProcessConfig> processes) {
    PlacementTransition transition = RecordFile.readHostTransition(directory, config);
    Map<String, Long> revisions =
        callConcurrently(
            processes.stream().filter(process -> !transition.isRemoved(process)).toList(),
            this::fetchRevision);
    revisions.values().removeIf(revision -> revision < 0);
    return revisions;
  }

  /** Returns, for each shard, the latest config revision that one of {@code nodes} has applied. */
  Map<Integer, Long> fetchShardRevisions(List<ProcessConfig> nodes) {
    return callConcurrently(nodes, name -> fetchReport(name, error -> {})).values().stream()
        .flatMap(report -> Stream.ofNullable(report.status()))
        .flatMap(status -> status.metrics().stream())
        .filter(sample -> sample.name().equals("shard_config_revision"))
        .collect(
            Collectors.toMap(
                sample -> Integer.valueOf(sample.labels().get("shard")),
                NodeStatus.Sample::value,
                Math::max));
  }

  private long fetchRevision(String name) {
    try {
      return http.fetchConfigRevision(config.getProcess(name));
    } catch (IOException e) {
      return -1;
    }
  }

  private ProcessReport fetchReport(String name, Consumer<String> onTokenError) {
    try {
      NodeStatus status = fetchNodeStatus(name);
      return new ProcessReport(status.waitReason(), status);
    } catch (IOException e) {
      if (e instanceof HttpStatusException error
          && error.isTokenError()
          && config.getProcess(name).isCoordinator()) {
        onTokenError.accept(error.getDetail());
      }
      boolean isUnreadable = isCredentialFailure(e);
      ProcessConfig process = config.getProcess(name);
      // A gateway knows no token until it has fetched the config, and /ready says why it has not.
      String reason = isUnreadable && process.isGateway() ? fetchWaitReason(process) : null;
      return new ProcessReport(
          reason == null ? String.valueOf(e.getMessage()) : reason, null, isUnreadable);
    }
  }

  private @Nullable String fetchWaitReason(ProcessConfig process) {
    try {
      http.sendQuery(process, "/ready");
      return null;
    } catch (IOException e) {
      return e instanceof HttpStatusException error ? error.getDetail() : null;
    }
  }

  private static boolean isCredentialFailure(@Nullable Throwable failure) {
    return failure instanceof CertificateException
        || (failure instanceof HttpStatusException error && error.isTokenError())
        || (failure != null && isCredentialFailure(failure.getCause()));
  }

  private NodeStatus fetchNodeStatus(String name) throws IOException {
    return JSON.readValue(
        http.sendQuery(config.getProcess(name), NodeStatus.PATH), NodeStatus.class);
  }

  private boolean isAnswered(String name, String path) {
    try {
      http.sendQuery(config.getProcess(name), path);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns false on a host that has only venues. */
  boolean hasToken() {
    return directory.callerToken() != null || directory.hasAdminCredentials(config);
  }

  /** A coordinator's host has no admin token, but its service token grants the same. */
  String readToken() {
    if (directory.callerToken() == null && !Files.exists(directory.getAdminTokenFile())) {
      for (ProcessConfig node : config.coordinators()) {
        if (!node.drained() && Files.exists(directory.getServiceTokenFile(node.name()))) {
          return directory.readServiceToken(node.name());
        }
      }
    }
    return directory.readCallerToken();
  }

  static <T> Map<String, T> callConcurrently(
      List<ProcessConfig> processes, Function<String, T> call) {
    ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_REQUESTS);
    try {
      Map<String, CompletableFuture<T>> futures = new LinkedHashMap<>();
      for (ProcessConfig process : processes) {
        futures.put(
            process.name(),
            CompletableFuture.supplyAsync(() -> call.apply(process.name()), executor));
      }
      Map<String, T> results = new LinkedHashMap<>();
      futures.forEach((name, future) -> results.put(name, future.join()));
      return results;
    } finally {
      executor.shutdownNow();
    }
  }
}
