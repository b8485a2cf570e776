package io.leglock.certifier;

import io.leglock.protocol.actor.Address;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** The process of the venue under test, across its restarts. */
final class VenueProcess implements AutoCloseable {
  static final Address ADDRESS = Address.ofVenue(0);
  private static final String NAME = ADDRESS.toString();

  private final ProcessBuilder builder;
  private final Path dataDirectory;
  private final Thread shutdownHook = new Thread(this::killProcess);
  private volatile @Nullable Process process;

  VenueProcess(ClusterDirectory directory, List<String> command) throws IOException {
    List<String> arguments = new ArrayList<>(command);
    Collections.addAll(arguments, directory.configFile().toString(), NAME);
    Path logFile = directory.getLogFile(NAME);
    Files.createDirectories(logFile.getParent());
    builder =
        new ProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().remove("LEGLOCK_TOKEN");
    dataDirectory = directory.getDataDirectory(directory.readConfig().getProcess(NAME));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  void startProcess() {
    try {
      process = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL to the process and its descendants, since the command may be a script. */
  void killProcess() {
    Process running = process;
    if (running != null) {
      List<ProcessHandle> descendants = running.descendants().toList();
      running.destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
      running.onExit().join();
    }
  }

  void eraseDisk() {
    IoUtil.delete(dataDirectory.toFile(), false);
  }

  OptionalInt findExitCode() {
    Process running = process;
    return running == null || running.isAlive()
        ? OptionalInt.empty()
        : OptionalInt.of(running.exitValue());
  }

  @Override
  public void close() {
    killProcess();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }
}
