package io.leglock.tools.check;

import io.leglock.checker.remote.CheckerServer;
import io.leglock.cli.ClusterOption;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one checker of a distributed audit. */
@Command(
    name = "serve",
    sortOptions = false,
    description =
        "Receives one share of the groups from every sender, audits it and writes a partial result.")
final class CheckServeCommand implements Callable<Integer> {
  @Mixin private final ClusterOption cluster = new ClusterOption();
  @Mixin private final NetworkOptions network = new NetworkOptions();

  @Option(
      names = "--index",
      required = true,
      description = "The position of this checker in --checkers, from 0.")
  private int index;

  @Option(
      names = "--senders",
      required = true,
      paramLabel = "COUNT",
      description = "The number of senders.")
  private int senderCount;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The partial result, for `check merge`.")
  private @Nullable Path outputFile;

  @Mixin private final AuditOptions audit = new AuditOptions();

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = cluster.getDirectory();
    Path file = Objects.requireNonNull(outputFile);
    // An empty file fails the merge, so a failed audit cannot leave an earlier result in use.
    Files.write(file, new byte[0]);
    new CheckerServer(
            network.listCheckers(), index, senderCount, network.readCheckerCredentials(directory))
        .runAudit(audit.readSettings(directory), audit.getResources(), network.getTimeout())
        .write(file);
    return 0;
  }
}
