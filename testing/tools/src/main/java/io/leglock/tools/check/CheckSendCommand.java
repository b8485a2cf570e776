package io.leglock.tools.check;

import io.leglock.checker.remote.RecordSender;
import io.leglock.cli.ClusterOption;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one sender of a distributed audit. */
@Command(
    name = "send",
    sortOptions = false,
    description = "Streams the ledgers and histories of this host to the checkers.")
final class CheckSendCommand implements Callable<Integer> {
  @Mixin private final ClusterOption cluster = new ClusterOption();
  @Mixin private final NetworkOptions network = new NetworkOptions();
  @Mixin private final InputOptions inputs = new InputOptions();

  @Option(
      names = "--name",
      required = true,
      description = "A name that no other sender has, such as the host's.")
  private String name = "";

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = cluster.getDirectory();
    new RecordSender(network.listCheckers(), name, network.readSenderCredentials(directory))
        .sendInputs(
            inputs.openInputs(ClusterAudit.listLocalLedgers(directory), directory),
            network.getTimeout());
    return 0;
  }
}
