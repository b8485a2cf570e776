package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Starts and stops the processes of an {@link OperatorSequence}, and waits for their state. */
final class OperatorCluster implements AutoCloseable {
  static final List<String> VENUES = List.of("V00", "V01", "V02");

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Pattern STOP_CAUSE =
      Pattern.compile("BEHIND_VENUE|DATA_LOST|RECOVERY|was rolled back");

  /** A wait for a drained node or a market table counts as a stop once it has lasted this long. */
  private static final Duration MIN_STOP_DURATION = Duration.ofSeconds(30);

  private static final Pattern LASTING_STOP_CAUSE =
      Pattern.compile(STOP_CAUSE + "|leglock recover");

  final CliCluster cli;
  final Path root;
  private final Consumer<String> log;

  OperatorCluster(Path root, Consumer<String> log) {
    this.root = root;
    this.log = log;
    cli = new CliCluster(root);
  }

  void createCluster(Path marketsFile) {
    runCommand("cluster up --shards 2 --lock-ttl-ms 10000 --markets " + marketsFile);
  }

  List<String> listProcesses() {
    return cli.directory.readConfig().listProcesses().stream()
        .filter(process -> !process.drained())
        .map(ProcessConfig::name)
        .toList();
  }

  List<String> listNodes() {
    return listProcesses().stream().filter(OperatorModel::isNode).toList();
  }

  Path getDataDirectory(String name) {
    return root.resolve("data").resolve(name);
  }

  /** Asserts that the command prints no stack trace, whatever its exit code. */
  CliProcess.Result tryCommand(String command) {
    CliProcess.Result result = cli.tryCommand(command);
    log.accept("  leglock " + command + " -> " + result.exitCode());
    if (result.exitCode() != 0) {
      log.accept(result.stderr().indent(4).stripTrailing());
    }
    assertThat(result.stderr()).as(command).doesNotContain("\tat ");
    return result;
  }

  String runCommand(String command) {
    CliProcess.Result result = tryCommand(command);
    assertThat(result.exitCode())
        .as("%s: %s%s", command, result.stderr(), result.stdout())
        .isZero();
    return result.stdout();
  }

  /** Starts the venues first, because a node waits only briefly for a silent venue's evidence. */
  void startProcesses(Collection<String> names) {
    for (List<String> batch :
        List.of(
            names.stream().filter(OperatorModel::isVenue).toList(),
            names.stream().filter(OperatorModel::isNode).toList())) {
      if (!batch.isEmpty()) {
        tryCommand("cluster up --only " + String.join(",", batch));
      }
    }
  }

  void stopProcesses(Collection<String> names, boolean isForced) {
    log.accept("  " + (isForced ? "kill " : "stop ") + names);
    try (LocalCluster processes = LocalCluster.openDetached(cli.directory)) {
      if (isForced) {
        processes.killAll(names);
      } else {
        processes.stopAll(names);
      }
    }
  }

  /** Pauses every process meanwhile, so that the copy is what a power loss would leave. */
  void copyDirectory(Path target) {
    try (LocalCluster processes = LocalCluster.openDetached(cli.directory)) {
      List<Long> pids =
          listProcesses().stream().map(name -> processes.findPid(name).orElseThrow()).toList();
      pids.forEach(pid -> CliProcess.sendSignal("STOP", pid));
      OperatorFaults.replacePath(root, target);
      pids.forEach(pid -> CliProcess.sendSignal("CONT", pid));
    }
  }

  /**
   * Waits until every process and shard is healthy and returns null, or returns the cause of a
   * stop.
   *
   * @param repairs has an entry for each process that may refuse to start, which is run if it does
   */
  String awaitServiceOrStop(Map<String, Runnable> repairs) {
    AtomicReference<String> stopCause = new AtomicReference<>();
    Instant waitEnd = Instant.now().plus(MIN_STOP_DURATION);
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          restartRefusingProcesses(repairs);
          List<String> reasons =
              listProcesses().stream()
                  .map(this::fetchWaitReason)
                  .filter(r -> !r.isEmpty())
                  .toList();
          boolean isLasting = Instant.now().isAfter(waitEnd);
          if (!isLasting && !reasons.isEmpty() && !STOP_CAUSE.matcher(reasons.toString()).find()) {
            return reasons.toString();
          }
          JsonNode status = fetchStatus();
          Pattern causePattern = isLasting ? LASTING_STOP_CAUSE : STOP_CAUSE;
          if (causePattern.matcher(status.toString()).find()
              && !status.get("healthy").asBoolean()) {
            stopCause.set(status.findValues("problems") + " " + status.findValues("waitReason"));
            return null;
          }
          return isConverged(status) ? null : reasons + " " + status;
        });
    return stopCause.get();
  }

  void awaitService() {
    assertThat(awaitServiceOrStop(Map.of())).as("cause of a stop").isNull();
  }

  private static boolean isConverged(JsonNode status) {
    for (JsonNode process : status.get("processes")) {
      String state = process.get("state").asText();
      boolean isCurrent = process.get("configRevision").equals(status.get("configRevision"));
      if (!state.equals("DRAINED") && !(state.equals("READY") && isCurrent)) {
        return false;
      }
    }
    return status.get("shards").findValuesAsText("state").stream().allMatch("HEALTHY"::equals);
  }

  private JsonNode fetchStatus() {
    return OperatorChecks.parseLines(cli.tryCommand("cluster status --json").stdout()).get(0);
  }

  private String fetchWaitReason(String name) {
    ClusterConfig config = cli.directory.readConfig();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(config.getHttpUrl(config.getProcess(name)) + "/ready"))
            .timeout(CliCluster.TIMEOUT)
            .build();
    try {
      HttpResponse<String> response = HTTP.sendAsync(request, BodyHandlers.ofString()).join();
      return response.statusCode() == 200 ? "" : name + ": " + response.body().strip();
    } catch (CompletionException e) {
      return name + ": " + e.getCause();
    }
  }

  private void restartRefusingProcesses(Map<String, Runnable> repairs) {
    try (LocalCluster processes = LocalCluster.openDetached(cli.directory)) {
      for (String name : listProcesses()) {
        if (!processes.isRunning(name)) {
          List<String> lines = Files.readAllLines(cli.directory.getLogFile(name));
          String logEnd =
              String.join("\n", lines.subList(Math.max(0, lines.size() - 12), lines.size()));
          assertThat(repairs)
              .as("%s exited, and its log ends with:%n%s", name, logEnd)
              .containsKey(name);
          assertThat(logEnd).contains(getDataDirectory(name).toString()).doesNotContain("\tat ");
          log.accept("  " + name + " refuses its directory; put back the right files");
          repairs.remove(name).run();
          startProcesses(List.of(name));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    cli.close();
  }
}
