package io.leglock.certifier;

import io.leglock.operations.ClusterException;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Provisioner;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drives a venue process through the venue rules on the wire, in a throwaway TLS cluster. */
public final class Certifier {
  /** The verdict of one check. {@code failure} is null if it passed. */
  public record Result(String check, String rules, String requirement, @Nullable String failure) {}

  private final List<Check> checks;
  private final Duration timeout;

  /**
   * Selects the checks.
   *
   * @param checkNames empty for all checks
   * @param timeout bounds the wait for each message, including the first after a start
   */
  public Certifier(List<String> checkNames, Duration timeout) {
    List<Check> allChecks =
        Stream.of(
                CommitChecks.listChecks(),
                BookChecks.listChecks(),
                BallotChecks.listChecks(),
                RestartChecks.listChecks())
            .flatMap(List::stream)
            .toList();
    List<String> allNames = allChecks.stream().map(Check::name).toList();
    for (String name : checkNames) {
      if (!allNames.contains(name)) {
        throw new IllegalArgumentException(
            "check \"" + name + "\" is unknown: expected one of " + allNames);
      }
    }
    this.checks =
        allChecks.stream()
            .filter(check -> checkNames.isEmpty() || checkNames.contains(check.name()))
            .toList();
    this.timeout = timeout;
  }

  /**
   * Runs the checks, and returns whether all passed.
   *
   * @param root a new directory for the cluster
   * @param command starts the venue when the config file and the venue's name are appended
   * @throws ClusterException if the venue does not start on an empty disk
   */
  public boolean certifyVenue(Path root, List<String> command, Consumer<Result> listener)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    Provisioner.provisionLocal(
        directory,
        new ClusterSpec()
            .setNodeCount(1)
            .setLaneCount(1)
            .setMarkets(TestSymbol.createMarkets())
            .setTls(true));
    try (VenueProcess venue = new VenueProcess(directory, command);
        ScriptedCluster cluster = new ScriptedCluster(directory, venue, timeout)) {
      boolean hasPassed = true;
      boolean needsReset = true;
      for (Check check : checks) {
        if (needsReset) {
          resetVenue(cluster, directory);
        }
        String failure = findFailure(check, cluster);
        listener.accept(new Result(check.name(), check.rules(), check.requirement(), failure));
        needsReset = failure != null;
        hasPassed &= failure == null;
      }
      return hasPassed;
    }
  }

  /** Restarts the venue on an empty disk, so that the locks of a failed check affect no other. */
  private static void resetVenue(ScriptedCluster cluster, ClusterDirectory directory) {
    try {
      cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ true));
    } catch (CheckFailure e) {
      throw new ClusterException(
          "the venue did not start: "
              + e.getMessage()
              + "; see "
              + directory.getLogFile(VenueProcess.ADDRESS.toString()),
          e);
    }
  }

  private static @Nullable String findFailure(Check check, ScriptedCluster cluster) {
    try {
      check.script().accept(cluster);
      return null;
    } catch (CheckFailure e) {
      return e.getMessage();
    }
  }
}
