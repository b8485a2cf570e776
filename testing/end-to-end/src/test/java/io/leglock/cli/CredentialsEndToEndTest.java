package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.operations.ClusterHttpClient;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Host;
import io.leglock.operations.HostBundles;
import io.leglock.operations.HostList;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Provisioner;
import io.leglock.runtime.LedgerDigest;
import io.leglock.runtime.LedgerDigestServer;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The certificates and tokens that the commands issue and verify. */
class CredentialsEndToEndTest {
  @TempDir Path root;

  @Test
  void httpsAcceptsOnlyTheVenueThatOwnsThePort() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    ClusterConfig config =
        Provisioner.provisionLocal(directory, new ClusterSpec().setVenueCount(2).setTls(true));
    Files.copy(
        directory.getKeyFile("V01"),
        directory.getKeyFile("V00"),
        StandardCopyOption.REPLACE_EXISTING);
    Files.copy(
        directory.getCertificateFile("V01"),
        directory.getCertificateFile("V00"),
        StandardCopyOption.REPLACE_EXISTING);
    ClusterHttpClient client = new ClusterHttpClient(directory, config, () -> "");
    try (LedgerDigestServer server = new LedgerDigestServer()) {
      for (ProcessConfig venue : config.venues()) {
        Files.createDirectories(directory.getDataDirectory(venue).resolve("ledger"));
        server.addVenue(directory, venue, true);
      }

      assertThat(client.sendQuery(config.getProcess("V01"), LedgerDigest.PATH)).hasSize(64);
      assertThatThrownBy(() -> client.sendQuery(config.getProcess("V00"), LedgerDigest.PATH))
          .hasMessageContaining("certificate subject is CN=V01");
    }
  }

  @Test
  void coordinatorHostsGetTheStatusTokenOfAnAddedVenue() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    List<Host> hosts =
        HostList.readFile(Files.writeString(root.resolve("hosts.txt"), "a coordinator\nb venue"));
    ClusterConfig config =
        Provisioner.provisionHosts(directory, new ClusterSpec().setVenueCount(2), hosts, 7400);

    MarketsCommand.startVenues(directory, List.of(config.getProcess("V01")));

    assertThat(
            new ClusterDirectory(HostBundles.getBundlePath(directory, "a")).findStatusToken("V01"))
        .isNotNull()
        .isEqualTo(directory.findStatusToken("V01"));
  }

  @Test
  void applyIssuesACertificateForAChangedHost() throws IOException {
    ClusterSpec spec = new ClusterSpec().setNodeCount(1).setVenueCount(1).setTls(true);
    try (LocalCluster cluster = LocalCluster.create(root, spec)) {
      cluster.startAll();
      cluster.kill("V00");
      CliCluster operator = new CliCluster(root);
      Path editedFile = root.resolve("edited.yaml");
      Files.writeString(
          editedFile,
          Files.readString(operator.directory.configFile())
              .replace("name: V00\n  host: 127.0.0.1", "name: V00\n  host: 127.0.0.2"));

      operator.runCommand("cluster apply", editedFile.toString());
      operator.runCommand("cluster up --only V00");

      assertThat(operator.runStatus("--wait", "--timeout", "120")).contains("https://127.0.0.2");
    }
  }
}
