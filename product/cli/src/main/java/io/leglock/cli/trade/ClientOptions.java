package io.leglock.cli.trade;

import io.leglock.cli.ClusterOption;
import io.leglock.client.LeglockClient;
import io.leglock.operations.ClusterException;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which a command reaches a cluster as a trader. */
public final class ClientOptions {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Default: the token in $LEGLOCK_TOKEN, or else DIRECTORY/admin.token.")
  private @Nullable Path tokenFile;

  /** Returns the markets without a connection, or null if the directory's config has named ones. */
  @Nullable Markets findNumberedMarkets() {
    ClusterConfig config = cluster.getDirectory().readConfig();
    return config.markets() == null ? Markets.of(config.toCatalog(), Map.of()) : null;
  }

  public ClusterDirectory getDirectory() {
    return cluster.getDirectory();
  }

  String readClusterId() {
    return getDirectory().readConfig().clusterId();
  }

  /** Waits for the cluster, so that connecting uses none of a group's start timeout. */
  public LeglockClient connectClient() throws IOException {
    ClusterDirectory directory = cluster.getDirectory();
    String token = tokenFile == null ? directory.readCallerToken() : Files.readString(tokenFile);
    LeglockClient client = ClusterClients.connectClient(directory, directory.readConfig(), token);
    try {
      awaitReply(client.getTopology());
      return client;
    } catch (ClusterException e) {
      client.close();
      throw e;
    }
  }

  public static <T> T awaitReply(CompletableFuture<T> reply) {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw new ClusterException(
          String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()), e);
    }
  }
}
