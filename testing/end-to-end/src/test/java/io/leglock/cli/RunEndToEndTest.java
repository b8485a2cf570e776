package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Polling;
import io.leglock.operations.PortAllocator;
import io.leglock.operations.Provisioner;
import io.leglock.protocol.metrics.Stage;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs small scenarios on real processes. The long timeouts keep results independent of speed. */
class RunEndToEndTest {
  private static final String SMALL_SCENARIO =
      """
      warmUpSeconds: 0
      durationSeconds: 10
      cluster: {venueCount: 2, laneCount: 1, shardCount: 2, lockTtlMs: 30000}
      workload: {rate: 50, symbolCount: 20, timeoutMs: 30000, probeRatio: 0.2}
      """;

  private static final String TRACE_LINE =
      """
      {"atMicros": %d, "id": "basket-%d", "account": "A0007", "legs": [\
      {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 1, "limitPrice": "101"},\
      {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 1, "limitPrice": "%d"}]}\
      """;

  private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2");
  private static final int PORT_COUNT = 16;

  private final int basePort = PortAllocator.findFreePorts(PORT_COUNT, Set.of());
  @TempDir Path directory;

  @Test
  void keepsThePromisesThroughEveryKindOfFault() throws IOException {
    JsonNode report =
        runScenario(
            """
            faults:
              - {action: pause, target: busiest_leader, atSeconds: 1, durationMs: 100}
              - {action: clock_step, target: V01, atSeconds: 1, stepMs: -5000}
              - {action: slow_disk, target: V00, atSeconds: 1, durationMs: 200, fsyncDelayMs: 20}
              - {action: full_disk, target: V01, atSeconds: 2, durationMs: 200}
              - {action: partition, target: C0, atSeconds: 2, durationMs: 500, direction: inbound}
              - {action: retry_storm, atSeconds: 3, groupCount: 100, repeatCount: 3}
              - {action: kill, target: C1, atSeconds: 3, durationMs: 0, disk: old}
              - {action: kill, target: hot_venue, atSeconds: 5, durationMs: 0, disk: corrupt}
              - action: venue_settings
                target: V01
                atSeconds: 4
                settings: {latency: {medianMs: 20}}
            """);

    assertThat(report.get("faults").findValuesAsText("kind"))
        .containsOnly(
            "PAUSE",
            "CLOCK_STEP",
            "SLOW_DISK",
            "DISK_FULL",
            "PARTITION",
            "OTHER",
            "DISK_LOSS",
            "VENUE_CHANGE");
    assertThat(report.get("offered").asInt()).isBetween(400, 600);
    assertThat(report.get("committed").asInt()).isPositive();
    assertThat(report.at("/audited/statusReads").asInt()).isPositive();
    assertThat(report.at("/audited/submissions").asInt())
        .isGreaterThan(report.get("offered").asInt());
    assertThat(report.get("duplicateReservations").asInt()).isZero();
    assertThat(directory.resolve("cluster/data")).doesNotExist();
  }

  @Test
  void auditsTheStreamsOfASmallFullSizeRun() throws IOException {
    String scenario = Path.of("../../scenarios/full-size.yaml").toAbsolutePath().toString();
    JsonNode report =
        runScenarioText(
            SMALL_SCENARIO.replace("durationSeconds: 10", "extends: " + scenario),
            "--duration 8 --rate 300 --set cluster.gatewayCount=2 --set workload.accountCount=60 --set workload.threadCount=2"
                .split(" "));

    assertThat(report.get("clientCount").asInt()).isEqualTo(60);
    assertThat(report.get("faults").findValuesAsText("detail"))
        .anyMatch(detail -> detail.startsWith("kill G"));
    assertThat(report.get("committed").asInt()).isPositive();
    assertThat(report.at("/audited/streamEvents").asInt())
        .isGreaterThanOrEqualTo(report.get("committed").asInt() + report.get("aborted").asInt());
    assertThat(report.has("streamDelayMs")).isTrue();
    assertThat(report.get("gatewayCpuMicrosPerGroup").asDouble()).isPositive();
    assertThat(report.get("stageLatencyMs").fieldNames())
        .toIterable()
        .containsAll(Stream.of(Stage.values()).map(Stage::getLabel).toList());
  }

