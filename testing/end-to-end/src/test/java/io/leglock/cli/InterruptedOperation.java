package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.LocalCluster;
import io.leglock.runtime.config.replication.ConfigLease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs an operator's command under load once for each of its steps, and kills or pauses a process
 * at that step. The seed selects the process and the fault. Afterwards the cluster must be healthy,
 * have no open group, and close, export and drop the trade date of that run.
 */
abstract class InterruptedOperation {
  /** As a victim, the process of the command itself. */
  static final String COMMAND = "the command";

  /** As a victim, the command and every server. */
  static final String EVERYTHING = "everything";

  private static final LocalDate FIRST_TRADE_DATE = LocalDate.of(2027, 1, 4);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  OperatorCluster cluster;
  Random random;
  private final StringBuilder log = new StringBuilder();

  abstract List<?> listSteps();

  /** Finishes the operation as the runbook says, after a fault at the step {@code stepIndex}. */
  abstract void runOperation(int stepIndex) throws Exception;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(Long.getLong("firstSeed", 0), Long.getLong("lastSeed", 0));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void finishesAfterAFaultAtEachStep(long seed) {
    random = new Random(new SplittableRandom(seed + getClass().getName().hashCode()).nextLong());
    try (OperatorCluster processes = new OperatorCluster(root.resolve("cluster"), this::logLine)) {
      cluster = processes;
      cluster.runCommand("cluster up --shards 2 --lanes 1 " + CliCluster.SIZE_OPTIONS);
      for (int stepIndex = 0; stepIndex < listSteps().size(); stepIndex++) {
        logLine("step " + listSteps().get(stepIndex));
        LocalDate tradeDate = FIRST_TRADE_DATE.plusDays(stepIndex);
        try (BackgroundLoad load = new BackgroundLoad(cluster.cli.directory, tradeDate)) {
          load.awaitCommits();
          runOperation(stepIndex);
          load.awaitCommits();
          load.stopWorkers();
          retireTradeDate(tradeDate, load);
        }
      }
    } catch (Exception | AssertionError e) {
      throw new AssertionError(
          "seed %d failed in %s after:%n%s%s".formatted(seed, root, log, e), e);
    }
  }

  /**
   * Runs {@code command}, and injects a fault once {@code hasReachedStep} holds or the command has
   * ended. Every server runs again when this returns.
   *
   * @return whether the command succeeded
   */
  boolean runWithFault(String command, Callable<Boolean> hasReachedStep, List<String> victims)
      throws Exception {
    String victim = selectRandom(victims);
    boolean isPause = random.nextInt(3) == 0;
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    Collections.addAll(arguments, "--dir", cluster.root.toString());
    Process process =
        CliProcess.createBuilder(arguments)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(getStderrFile().toFile())
            .start();
    try {
      long deadlineNs = System.nanoTime() + CliCluster.TIMEOUT.toNanos();
      while (process.isAlive() && !hasReachedStep.call()) {
        assertThat(System.nanoTime()).as("the time of the step").isLessThan(deadlineNs);
        Thread.sleep(2);
      }
      logLine("  %s %s during: leglock %s".formatted(isPause ? "pause" : "kill", victim, command));
      injectFault(process, victim, isPause);
      boolean hasEnded = process.waitFor(CliCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      String stderr = Files.readString(getStderrFile());
      logLine(stderr.indent(4).stripTrailing());
      assertThat(hasEnded).as("the command has ended").isTrue();
      assertThat(stderr).doesNotContain("\tat ");
      return process.exitValue() == 0;
    } finally {
      process.destroyForcibly();
    }
  }

  /** Starts the servers that were killed. */
  abstract void restartServers();

  Path getStderrFile() {
    return root.resolve("stderr");
  }

  <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private void injectFault(Process command, String victim, boolean isPause)
      throws IOException, InterruptedException {
    boolean hitsCommand = victim.equals(COMMAND) || victim.equals(EVERYTHING);
    try (LocalCluster servers = LocalCluster.openDetached(cluster.cli.directory)) {
      List<String> names =
          servers.listNames().stream()
              .filter(name -> victim.equals(EVERYTHING) || victim.equals(name))
              .toList();
      if (isPause) {
        signalCommand(hitsCommand, "STOP", command);
        servers.pauseAll(names);
        Thread.sleep(ConfigLease.EXPIRY_WAIT.toMillis() + 1_000);
        names.forEach(servers::resume);
        signalCommand(hitsCommand, "CONT", command);
      } else {
        if (hitsCommand) {
          command.destroyForcibly().waitFor();
        }
        servers.killAll(names);
        restartServers();
      }
    }
  }

  /** The command may have ended. */
  private static void signalCommand(boolean isVictim, String signal, Process command)
      throws IOException, InterruptedException {
    if (isVictim && command.isAlive()) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + command.pid()).start().waitFor();
    }
  }

  private void retireTradeDate(LocalDate tradeDate, BackgroundLoad load) throws IOException {
    cluster.awaitService();
    LoadedCluster.awaitNoOpenGroups(cluster, cluster.listNodes());
    Path export = root.resolve("export");
    cluster.runCommand("trade-date close " + tradeDate);
    cluster.runCommand("trade-date export " + tradeDate + " --output " + export);
    LoadedCluster.assertExecutions(
        cluster.runCommand("ledger export --trade-date " + tradeDate), load.getOutcomes());
    Map<String, String> statusesById = new HashMap<>();
    for (JsonNode line :
        OperatorChecks.parseLines(
            Files.readString(export.resolve(tradeDate + ".outcomes.jsonl")))) {
      assertThat(statusesById.put(line.get("id").asText(), line.get("status").asText())).isNull();
    }
    load.getOutcomes()
        .forEach(
            (group, outcome) ->
                assertThat(statusesById.getOrDefault(group.id().text(), getUnexportedStatus()))
                    .as("%s", group)
                    .isEqualTo(outcome.isCommitted() ? "COMMITTED" : "ABORTED"));
    cluster.runCommand("trade-date drop " + tradeDate + " --export " + export);
  }

  /** Returns the status for which a group may be missing from the export, or null. */
  String getUnexportedStatus() {
    return null;
  }

  private void logLine(String line) {
    log.append(line).append('\n');
  }
}
