package io.leglock.operations;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A shell process that kills this JVM's servers when the JVM ends in any way, SIGKILL included. It
 * also sends signals, without the milliseconds that starting {@code kill} would add to a pause.
 */
final class Watchdog implements AutoCloseable {
  private static final String SCRIPT =
      """
      trap '' HUP INT TERM PIPE
      owned=
      while read -r action pids; do
        if [ "$action" = own ]; then owned=$pids; else kill -s "$action" $pids; fi
        echo $?
      done
      [ -z "$owned" ] || kill -s KILL $owned
      """;

  private final Process shell;
  private final Set<Long> ownedPids = new HashSet<>();
  private boolean closed;

  Watchdog() {
    try {
      shell =
          new ProcessBuilder("sh", "-c", SCRIPT)
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Owns {@code process} until it exits, so that a reused PID is never killed. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void ownProcess(Process process) {
    updateOwnedPids(() -> ownedPids.add(process.pid()));
    process.onExit().thenRun(() -> updateOwnedPids(() -> ownedPids.remove(process.pid())));
  }

  void sendSignal(String signal, long pid) {
    runCommand(signal + " " + pid);
  }

  private synchronized void updateOwnedPids(Runnable update) {
    update.run();
    if (!closed) {
      runCommand(
          ownedPids.stream().map(String::valueOf).collect(Collectors.joining(" ", "own ", "")));
    }
  }

  private synchronized void runCommand(String command) {
    try {
      shell.outputWriter().append(command).append('\n').flush();
      if (shell.inputReader().readLine() == null) {
        throw new ClusterException("the watchdog shell exited");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    try {
      shell.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