  @Test
  void mergesTheLoadFaultsAndAuditOfTwoHosts() throws IOException {
    List<List<String>> commands =
        createHostCommands(
            """
            faults:
              - {action: pause, target: busiest_leader, atSeconds: 1, durationMs: 100}
              - {action: pause, target: all_coordinators, atSeconds: 4, durationMs: 100}
              - {action: retry_storm, atSeconds: 5, groupCount: 100, repeatCount: 3}
            """,
            "--duration 4");

    List<CompletableFuture<CliProcess.Result>> results =
        commands.stream()
            .map(
                arguments ->
                    CompletableFuture.supplyAsync(
                        () -> CliProcess.runCommand(arguments), task -> new Thread(task).start()))
            .toList();

    assertThat(results).map(CompletableFuture::join).allMatch(result -> result.exitCode() == 0);
    JsonNode report = CliCluster.JSON.readTree(directory.resolve("127.0.0.1/report.json").toFile());
    assertThat(report.get("faults").findValues("targets"))
        .map(JsonNode::toString)
        .hasSize(5)
        .contains("[\"C0\",\"C2\"]", "[\"C1\"]", "[]");
    assertThat(report.at("/hosts/1/processes")).hasToString("[\"C1\",\"V01\"]");
    assertThat(report.at("/hosts/1/tcpSegmentsOutPerSecond").asInt()).isPositive();
    assertThat(report.at("/network/idleRoundTripMs").asDouble()).isPositive();
    assertThat(report.get("offered").asInt()).isBetween(150, 250);
    assertThat(report.get("committed").asInt()).isPositive();
    assertThat(directory.resolve("127.0.0.2/cluster/logs/C1.log")).isNotEmptyFile();
    assertThat(directory.resolve("data-127.0.0.2/cluster/data")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "TERM, 1, it received SIGTERM",
    "KILL, 1, its connection was lost",
    "STOP, 0, it sent no heartbeat for 10 s"
  })
  void namesTheSignaledHostAndEndsPausedServers(String signal, int hostIndex, String expectedCause)
      throws IOException, InterruptedException {
    List<Process> runners = new ArrayList<>();
    try {
      for (List<String> command :
          createHostCommands(
              "faults: [{action: pause, target: all_venues}, {action: pause, target: all_coordinators, atSeconds: 0.1}]",
              "--duration 100 --host-timeout 10")) {
        runners.add(CliProcess.createBuilder(command).start());
      }
      for (Process runner : runners) {
        assertThat(runner.errorReader().lines().filter(line -> line.contains("pause")).limit(2))
            .hasSize(2);
      }
      List<ProcessHandle> children = runners.stream().flatMap(Process::children).toList();
      Process survivor = runners.get(1 - hostIndex);

      CliProcess.sendSignal(signal, runners.get(hostIndex).pid());

      String expectedMessage =
          "leglock: %s failed in phase \"load\": %s".formatted(HOSTS.get(hostIndex), expectedCause);
      assertThat(survivor.errorReader().lines()).anyMatch(line -> line.startsWith(expectedMessage));
      assertThat(survivor.waitFor()).isEqualTo(2);
      if (signal.equals("STOP")) {
        CliProcess.sendSignal("CONT", runners.get(hostIndex).pid());
      }
      assertThat(runners.get(hostIndex).waitFor()).isNotZero();
      Polling.waitUntilClear(Duration.ofMinutes(1), () -> findLeakedResource(children));
    } finally {
      runners.forEach(Process::destroyForcibly);
    }
  }

  @Test
  void replaysTraceAndCountsRepeatedIdsOnce() throws IOException {
    List<String> lines =
        IntStream.range(0, 30)
            .mapToObj(
                index ->
                    TRACE_LINE.formatted(index * 10_000, index % 10, index % 10 == 0 ? 200 : 99))
            .toList();
    Path trace = Files.write(directory.resolve("trace.jsonl"), lines);

    JsonNode report = runScenario("", "--trace", trace.toString(), "--keep-data");

    assertThat(report.get("offered").asInt()).isEqualTo(10);
    assertThat(report.get("committed").asInt()).isEqualTo(9);
    assertThat(report.at("/abortsByReason/NO_LIQUIDITY").asInt()).isEqualTo(1);
    assertThat(directory.resolve("cluster/data")).isNotEmptyDirectory();
  }

