package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.runtime.ServerRunner;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Runs the command line in a separate JVM, as a user would. */
final class CliProcess {
  /** Servers that a test starts are detached from the command, but end with the test's JVM. */
  private static final String SERVER_OPTIONS =
      "-XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch -D"
          + ServerRunner.OWNER_PID_PROPERTY
          + "="
          + ProcessHandle.current().pid();

  record Result(int exitCode, String stdout, String stderr) {}

  private CliProcess() {}

  static ProcessBuilder createBuilder(List<String> arguments) {
    return createBuilder(System.getProperty("java.class.path"), arguments);
  }

  static ProcessBuilder createBuilder(String classPath, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Collections.addAll(command, SERVER_OPTIONS.split(" "));
    Collections.addAll(
        command, "-XX:+UseSerialGC", "-cp", classPath, LeglockCommand.class.getName());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().remove("LEGLOCK_DIR");
    builder.environment().remove("LEGLOCK_TOKEN");
    builder.environment().put("LEGLOCK_COORDINATOR_OPTIONS", SERVER_OPTIONS);
    builder.environment().put("LEGLOCK_VENUE_OPTIONS", SERVER_OPTIONS);
    builder.environment().put("LEGLOCK_GATEWAY_OPTIONS", SERVER_OPTIONS);
    return builder;
  }

  static Result runCommand(List<String> arguments) {
    return runProcess(createBuilder(arguments));
  }

  static Result runProcess(ProcessBuilder builder) {
    try {
      Process process = builder.start();
      process.getOutputStream().close();
      CompletableFuture<String> stderr =
          CompletableFuture.supplyAsync(
              () -> readText(process.errorReader()), task -> new Thread(task).start());
      String stdout = readText(process.inputReader());
      return new Result(process.onExit().join().exitValue(), stdout, stderr.join());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String readText(BufferedReader reader) {
    return reader.lines().collect(Collectors.joining("\n"));
  }

  static void sendSignal(String signal, long pid) {
    ProcessBuilder kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid);
    assertThat(runProcess(kill).exitCode()).isZero();
  }
}
