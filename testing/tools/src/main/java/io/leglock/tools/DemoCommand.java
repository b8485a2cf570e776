package io.leglock.tools;

import io.leglock.harness.run.ScenarioRunner;
import io.leglock.harness.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the built-in demo scenario in a temporary directory. */
@Command(
    name = "demo",
    description =
        "Trades on a small cluster, kills its coordinators, and audits the venues' ledgers.")
final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "Keeps report.json, report.html and the logs here.")
  private @Nullable Path outputDirectory;

  private final CompletableFuture<Boolean> runPassed = new CompletableFuture<>();
  private volatile boolean canceled;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = outputDirectory == null ? createTemporaryDirectory() : outputDirectory;
    try {
      ScenarioRunner.Verdict verdict =
          new ScenarioRunner(
                  ScenarioReader.readBuiltIn("demo.yaml", Map.of()), directory, System.err)
              .runScenario();
      System.out.println(verdict.summary());
      runPassed.complete(verdict.exitCode() == 0);
      return verdict.exitCode();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (canceled) {
        return 1;
      }
      throw e;
    } finally {
      runPassed.complete(false);
    }
  }

  private Path createTemporaryDirectory() throws IOException {
    Path directory = Files.createTempDirectory("leglock-demo-");
    Thread runner = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteUnlessFailed(directory, runner)));
    return directory;
  }

  /** After a signal, the runner first stops its servers, so that none writes to the directory. */
  private void deleteUnlessFailed(Path directory, Thread runner) {
    if (!runPassed.isDone()) {
      canceled = true;
      runner.interrupt();
    }
    if (runPassed.completeOnTimeout(false, 30, TimeUnit.SECONDS).join() || canceled) {
      IoUtil.delete(directory.toFile(), true);
    } else {
      System.err.println("The logs and the data are in " + directory);
    }
  }
}
