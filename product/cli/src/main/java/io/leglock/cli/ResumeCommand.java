package io.leglock.cli;

import io.leglock.operations.AdminClient;
import io.leglock.operations.ClusterException;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.ResumeRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Ends the restarted nodes' wait for the log positions of nodes that are dead. */
@Command(
    name = "resume",
    description = {
      "Resumes the shards on which a node has crashed while another is dead.",
      "Use it only if no running node's disk was restored from a copy."
    })
final class ResumeCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--without",
      required = true,
      paramLabel = "NODE",
      split = ",",
      description = "The dead nodes that `cluster status` names, such as C0.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--accept-lost-log",
      description = "Also resumes a replica whose log is empty or was damaged.")
  private boolean acceptsLostLog;

  @Option(
      names = "--confirm-exit",
      description =
          "Confirms that the named nodes are powered off. If one is only partitioned, a later start on an old disk can lose outcomes.")
  private boolean confirmsExit;

  @Override
  public void run() {
    ClusterDirectory directory = cluster.getDirectory();
    ClusterConfig config = directory.readConfig();
    AdminClient admin = new AdminClient(directory);
    List<String> deadNodes =
        names.stream().map(name -> parseDeadNode(config, admin, name)).toList();
    ResumeRequest request = new ResumeRequest(deadNodes, acceptsLostLog, confirmsExit);
    List<String> problems = new ArrayList<>();
    boolean hasResumed = false;
    for (ProcessConfig node : config.coordinators()) {
      if (!deadNodes.contains(node.name()) && (!node.drained() || admin.isListening(node.name()))) {
        hasResumed |= resumeNode(admin, node.name(), request, problems);
      }
    }
    if (!problems.isEmpty()) {
      throw new ClusterException(String.join("\n", problems));
    }
    System.err.println(
        hasResumed
            ? "Check the shards with `leglock cluster status --wait`."
            : "No replica waits for " + String.join(", ", deadNodes) + ".");
  }

  /** Returns whether a replica of node {@code name} has resumed. */
  private static boolean resumeNode(
      AdminClient admin, String name, ResumeRequest request, List<String> problems) {
    try {
      ResumeRequest.Reply reply = admin.resumeNode(name, request);
      reply.resumed().forEach(group -> System.err.printf("%s resumed %s.%n", name, group));
      reply
          .refusals()
          .forEach(
              (group, reason) -> problems.add(name + " did not resume " + group + ": " + reason));
      return !reply.resumed().isEmpty();
    } catch (IOException e) {
      problems.add(name + " did not take the request: " + e.getMessage());
      return false;
    }
  }

  private static String parseDeadNode(ClusterConfig config, AdminClient admin, String name) {
    ProcessConfig process = config.getProcess(name.strip());
    if (!process.isCoordinator()) {
      throw new IllegalArgumentException(
          "--without \"%s\" is no coordinator node: expected a name such as C0".formatted(name));
    }
    if (admin.isListening(process.name())) {
      throw new IllegalArgumentException(
          "--without \"%s\" is running: reconnect it to the other nodes, or stop it first"
              .formatted(name));
    }
    // A live process may hold a stop record, which the resumed start would not invalidate.
    if (admin.hasOpenPort(process.name())) {
      throw new IllegalArgumentException(
          "--without \"%s\" accepts connections on port %d but does not answer, so it may be paused: kill its process first"
              .formatted(name, process.httpPort()));
    }
    return process.name();
  }
}
