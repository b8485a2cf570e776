package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.HostBundles;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An edit of {@code cluster.yaml} is committed or reported, and never dropped. */
class ConfigFileEndToEndTest {
  @TempDir private Path root;
  private CliCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = new CliCluster(root.resolve("host"));
    cluster.runCommand("cluster up --nodes 1 --shards 1 " + CliCluster.SIZE_OPTIONS);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void applyReportsAnEditThatAnotherChangeHasOutdated() throws IOException {
    String limits = "limits: [{accounts: all, maxLegQuantity: 5}]";
    editFile("limits: []", limits);

    assertThat(cluster.tryCommand("token create desk --accounts A0001").stderr())
        .contains("has an edit of an earlier revision");
    cluster.assertCommandError("cluster apply", "has revision 1, but the cluster has 2");

    cluster.runCommand("cluster pull");
    editFile("limits: []", limits);
    assertThat(cluster.tryCommand("cluster apply").stderr()).contains("limits.all: none -> ");
    assertThat(cluster.directory.configFile()).content().contains("revision: 3");
  }

  @Test
  void restartCommitsAnEditedSettingAndRenewalKeepsIt() throws IOException {
    CliCluster operator = createOperator();
    cluster.runCommand("cluster down");
    editFile("accountCount: 3000", "accountCount: 5000");
    cluster.runCommand("cluster up");

    // The config log answers only once it has committed the edit.
    assertThat(operator.runCommand("cluster history")).contains("accountCount: 3000 -> 5000");
    operator.runCommand("cluster renew");

    ClusterDirectory bundle =
        new ClusterDirectory(HostBundles.getBundlePath(operator.directory, "127.0.0.1"));
    assertThat(bundle.readConfig().accountCount()).isEqualTo(5_000);
  }

  @Test
  void renewalRevertsNoUncommittedSettingAndCanEnableTls() throws IOException {
    CliCluster operator = createOperator();
    cluster.runCommand("cluster down");
    editFile("- name: C0\n", "- name: C0\n  zone: east\n");
    cluster.runCommand("cluster up");

    operator.assertCommandError("cluster renew", "a node runs with settings that");

    editFile("faultControl: false", "faultControl: false\ntls: true");
    cluster.runCommand("cluster renew");
    assertThat(cluster.directory.getCaFile()).exists();
  }

  @Test
  void refusesToLeaveItsDataAfterACopyOfTheHostBundle() throws IOException {
    CliCluster operator = createOperator();
    cluster.runCommand("cluster down");
    Files.move(root.resolve("host/data/C0"), root.resolve("host/large-disk"));
    editFile("- name: C0\n", "- name: C0\n  dataDirectory: large-disk\n");
    cluster.runCommand("cluster up --only C0");
    cluster.runCommand("cluster down");

    cluster.directory.writeConfig(operator.directory.readConfig());

    cluster.assertCommandError("cluster up --only C0", "C0 last ran with its data in");
  }

  @Test
  void processThatMissedTheMoveOfItsDataContinuesOnThatData() throws IOException {
    cluster.runCommand("cluster down --only V01");
    try (CliCluster venueHost = new CliCluster(root.resolve("venue"))) {
      venueHost.directory.writeConfig(cluster.directory.readConfig().withoutPolicy());
      Path movedPath = Files.move(root.resolve("host/data/V01"), root.resolve("large-disk"));
      editFile("- name: V01\n", "- name: V01\n  dataDirectory: " + movedPath + "\n");
      cluster.runCommand("cluster apply");
      // The data of another process makes this no first start, which would create a class archive.
      Files.createDirectories(root.resolve("venue/data/V00"));

      venueHost.runCommand("cluster up --only V01");
      cluster.runCommand("cluster status --wait");

      assertThat(movedPath.resolve("config")).content().contains("revision: 2");
    }
  }

  private CliCluster createOperator() throws IOException {
    CliCluster operator = new CliCluster(root.resolve("operator"));
    operator.directory.writeConfig(cluster.directory.readConfig());
    Files.copy(cluster.directory.getAdminTokenFile(), operator.directory.getAdminTokenFile());
    return operator;
  }

  private void editFile(String text, String replacement) throws IOException {
    Path file = cluster.directory.configFile();
    Files.writeString(file, Files.readString(file).replace(text, replacement));
  }
}
