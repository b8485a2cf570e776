package io.leglock.harness.audit;

import io.leglock.checker.remote.Credentials;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the credentials of the links between the hosts of an audit. */
public final class AuditCredentials {
  private AuditCredentials() {}

  /** A listener presents the certificate of a coordinator node whose key is on its host. */
  public static Credentials readCredentials(
      ClusterDirectory cluster, @Nullable Path tokenFile, boolean isListener) throws IOException {
    boolean usesTls = cluster.readConfig().usesTls();
    String token =
        Files.readString(Objects.requireNonNullElse(tokenFile, cluster.getAuditTokenFile()))
            .strip();
    if (!usesTls) {
      return new Credentials(token, null);
    }
    SslContextBuilder tls =
        isListener
            ? createListenerTls(cluster)
            : SslContextBuilder.forClient().trustManager(cluster.getCaFile().toFile());
    return new Credentials(
        token, ((JdkSslContext) tls.sslProvider(SslProvider.JDK).build()).context());
  }

  private static SslContextBuilder createListenerTls(ClusterDirectory cluster) {
    for (ProcessConfig node : cluster.readConfig().coordinators()) {
      if (Files.exists(cluster.getKeyFile(node.name()))) {
        return SslContextBuilder.forServer(
            cluster.getCertificateFile(node.name()).toFile(),
            cluster.getKeyFile(node.name()).toFile());
      }
    }
    throw new IllegalArgumentException(
        cluster.root() + " has no coordinator node's key, which a checker needs for TLS");
  }
}
