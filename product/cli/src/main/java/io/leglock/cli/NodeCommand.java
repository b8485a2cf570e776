package io.leglock.cli;

import io.leglock.runtime.config.ProcessConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes the coordinator nodes of a running cluster. */
@Command(name = "node", description = "Adds, drains and replaces coordinator nodes under load.")
final class NodeCommand {
  private static final String REBALANCED_MESSAGE = "Every shard has its planned replicas.";

  @Command(
      name = "add",
      description = "Adds a node, waits for it to start, and moves replicas to it.")
  void addNode(
      @Mixin OperatorOptions options,
      @Mixin NewProcessOptions host,
      @Option(
              names = "--no-wait",
              description =
                  "Only write its config and credentials. Run `node rebalance` or `node drain` once it runs.")
          boolean noWait,
      @Option(
              names = "--spare",
              description = "Move no replica to it until another node is silent.")
          boolean isSpare) {
    ProcessConfig node =
        isSpare
            ? host.registerProcess(options.getDirectory(), options.createOperator()::registerSpare)
            : registerNode(options, host);
    if (noWait) {
      return;
    }
    NewProcessOptions.awaitStart(options, node);
    if (!isSpare) {
      options.createOperator().rebalanceOntoNode(node.name());
      System.err.println(REBALANCED_MESSAGE);
    }
  }

  @Command(name = "rebalance", description = "Spreads replicas and leaders evenly over the nodes.")
  void rebalanceNodes(@Mixin OperatorOptions options) {
    options.createOperator().rebalanceNodes();
    System.err.println(REBALANCED_MESSAGE);
  }

  @Command(
      name = "drain",
      description = "Moves every replica off a running or dead node, and revokes its token.")
  void drainNode(
      @Mixin OperatorOptions options,
      @Parameters(paramLabel = "NODE", description = "Such as C1.") String name) {
    options.createOperator().drainNode(name);
    System.err.printf(
        "%s votes in no shard, and its token is revoked. Stop it on its host with: leglock cluster down --only %s%n",
        name, name);
  }

  @Command(name = "replace", description = "Adds a node, then drains a running or dead one.")
  void replaceNode(
      @Mixin OperatorOptions options,
      @Mixin NewProcessOptions host,
      @Parameters(paramLabel = "NODE", description = "Such as C1.") String name) {
    ProcessConfig oldNode =
        options.getDirectory().readConfig().getProcess(name).requireRole("coordinator");
    NewProcessOptions.awaitStart(options, registerNode(options, host));
    drainNode(options, oldNode.name());
  }

  private static ProcessConfig registerNode(OperatorOptions options, NewProcessOptions host) {
    return host.registerProcess(options.getDirectory(), options.createOperator()::registerNode);
  }
}
