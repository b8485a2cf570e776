package io.leglock.tools.check;

import io.leglock.checker.remote.Credentials;
import io.leglock.harness.audit.AuditCredentials;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the senders and the checkers of a distributed audit reach and authenticate each other. */
final class NetworkOptions {
  @Option(
      names = "--checkers",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every checker, in the same order on all hosts.")
  private List<String> checkers = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "A secret that all senders and checkers have (default: the cluster's audit.token).")
  private @Nullable Path tokenFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The limit for the whole transfer (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 600;

  List<InetSocketAddress> listCheckers() {
    return checkers.stream().map(NetworkOptions::parseAddress).toList();
  }

  Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  Credentials readSenderCredentials(ClusterDirectory cluster) throws IOException {
    return AuditCredentials.readCredentials(cluster, tokenFile, /* isListener= */ false);
  }

  Credentials readCheckerCredentials(ClusterDirectory cluster) throws IOException {
    return AuditCredentials.readCredentials(cluster, tokenFile, /* isListener= */ true);
  }

  private static InetSocketAddress parseAddress(String text) {
    if (!text.matches(".+:[0-9]{1,5}")) {
      throw new IllegalArgumentException("--checkers has \"" + text + "\": expected HOST:PORT");
    }
    int colon = text.lastIndexOf(':');
    return new InetSocketAddress(
        text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
  }
}
