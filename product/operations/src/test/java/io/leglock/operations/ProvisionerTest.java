package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProvisionerTest {
  @TempDir Path root;

  @Test
  void defaultLayoutFillsInOnlyTheAbsentCounts() {
    assertLayout(new ClusterSpec(), 3, 3);
    assertLayout(new ClusterSpec().setNodeCount(1), 1, 1);
    assertLayout(new ClusterSpec().setLaneCount(2), 6, 2);
    assertLayout(new ClusterSpec().setShardCount(6), 6, 3);
    assertLayout(new ClusterSpec().useHostLayout(), 6, 6);
    assertLayout(new ClusterSpec().setNodeCount(9).setLaneCount(2).useHostLayout(), 9, 2);
  }

  private static void assertLayout(ClusterSpec spec, int shardCount, int laneCount) {
    assertThat(spec.getShardCount()).isEqualTo(shardCount);
    assertThat(spec.getLaneCount()).isEqualTo(laneCount);
  }

  @Test
  void readsHostListAsUsersSaveIt() throws IOException {
    assertThat(
            readHosts(
                "\uFEFF# Production\r\n\r\nAlpha;Coordinator;ZONE=a\r\n beta,\tvenues=2 # hot\r\n,,\r\n"))
        .isEqualTo(readHosts("alpha coordinator zone=a\nbeta venue venues=2"));
  }

  @Test
  void namesInvalidLine() {
    assertThatThrownBy(() -> readHosts("alpha\nbeta coordinater"))
        .hasMessageContaining("line 2: \"coordinater\" is invalid");
    assertThatThrownBy(() -> readHosts("alpha\nALPHA"))
        .hasMessageContaining("line 2: host alpha appears more than once");
    assertThatThrownBy(() -> readHosts("../alpha"))
        .hasMessageContaining("line 1: host \"../alpha\"");
    assertThatThrownBy(() -> readHosts("alpha.test."))
        .hasMessageContaining("host \"alpha.test.\" ends with a dot");
    assertThatThrownBy(() -> readHosts("Hostname\nalpha")).hasMessageContaining("header");
    assertThatThrownBy(() -> readHosts("# none")).hasMessageContaining("lists no host");
  }

  @Test
  void syncsTheFilesOfABundle() throws IOException {
    List<Host> hosts = readHosts("a");
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    ClusterConfig config = Provisioner.provisionHosts(directory, new ClusterSpec(), hosts, 7400);
    Path recordingFile = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      HostBundles.writeBundle(directory, config, hosts.get(0));
      recording.dump(recordingFile);
    }

    Path key = new ClusterDirectory(HostBundles.getBundlePath(directory, "a")).getKeyFile("C0");
    assertThat(RecordingFile.readAllEvents(recordingFile))
        .extracting(event -> event.getString("path"))
        .contains(key + ".tmp", String.valueOf(key.getParent()));
  }

  @Test
  void givesAGatewayHostNoAdminTokenAndNoTokenHash() throws IOException {
    List<Host> hosts = readHosts("a\nedge Gateway");
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    ClusterConfig config =
        Provisioner.provisionHosts(directory, new ClusterSpec().setGatewayCount(2), hosts, 7400);
    HostBundles.writeBundle(directory, config, hosts.get(1));
    ClusterDirectory bundle = new ClusterDirectory(HostBundles.getBundlePath(directory, "edge"));

    assertThat(config.toTopology().gateways())
        .containsExactly(new Endpoint("edge", 7400), new Endpoint("edge", 7402));
    assertThat(bundle.readConfig().tokens()).isEmpty();
    assertThat(bundle.hasAdminCredentials(config)).isFalse();
    assertThat(bundle.findStatusToken("V00")).isEqualTo(directory.findStatusToken("V00"));
    assertThat(bundle.getKeyFile("G1")).exists();
    assertThat(config.toAccessPolicy(Markets.NUMBERED).findGrant(bundle.readServiceToken("G1")))
        .isEqualTo(new Grant("service-G1", List.of(), Role.GATEWAY));
  }

  @Test
  void issuesATokenForEachOfTenThousandAccounts() {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    ClusterSpec spec = new ClusterSpec().setAccountCount(10_000).setAccountTokens(true);
    Provisioner.provisionHosts(directory, spec, List.of(Host.LOOPBACK), 7400).validateSize();

    AccessPolicy policy = directory.readConfig().toAccessPolicy(directory.readMarkets());
    assertThat(policy.findGrant(directory.readAccountTokens().get(9_999)))
        .isEqualTo(new Grant("A9999", List.of(new AccountRange(9_999, 9_999)), /* admin= */ false));
  }

  @Test
  void givesEachHostOnlyItsOwnSecrets() throws IOException {
    List<Host> hosts =
        readHosts("a coordinator\nb coordinator\nc\nhot venues=1\ndesk client\nops operator");
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    ClusterConfig config =
        Provisioner.provisionHosts(directory, new ClusterSpec().setVenueCount(3), hosts, 7400);
    hosts.forEach(host -> HostBundles.writeBundle(directory, config, host));

    assertThat(config.usesTls()).isTrue();
    assertThat(config.venues()).extracting(ProcessConfig::host).containsExactly("hot", "c", "c");
    assertThat(listSecrets(directory, "a"))
        .containsOnly(
            "credentials/C0/key.pem",
            "credentials/C0/service.token",
            "audit.token",
            "credentials/V00/status.token",
            "credentials/V01/status.token",
            "credentials/V02/status.token");
    assertThat(listSecrets(directory, "hot"))
        .containsOnly("credentials/V00/key.pem", "credentials/V00/venue.token", "audit.token");
    assertThat(listSecrets(directory, "desk")).isEmpty();
    assertThat(
            new ClusterDirectory(HostBundles.getBundlePath(directory, "a")).findStatusToken("V00"))
        .isEqualTo(directory.findStatusToken("V00"))
        .isNotEqualTo(directory.readVenueToken("V00"));
    assertThat(listSecrets(directory, "ops"))
        .containsOnly(
            "admin.token",
            "audit.token",
            "credentials/V00/venue.token",
            "credentials/V01/venue.token",
            "credentials/V02/venue.token");
    assertThat(directory.configFile()).content().doesNotContain(directory.readAdminToken());
    assertThatThrownBy(() -> Provisioner.provisionLocal(directory, new ClusterSpec()))
        .hasMessageContaining("already exists");
  }

  @Test
  void renewsNothingWithTheKeyOfAnotherAuthority() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    ClusterConfig config =
        Provisioner.provisionHosts(directory, new ClusterSpec(), readHosts("a"), 7400);
    String certificate = Files.readString(directory.getCaFile());
    Files.writeString(
        directory.getCaKeyFile(true), Files.readString(directory.getCaKeyFile(false)));
    assertThatThrownBy(() -> Provisioner.renewCertificates(directory, config))
        .hasMessageContainingAll("ca.pem", "does not belong");
    assertThat(directory.getCaFile()).hasContent(certificate);
  }

  private List<Host> readHosts(String text) throws IOException {
    return HostList.readFile(Files.writeString(root.resolve("hosts.txt"), text));
  }

  /** Also asserts that only the owner can read them. */
  private static List<String> listSecrets(ClusterDirectory directory, String host)
      throws IOException {
    Path bundle = HostBundles.getBundlePath(directory, host);
    List<String> secrets = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(bundle)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file).matches("(?s).*(PRIVATE KEY|llk_).*")) {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
              .isEqualTo("rw-------");
          secrets.add(bundle.relativize(file).toString());
        }
      }
    }
    return secrets;
  }
}
