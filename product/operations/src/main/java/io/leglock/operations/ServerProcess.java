package io.leglock.operations;

import io.leglock.runtime.ServerRunner;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.FileLocks;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.ServerMain;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operating-system process of one coordinator node, venue or gateway, across its restarts. */
public final class ServerProcess {
  /** A test tool, so this module cannot refer to the class. */
  private static final String SIMULATOR_MAIN_CLASS = "io.leglock.venue.VenueServer";

  private final ClusterDirectory directory;
  private final ProcessConfig config;
  private Installation installation = Installation.CURRENT;
  private @Nullable Process child;
  private @Nullable ProcessHandle signalledHandle;
  private boolean exitExpected;
  private Duration earlierCpuTime = Duration.ZERO;
  private Duration currentCpuTime = Duration.ZERO;

  ServerProcess(ClusterDirectory directory, ProcessConfig config) {
    this.directory = directory;
    this.config = config;
  }

  synchronized void setInstallation(Installation newInstallation) {
    installation = newInstallation;
  }

  /**
   * Starts the process unless it runs.
   *
   * @param owner kills it when this JVM ends; if null, it runs on in its own session
   * @param isClusterRunning whether the other nodes may be under load
   */
  synchronized void start(@Nullable Watchdog owner, boolean isClusterRunning) {
    Path lockFile = directory.getPidFile(config.name()).resolveSibling(".lock");
    FileLocks.callLocked(
        lockFile, () -> findHandle().orElseGet(() -> launchProcess(owner, isClusterRunning)));
  }

  synchronized boolean isRunningSince(Instant time) {
    return findHandle()
        .flatMap(handle -> handle.info().startInstant())
        .filter(time::isAfter)
        .isPresent();
  }

  private ProcessHandle launchProcess(@Nullable Watchdog owner, boolean isClusterRunning) {
    List<String> command = new ArrayList<>();
    if (owner == null) {
      command.add(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "setsid" : "nohup");
    }
    command.addAll(createCommand(owner != null, isClusterRunning));
    command.addAll(List.of(directory.configFile().toString(), config.name()));
    Path logFile = directory.getLogFile(config.name());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.root().toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    // A venue is another party, and a node has its own token.
    builder.environment().remove("LEGLOCK_TOKEN");
    builder.environment().put("CLASSPATH", installation.formatClassPath(config.isVenue()));
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    try {
      Path pidFile = directory.getPidFile(config.name());
      Files.createDirectories(logFile.getParent());

      child = builder.start();
      if (owner != null) {
        owner.ownProcess(child);
      }
      Files.writeString(pidFile, child.pid() + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    exitExpected = false;
    earlierCpuTime = earlierCpuTime.plus(currentCpuTime);
    currentCpuTime = Duration.ZERO;
    return child.toHandle();
  }

  /** The variable {@code LEGLOCK_V01_COMMAND} replaces the simulator of venue V01. */
  private List<String> createCommand(boolean isOwned, boolean isClusterRunning) {
    String variable = "LEGLOCK_" + config.name() + "_COMMAND";
    String venueCommand = System.getenv(variable);
    if (config.isVenue() && venueCommand != null && !venueCommand.isBlank()) {
      return List.of("sh", "-fc", "exec " + venueCommand + " \"$@\"", "sh");
    }
    if (config.isVenue() && !isSimulatorInstalled()) {
      throw new ClusterException(
          ("cannot start %s: %s is not set, and the simulator in lib/testing is not installed."
                  + " Set the variable to the venue's command, or select other processes with --only")
              .formatted(config.name(), variable));
    }
    List<String> command =
        installation.createJavaCommand(
            JvmOptions.listLocalClusterOptions(
                config, Runtime.getRuntime().availableProcessors(), isClusterRunning));
    if (isOwned) {
      // Covers a parent that dies before the watchdog has this PID.
      command.add("-D" + ServerRunner.OWNER_PID_PROPERTY + "=" + ProcessHandle.current().pid());
    }
    command.add(config.isVenue() ? SIMULATOR_MAIN_CLASS : ServerMain.class.getName());
    return command;
  }

  static boolean isSimulatorInstalled() {
    return ClassLoader.getSystemResource(SIMULATOR_MAIN_CLASS.replace('.', '/') + ".class") != null;
  }

  /** Sends SIGKILL or SIGTERM if the process runs, without waiting. */
  synchronized void requestExit(boolean force) {
    sampleCpuTime();
    findHandle()
        .ifPresent(
            handle -> {
              exitExpected = true;
              signalledHandle = handle;
              if (force) {
                handle.destroyForcibly();
              } else {
                handle.destroy();
              }
            });
  }

  /** An exiting process loses its command line before it releases its ports and file locks. */
  synchronized boolean hasExited() {
    return findHandle().isEmpty() && (signalledHandle == null || !hasLiveThread(signalledHandle));
  }

  /** {@link ProcessHandle#isAlive} also counts a zombie, which a container may never reap. */
  private static boolean hasLiveThread(ProcessHandle handle) {
    try {
      return handle.isAlive()
          && !Files.readAllLines(Path.of("/proc/" + handle.pid() + "/status"))
              .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
    } catch (IOException e) {
      return false;
    }
  }

  synchronized Optional<ProcessHandle> findHandle() {
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    try {
      long pid = Long.parseLong(Files.readString(directory.getPidFile(config.name())).strip());
      return ProcessHandle.of(pid).filter(this::runsThisServer);
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized Duration getCpuTime() {
    sampleCpuTime();
    return earlierCpuTime.plus(currentCpuTime);
  }

  /** Describes an exit that this object did not request, or returns null if there was none. */
  synchronized @Nullable String findUnexpectedExit() {
    if (child == null || child.isAlive() || exitExpected) {
      return null;
    }
    Path logFile = directory.getLogFile(config.name());
    try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
      String lastLine =
          lines
              .filter(line -> !line.isBlank() && !line.startsWith("\t"))
              .reduce("", (first, second) -> second);
      return "%s exited with code %d; %s ends with: %s"
          .formatted(config.name(), child.exitValue(), logFile, lastLine);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void sampleCpuTime() {
    currentCpuTime =
        findHandle().flatMap(handle -> handle.info().totalCpuDuration()).orElse(currentCpuTime);
  }

  /** A stale PID file may name an unrelated process, so the command line must match too. */
  private boolean runsThisServer(ProcessHandle handle) {
    List<String> arguments = readArguments(handle);
    int index = arguments.size() - 2;
    try {
      return index >= 0
          && arguments.get(index).startsWith(File.separator)
          && arguments.get(index + 1).equals(config.name())
          && Files.isSameFile(Path.of(arguments.get(index)).resolveSibling(""), directory.root());
    } catch (IOException e) {
      return false;
    }
  }

  /** On Linux, the JDK reads only the first 4 KiB of a command line. */
  private static List<String> readArguments(ProcessHandle handle) {
    try {
      byte[] bytes = Files.readAllBytes(Path.of("/proc/" + handle.pid() + "/cmdline"));
      return List.of(
          new String(bytes, Charset.forName(System.getProperty("native.encoding"))).split("\0"));
    } catch (IOException e) {
      return handle.info().arguments().map(List::of).orElse(List.of());
    }
  }
}
