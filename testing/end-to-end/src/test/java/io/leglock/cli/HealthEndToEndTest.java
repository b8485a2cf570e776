package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.operations.AdminClient;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.transport.TlsIdentity;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults of an idle cluster, whose commit ratio shows nothing. */
class HealthEndToEndTest {
  @Test
  @Timeout(600)
  void namesFaultsThatPreventTrading(@TempDir Path root) throws IOException {
    ClusterSpec spec =
        new ClusterSpec()
            .setVenueCount(1)
            .setLockTtlMs(2_000)
            .setTls(true)
            .setFaultControl(true)
            .setFix(true);
    try (LocalCluster cluster = LocalCluster.create(root, spec)) {
      cluster.startAll();
      CliCluster operator = new CliCluster(root);
      operator.runCommand("cluster status --wait");
      AdminClient admin = cluster.getAdminClient();
      waitForProbes(admin, "C0", "archive writer", "fix event loop 1", "http event loop 1");
      waitForProbes(admin, "V00", "ledger writer");
      assertThat(admin.fetchMetrics("V00"))
          .containsKeys(
              "leglock_wire_version", "leglock_ca_key_checksum{certificate=\"venue-ca\"}");
      admin.injectFault("V00", FaultRequest.blockLinks(List.of("C1"), List.of("C1")));
      waitForProblem(operator, "V00 from C1");
      admin.injectFault("V00", FaultRequest.blockLinks(List.of(), List.of()));
      assertThat(operator.runCommand("cluster status --wait")).contains("is healthy");

      checkRenewalWithoutRestart(cluster, operator);

      Files.writeString(cluster.getDirectory().getServiceTokenFile("C1"), "revoked");
      cluster.kill("C1");
      cluster.start("C1");
      waitForProblem(operator, "[C1]: HTTP and FIX cannot trade");

      Files.copy(
          Path.of("src/test/resources/expired-certificate.pem"),
          cluster.getDirectory().getCertificateFile("V00"),
          StandardCopyOption.REPLACE_EXISTING);
      cluster.kill("V00");
      cluster.start("V00");
      assertThatThrownBy(() -> cluster.awaitListening(List.of("V00")))
          .hasMessageContainingAll("NotAfter", "leglock cluster renew");
    }
  }

  private static void checkRenewalWithoutRestart(LocalCluster cluster, CliCluster operator)
      throws IOException {
    operator.runCommand("cluster renew");
    for (String name : List.of("C0", "V00")) {
      Path certificateFile = cluster.getDirectory().getCertificateFile(name);
      ProcessConfig process = cluster.getConfig().getProcess(name);
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> isServed(certificateFile, process) ? null : name + " has its old certificate");
    }
  }

  /** Trusts only the certificate in {@code certificateFile}. */
  private static boolean isServed(Path certificateFile, ProcessConfig process) {
    try (SSLSocket socket =
        (SSLSocket)
            ((JdkSslContext)
                    SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(TlsIdentity.readFirstCertificate(certificateFile))
                        .build())
                .context()
                .getSocketFactory()
                .createSocket(process.host(), process.httpPort())) {
      socket.startHandshake();
      return true;
    } catch (IOException | CertificateException e) {
      return false;
    }
  }

  private static void waitForProbes(AdminClient admin, String process, String... threads) {
    List<String> expectedSeries =
        Stream.of(threads)
            .map(thread -> "leglock_thread_stalled{thread=\"" + thread + "\"}")
            .toList();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          try {
            return admin.fetchMetrics(process).keySet().containsAll(expectedSeries)
                ? null
                : process + " lacks one of " + expectedSeries;
          } catch (IOException e) {
            return e.toString();
          }
        });
  }

  private static void waitForProblem(CliCluster operator, String expectedText) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String status = operator.runStatus();
          return status.contains(expectedText) && status.contains("is not healthy") ? null : status;
        });
  }
}
