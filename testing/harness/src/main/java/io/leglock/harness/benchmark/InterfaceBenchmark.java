package io.leglock.harness.benchmark;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.result.Violations;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.json.GroupJson;
import io.leglock.gateway.json.GroupRequest;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.harness.audit.HistoryRecorder;
import io.leglock.harness.load.RunClock;
import io.leglock.harness.run.ScenarioRunner;
import io.leglock.harness.scenario.Scenario;
import io.leglock.operations.CpuAffinity;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.ClusterClients;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Times the client interfaces on one cluster of real processes, and audits every answer against the
 * venue ledgers. A control stream goes straight to the shards during each measurement, so that the
 * latency of an interface and its gateway can be told from that of the loaded cluster.
 */
public final class InterfaceBenchmark implements AutoCloseable {
  private static final int SENDER_COUNT = 4;
  private static final int MAX_CONTROL_RATE = 2_000;
  private static final String SUBMIT_HEAP_OPTION = "-Xmx96m";

  /**
   * The interfaces that take an open-loop load. HTTP, FIX and QUICKFIX go to a gateway process, and
   * the NODE variants to node C0.
   */
  public enum Protocol {
    JAVA,
    HTTP,
    FIX,
    NODE_HTTP,
    NODE_FIX,
    QUICKFIX
  }

  private final List<LoadStream> streams = new ArrayList<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(SENDER_COUNT + 1);
  private final Scenario scenario;
  private final Path directory;
  private final SplittableRandom random;
  private final LocalCluster cluster;
  private final CliLauncher launcher;
  private final GatewayProcess gateway;
  private @Nullable CpuPartition cpuPartition;

