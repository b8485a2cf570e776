package io.leglock.cli.check;

import io.leglock.checker.remote.Credentials;
import io.leglock.server.config.ClusterDirectory;
import io.leglock.server.config.ProcessConfig;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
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
    return readCredentials(
        cluster, () -> SslContextBuilder.forClient().trustManager(cluster.getCaFile().toFile()));
  }

  /** A checker presents the certificate of a coordinator node whose key is on its host. */
  Credentials readCheckerCredentials(ClusterDirectory cluster) throws IOException {
    return readCredentials(
        cluster,
        () ->
            cluster.readConfig().coordinators().stream()
                .map(ProcessConfig::name)
                .filter(name -> Files.exists(cluster.getKeyFile(name)))
                .findFirst()
                .map(
                    name ->
                        SslContextBuilder.forServer(
                            cluster.getCertificateFile(name).toFile(),
                            cluster.getKeyFile(name).toFile()))
                .orElseThrow(
                    () ->
                        new IllegalArgumentException(
                            cluster.root()
                                + " has no coordinator node's key, which a checker needs for TLS")));
  }

  private Credentials readCredentials(ClusterDirectory cluster, Supplier<SslContextBuilder> tls)
      throws IOException {
    String token =
        Files.readString(Objects.requireNonNullElse(tokenFile, cluster.getAuditTokenFile()))
            .strip();
    return new Credentials(
        token,
        cluster.readConfig().usesTls()
            ? ((JdkSslContext) tls.get().sslProvider(SslProvider.JDK).build()).context()
            : null);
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