  @Test
  void keepsTheHistoryOfAnEarlierLoad() throws IOException {
    String scenario = Files.writeString(directory.resolve("small.yaml"), SMALL_SCENARIO).toString();
    String history = directory.resolve("history").toString();
    try (CliCluster cluster = new CliCluster(directory.resolve("cluster"))) {
      cluster.runCommand("cluster up --nodes 1 " + CliCluster.SIZE_OPTIONS);
      cluster.runCommand("load --duration 0.5 --seed 1", scenario, "--history", history);
      cluster.runCommand("load --duration 0.5 --seed 2", scenario, "--history", history);
      cluster.runCommand("cluster down");

      JsonNode report = CliCluster.JSON.readTree(cluster.runCommand("check", "--history", history));

      assertThat(report.get("offered")).isEqualTo(report.at("/audited/groups"));
    }
  }

  @Test
  void loadsAClusterThatHasOnlyNamedMarkets() throws IOException {
    String scenario = Files.writeString(directory.resolve("small.yaml"), SMALL_SCENARIO).toString();
    String history = directory.resolve("history").toString();
    try (CliCluster cluster = new CliCluster(directory.resolve("cluster"))) {
      cluster.runCommand(
          "cluster up --nodes 1 --lock-ttl-ms 10000 --markets ../../examples/markets.yaml");
      cluster.runCommand("load --duration 0.5 --seed 1", scenario, "--history", history);
      cluster.runCommand("cluster down");
      assertThat(cluster.runStatus()).contains("The cluster is not healthy");

      JsonNode report = CliCluster.JSON.readTree(cluster.runCommand("check", "--history", history));

      assertThat(report.get("committed").asInt()).isPositive();
      assertThat(report.get("refusalsByCode").has("INVALID")).isFalse();
    }
  }

  private @Nullable String findLeakedResource(List<ProcessHandle> processes) {
    for (String host : HOSTS) {
      for (int port = basePort; port < basePort + PORT_COUNT; port++) {
        try {
          new ServerSocket(port, 1, InetAddress.getByName(host)).close();
        } catch (IOException e) {
          return host + ":" + port + " is in use";
        }
      }
    }
    // A zombie is alive, but has no command.
    return processes.stream()
        .flatMap(process -> process.info().commandLine().stream())
        .findFirst()
        .orElse(null);
  }

  private List<List<String>> createHostCommands(String extraYaml, String options)
      throws IOException {
    Path scenario = Files.writeString(directory.resolve("small.yaml"), SMALL_SCENARIO + extraYaml);
    Path hosts =
        Files.write(
            directory.resolve("hosts.txt"),
            HOSTS.stream().map(host -> host + " coordinator venue client").toList());
    Path credentials = directory.resolve("credentials");
    Provisioner.provisionLocal(new ClusterDirectory(credentials), new ClusterSpec().setTls(true));
    String command =
        "run %s %s --hosts %s --credentials %s --base-port %d --host $H --output %s/$H --data %<s/data-$H"
            .formatted(scenario, options, hosts, credentials, basePort, directory);
    return HOSTS.stream().map(host -> List.of(command.replace("$H", host).split(" "))).toList();
  }

  private JsonNode runScenario(String extraYaml, String... options) throws IOException {
    return runScenarioText(SMALL_SCENARIO + extraYaml, options);
  }

  private JsonNode runScenarioText(String yaml, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("small.yaml"), yaml);
    List<String> arguments =
        new ArrayList<>(List.of("run", file.toString(), "--output", directory.toString()));
    Collections.addAll(arguments, options);

    CliProcess.Result result = CliProcess.runCommand(arguments);

    assertThat(result.exitCode()).as("%s%n%s", result.stderr(), result.stdout()).isZero();
    JsonNode report = CliCluster.JSON.readTree(directory.resolve("report.json").toFile());
    assertThat(report.get("violations")).hasSize(5).allMatch(count -> count.asInt() == 0);
    return report;
  }
}
