package io.leglock.cli;

import io.leglock.client.LeglockClient;
import io.leglock.operations.ClusterException;
import io.leglock.operations.VenueOperator;
import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.ClusterClients;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Ends the shards' wait for venues that have not logged on since a cold start. */
@Command(
    name = "waive",
    description = {
      "Resumes trading without venues that have not logged on since all nodes restarted.",
      "If the nodes' disks were restored, an ID that only these venues know can trade twice."
    })
final class WaiveCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(
      paramLabel = "VENUE",
      arity = "1..*",
      split = ",",
      description = "The venues that `cluster status` names, such as V03.")
  private List<String> names = new ArrayList<>();

  @Override
  public void run() {
    ClusterDirectory directory = cluster.getDirectory();
    ClusterConfig config = directory.readConfigOrFallback();
    List<Integer> venues =
        VenueOperator.resolveVenues(config, names).stream().map(ProcessConfig::getIndex).toList();
    try (LeglockClient client =
        ClusterClients.connectToShards(directory, config, directory.readCallerToken())) {
      List<Integer> awaitedVenues = client.waiveVenues(venues).join();
      System.err.printf("No shard waits for %s.%n", formatVenues(venues));
      if (!awaitedVenues.isEmpty()) {
        System.err.printf("New groups still wait for %s.%n", formatVenues(awaitedVenues));
      }
    } catch (CompletionException e) {
      throw new ClusterException(
          "not every shard confirmed the waiver, so repeat the command: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
  }

  private static String formatVenues(List<Integer> venues) {
    return venues.stream().map(NameFormat.VENUE::format).collect(Collectors.joining(", "));
  }
}