  /**
   * Starts the cluster of {@code scenario} in {@code directory}, and a gateway through {@code
   * cliClass}.
   */
  public InterfaceBenchmark(Scenario scenario, Path directory, Class<?> cliClass)
      throws IOException {
    if (!scenario.faults().isEmpty() || scenario.chaos() != null) {
      throw new IllegalArgumentException("the scenario has faults: expected none");
    }
    this.scenario = scenario;
    this.directory = directory;
    random = new SplittableRandom(scenario.seed());
    Files.createDirectory(Files.createDirectories(directory).resolve("history"));
    cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            ScenarioRunner.createSpec(scenario).setTls(scenario.cluster().tls()).setFix(true));
    cluster.startAll();
    launcher = new CliLauncher(cliClass);
    gateway = new GatewayProcess(launcher, cluster);
    gateway.awaitListening();
  }

  /** Separates the CPUs in later HTTP and FIX steps. Returns false if this machine cannot. */
  public boolean enableCpuPartition() throws IOException {
    if (System.getProperty("os.name").equals("Linux")
        && Runtime.getRuntime().availableProcessors() >= CpuAffinity.MIN_CPU_COUNT) {
      cpuPartition =
          new CpuPartition(
              cluster.listNames().stream()
                  .map(name -> cluster.findPid(name).orElseThrow())
                  .toList(),
              gateway.getPid());
    }
    return cpuPartition != null;
  }

  /** Offers {@code rate} groups/s to one Java client or to one gateway, and returns a summary. */
  public String measureProtocol(Protocol protocol, int rate) throws Exception {
    List<GroupSender> senders = new ArrayList<>();
    try (LeglockClient client = connectClient();
        LeglockClient controlClient =
            ClusterClients.connectToShards(
                cluster.getDirectory(), cluster.getConfig(), cluster.getAdminToken())) {

      setCpusPartitioned(protocol != Protocol.JAVA);
      List<LoadStream> measured = new ArrayList<>();
      for (int index = 0; index < SENDER_COUNT; index++) {
        measured.add(createStream());
        senders.add(createSender(protocol, client));
      }
      RunClock clock =
          RunClock.ofOrigin(Instant.now().plusNanos(RunClock.toNanos(scenario.warmUpSeconds())));
      LoadStream control = createStream();
      List<Future<?>> tasks = new ArrayList<>();
      tasks.add(
          startStream(
              control,
              GroupSender.ofClient(controlClient),
              Math.min(rate, MAX_CONTROL_RATE),
              clock));
      for (int index = 0; index < SENDER_COUNT; index++) {
        tasks.add(
            startStream(
                measured.get(index), senders.get(index), (double) rate / SENDER_COUNT, clock));
      }
      for (Future<?> task : tasks) {
        task.get();
      }
      Histogram latencies = new Histogram(3);
      measured.forEach(stream -> latencies.add(stream.commitLatenciesMicros));
      long offeredCount = measured.stream().mapToLong(LoadStream::getOfferedCount).sum();
      Map<String, Long> failureCounts = new TreeMap<>();
      for (LoadStream stream : measured) {
        stream.failureCounts.forEach((code, count) -> failureCounts.merge(code, count, Long::sum));
      }
      return "%s at %d/s: %s, %s; control %s; failures %s"
          .formatted(
              protocol,
              rate,
              formatThroughput(latencies.getTotalCount(), offeredCount, scenario.durationSeconds()),
              formatLatency(latencies),
              formatLatency(control.commitLatenciesMicros),
              failureCounts);
    } finally {
      senders.forEach(GroupSender::close);
      setCpusPartitioned(false);
    }
  }

  /** Times the whole {@code submit} command on a JSON Lines file. */
  public String measureSubmit(int groupCount) throws IOException, InterruptedException {
    Path inputFile = directory.resolve("groups.jsonl");
    Path outputFile = directory.resolve("results.jsonl");
    LoadStream stream = createStream();
    try (JsonGenerator out = GroupJson.FACTORY.createGenerator(Files.newOutputStream(inputFile))) {
      for (int index = 0; index < groupCount; index++) {
        GroupJson.writeRequest(
            out, new GroupRequest(stream.drawGroup(), null, null), Markets.NUMBERED);
        out.writeRaw('\n');
      }
    }
    ProcessBuilder command =
        launcher.createBuilder(
            List.of("-XX:+UseSerialGC", SUBMIT_HEAP_OPTION),
            "submit",
            inputFile.toString(),
            "--dir=" + cluster.getDirectory().root(),
            "--token-file=" + cluster.getDirectory().getAdminTokenFile());
    RunClock clock = RunClock.ofOrigin(Instant.now());
    int exitCode =
        command
            .redirectOutput(outputFile.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start()
            .waitFor();
    double seconds = clock.getOffsetNs() / 1e9;
    if (exitCode > 1) {
      throw new IOException("submit exited with code " + exitCode);
    }
    ObjectMapper json = new ObjectMapper();
    try (BufferedReader inputs = Files.newBufferedReader(inputFile);
        BufferedReader results = Files.newBufferedReader(outputFile)) {
      for (int index = 0; index < groupCount; index++) {
        Group group =
            GroupJson.readRequest(
                    inputs.readLine().getBytes(StandardCharsets.UTF_8), Markets.NUMBERED)
                .group();
        stream.recordAnswer(
            group,
            GroupSender.Answer.parseJson(json.readTree(results.readLine())),
            clock.originMicros(),
            clock.originMicros(),
            clock);
      }
    }
    return "submit of %d groups with %s: %s, %.1f s"
        .formatted(
            groupCount,
            SUBMIT_HEAP_OPTION,
            formatThroughput(stream.commitLatenciesMicros.getTotalCount(), groupCount, seconds),
            seconds);
  }

  /** Stops the cluster, and checks every recorded answer against the ledgers. */
  public Violations auditAnswers() throws IOException {
    for (ProcessConfig venue : cluster.getConfig().venues()) {
      Polling.waitUntilClear(Duration.ofMinutes(1), () -> describeOpenLocks(venue.name()));
    }
    cluster.stopAll();
    CloseHelper.closeAll(streams);
    AuditSettings settings = AuditSettings.ofFaultlessRun(scenario.cluster().lockTtlMs());
    return ClusterAudit.audit(
            ClusterAudit.listLocalLedgers(cluster.getDirectory()),
            directory.resolve("history"),
            settings,
            directory)
        .violations();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    gateway.close();
    cluster.close();
  }

  private void setCpusPartitioned(boolean isPartitioned) {
    if (cpuPartition != null) {
      cpuPartition.setEnabled(isPartitioned);
    }
  }

  private GroupSender createSender(Protocol protocol, LeglockClient client) throws Exception {
    ProcessConfig node = cluster.getConfig().coordinators().get(0);
    String token = cluster.getAdminToken();
    Path caFile = cluster.getConfig().usesTls() ? cluster.getDirectory().getCaFile() : null;
    GatewayConnector connector = new GatewayConnector(caFile);
    return switch (protocol) {
      case JAVA -> GroupSender.ofClient(client);
      case HTTP -> new HttpSender(connector, gateway.httpEndpoint, token);
      case FIX -> new FixSender(connector, gateway.fixEndpoint, token);
      case QUICKFIX -> new QuickFixSender(gateway.fixEndpoint, token, caFile);
      case NODE_HTTP ->
          new HttpSender(connector, new Endpoint(node.host(), node.httpPort()), token);
      case NODE_FIX -> new FixSender(connector, new Endpoint(node.host(), node.fixPort()), token);
    };
  }

  private @Nullable String describeOpenLocks(String venue) {
    try {
      double lockCount =
          cluster
              .getAdminClient()
              .fetchMetrics(venue)
              .getOrDefault("leglock_locks_open", Double.NaN);
      return lockCount == 0 ? null : venue + " has " + lockCount + " open locks";
    } catch (IOException e) {
      return e.toString();
    }
  }

  private Future<?> startStream(
      LoadStream stream, GroupSender sender, double rate, RunClock clock) {
    return threads.submit(
        () -> {
          stream.sendGroups(sender, rate, clock, RunClock.toNanos(scenario.durationSeconds()));
          return stream;
        });
  }

  private LoadStream createStream() throws IOException {
    Path file = directory.resolve("history").resolve(streams.size() + ".history");
    LoadStream stream =
        new LoadStream(
            scenario,
            random.split(),
            new HistoryRecorder(file, streams.size(), cluster.getConfig().shards().size()));
    streams.add(stream);
    return stream;
  }

  private LeglockClient connectClient() {
    return ClusterClients.connectClient(
        cluster.getDirectory(), cluster.getConfig(), cluster.getAdminToken());
  }

  private static String formatThroughput(long committedCount, long offeredCount, double seconds) {
    return "%.0f committed/s (%.2f%%)"
        .formatted(
            (double) committedCount / seconds,
            100.0 * (double) committedCount / (double) offeredCount);
  }

  private static String formatLatency(Histogram micros) {
    return "p50 %.1f ms, p99 %.1f ms"
        .formatted(micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
  }
}
