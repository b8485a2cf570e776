package io.leglock.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.agrona.IoUtil;

/** Runs a range of {@link OperatorSequence} seeds in parallel, outside a test framework. */
public final class OperatorSequenceMain {
  private OperatorSequenceMain() {}

  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    if (arguments.length != 4) {
      System.err.println("arguments: FIRST_SEED LAST_SEED JOB_COUNT OUTPUT_DIRECTORY");
      System.exit(2);
    }
    Path outputDirectory = Files.createDirectories(Path.of(arguments[3]).toAbsolutePath());
    Path workDirectory = Files.createTempDirectory(outputDirectory, "run-");
    Path foreignRoot = OperatorSequence.createForeignCluster(workDirectory.resolve("foreign"));
    List<Callable<Boolean>> jobs = new ArrayList<>();
    for (long seed = Long.parseLong(arguments[0]); seed <= Long.parseLong(arguments[1]); seed++) {
      long jobSeed = seed;
      jobs.add(
          () ->
              runSeed(
                  jobSeed, workDirectory.resolve("seed-" + jobSeed), foreignRoot, outputDirectory));
    }
    ExecutorService executor = Executors.newFixedThreadPool(Integer.parseInt(arguments[2]));
    int failureCount = 0;
    for (Future<Boolean> result : executor.invokeAll(jobs)) {
      failureCount += result.get() ? 0 : 1;
    }
    System.out.printf("%d of %d seeds failed%n", failureCount, jobs.size());
    System.exit(failureCount == 0 ? 0 : 1);
  }

  /** Keeps {@code directory} only if the seed fails, in which case it returns false. */
  private static boolean runSeed(long seed, Path directory, Path foreignRoot, Path outputDirectory)
      throws IOException {
    Path logFile = outputDirectory.resolve("seed-" + seed + ".log");
    try {
      OperatorSequence.runSeed(seed, directory, foreignRoot);
      Files.writeString(
          logFile, Files.readString(directory.resolve(OperatorSequence.LOG_FILE_NAME)));
      IoUtil.delete(directory.toFile(), false);
      System.out.printf("seed %d passed%n", seed);
      return true;
    } catch (AssertionError e) {
      Files.writeString(logFile, e.getMessage() + "\n");
      System.out.printf("seed %d FAILED: see %s and %s%n", seed, logFile, directory);
      return false;
    }
  }
}
