package io.leglock.cli;

import io.leglock.operations.Host;
import io.leglock.operations.HostBundles;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.MarketOperator;
import io.leglock.operations.MarketsFile;
import io.leglock.operations.MarketsFileReader;
import io.leglock.operations.MarketsFileWriter;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.MarketChange;
import io.leglock.runtime.config.ProcessConfig;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the venues, instruments and accounts of a running cluster. */
@Command(name = "markets", description = "Changes and prints the venues, instruments and accounts.")
final class MarketsCommand {
  @Command(
      name = "apply",
      description =
          "Makes the cluster's markets those of FILE, under load. What a list omits is retired.")
  void applyFile(
      @Mixin OperatorOptions options,
      @Parameters(paramLabel = "FILE", description = "YAML or JSON.") Path file,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              description =
                  "The host of new venues (default: loopback, where this command starts them).")
          @Nullable String hostName,
      @Option(names = "--dry-run", description = "Only print the changes.") boolean dryRun) {
    MarketsFile requested =
        MarketsFileReader.readFile(file, options.getDirectory().readConfigOrFallback().toCatalog());
    try (MarketOperator operator = options.createMarketOperator()) {
      Markets current = operator.fetchMarkets();
      MarketChange change = new MarketChange(current, requested.applyTo(current));
      List<String> lines = change.describeChanges();
      System.out.println(lines.isEmpty() ? "The markets are unchanged." : String.join("\n", lines));
      if (!dryRun) {
        Host host = hostName == null ? Host.LOOPBACK : new Host(hostName, null);
        operator.applyChange(change, host, venues -> startVenues(options.getDirectory(), venues));
      }
    }
  }

  @Command(name = "list", description = "Prints the named markets as a file for `markets apply`.")
  void listMarkets(@Mixin OperatorOptions options) throws IOException {
    try (MarketOperator operator = options.createMarketOperator()) {
      Writer out = new BufferedWriter(new OutputStreamWriter(System.out, StandardCharsets.UTF_8));
      MarketsFileWriter.writeMarkets(operator.fetchMarkets(), out);
      out.flush();
    }
  }

  static void startVenues(ClusterDirectory directory, List<ProcessConfig> venues) {
    try (LocalCluster cluster = LocalCluster.openDetached(directory)) {
      if (cluster.getConfig().isLoopback()) {
        List<String> names = venues.stream().map(ProcessConfig::name).toList();
        names.forEach(cluster::start);
        cluster.awaitReady(names);
        return;
      }
      HostBundles.rewriteBundles(directory, cluster.getConfig());
      for (String host : venues.stream().map(ProcessConfig::host).distinct().toList()) {
        System.err.printf(
            "Copy %s to its host, and there run: leglock cluster up --dir COPY --host %s%n",
            HostBundles.getBundlePath(directory, host), host);
      }
      System.err.printf(
          "Copy %s to each HOST of a coordinator or an operator, which needs it to list the new venues' overdue locks.%n",
          HostBundles.getBundlePath(directory, "HOST").resolve("credentials"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
