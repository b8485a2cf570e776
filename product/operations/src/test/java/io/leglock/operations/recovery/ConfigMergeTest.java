package io.leglock.operations.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.operations.recovery.ConfigMerge.Input;
import io.leglock.protocol.market.Manifest;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.NamedAccount;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConfigMergeTest {
  private static final ClusterConfig FILE =
      YamlFiles.parseBytes(
          "cluster.yaml",
          """
          {formatVersion: 1, clusterId: test, revision: 1, laneCount: 1, lockTtlMs: 50,
           symbolCount: 10, accountCount: 10,
           coordinators: [{name: C0, host: node, port: 1, httpPort: 2}],
           venues: [{name: V00, host: venue, port: 1, httpPort: 2}],
           shards: [{initialNodes: [C0], nodes: [C0]}],
           tokens: [{name: admin, sha256: %s, accounts: [all], admin: true}]}
          """
              .formatted("a".repeat(64))
              .getBytes(StandardCharsets.UTF_8),
          ClusterConfig.class);

  private final Map<String, MarketTable> tablesByHash = new HashMap<>();
  private final ConfigRecord first = commitConfig(ConfigRecord.ofFile(FILE), "first", FILE);

  @Test
  void refusesHistoriesThatGiveOneIndexTwoNames() {
    assertThatThrownBy(() -> mergeRecords(addAccounts(first, "zoe"), addAccounts(first, "amy")))
        .hasMessageContaining("one index two names");
  }

  @Test
  void keepsTheNamesOfAHistoryWithALowerRevision() {
    ConfigRecord named = addAccounts(first, "zoe");
    ConfigRecord second = commitConfig(first, "second", FILE.withRevision(2));
    ConfigRecord third = commitConfig(second, "third", FILE.withRevision(3));
    ConfigMerge merge = mergeRecords(third, named);
    ConfigRecord merged = merge.createRecord(Instant.EPOCH);

    assertThat(merge.listUnknowns()).singleElement().asString().contains("revision 2 (zoe)");
    assertThat(merged.config().markets()).isEqualTo(named.config().markets());
    assertThat(merged.config().revision()).isEqualTo(4);
    assertThat(List.of(named, third)).allMatch(merged::isDescendantOf);
  }

  @Test
  void prefersABackupToTheFileThatEmptyNodesCommitted() {
    ConfigRecord backup = addAccounts(first, "zoe");
    ConfigRecord imported = commitConfig(ConfigRecord.ofFile(FILE), "import", FILE.withRevision(2));
    ConfigMerge merge = mergeRecords(imported, backup);

    assertThat(merge.listUnknowns()).isEmpty();
    assertThat(merge.isLinear()).isFalse();
    assertThat(merge.createRecord(Instant.EPOCH).config())
        .isEqualTo(backup.config().withRevision(3));
  }

  @Test
  void prefersABackupToTheSettingsThatRolledBackNodesCommitted() {
    ConfigRecord backup = addAccounts(first, "zoe");
    ConfigRecord moved =
        first.withChange(
            new ConfigChange(2, "moved", "(cluster.yaml)", "time", ""), FILE.withRevision(2));

    ConfigMerge merge = mergeRecords(moved, backup);

    assertThat(merge.listUnknowns()).isEmpty();
    assertThat(merge.getBase()).isEqualTo(backup);
  }

  @Test
  void keepsTheSettingsThatWereCommittedAfterAnUneditedFile() {
    ConfigRecord backup = commitLaterSettings("lockTtlMs: 50", "lockTtlMs: 70");

    assertThat(mergeRecords(backup).createRecord(Instant.EPOCH).config())
        .isEqualTo(backup.config().withRevision(3));
  }

  @Test
  void keepsEveryAccountWithTheAddressesAtWhichTheNodesAnswer() {
    ClusterConfig merged =
        mergeRecords(commitLaterSettings("httpPort: 2", "httpPort: 3"))
            .createRecord(Instant.EPOCH)
            .config();

    assertThat(merged.coordinators()).isEqualTo(FILE.coordinators());
    assertThat(merged.accountCount()).isEqualTo(90);
  }

  @Test
  void refusesAFileWhoseAccountCountCoversANamedAccount() {
    ClusterConfig edited =
        YamlFiles.parseBytes(
            "edited",
            YamlFiles.formatValue(FILE)
                .replace("accountCount: 10", "accountCount: 90")
                .getBytes(StandardCharsets.UTF_8),
            ClusterConfig.class);
    ConfigMerge merge =
        new ConfigMerge(
            List.of(new Input("backup", addAccounts(first, "A0050"))), edited, tablesByHash::get);

    assertThatThrownBy(() -> merge.createRecord(Instant.EPOCH))
        .hasMessageContainingAll("accountCount is 90", "A0050");
  }

  @Test
  void refusesAHistoryWhoseAccountCountCoversANamedAccountOfAnother() {
    ConfigMerge merge =
        mergeRecords(
            commitLaterSettings("lockTtlMs: 50", "lockTtlMs: 70"), addAccounts(first, "A0050"));

    assertThatThrownBy(() -> merge.createRecord(Instant.EPOCH))
        .hasMessageContainingAll("accountCount is 90", "A0050");
  }

  private static ConfigRecord commitLaterSettings(String oldSetting, String newSetting) {
    String text = YamlFiles.formatValue(FILE);
    assertThat(text).contains(oldSetting);
    String edited =
        text.replace("accountCount: 10", "accountCount: 90").replace(oldSetting, newSetting);
    ClusterConfig later =
        YamlFiles.parseBytes(
            "edited", edited.getBytes(StandardCharsets.UTF_8), ClusterConfig.class);
    ConfigRecord imported =
        commitConfig(ConfigRecord.ofFile(FILE), ConfigChange.computeHash("", text), FILE);
    return commitConfig(imported, "later", later.withRevision(2));
  }

  @Test
  void needsNoMarketTableOfTheFileThatEmptyNodesCommitted() {
    ConfigRecord imported = addAccounts(ConfigRecord.ofFile(FILE), "old");
    tablesByHash.clear();
    ConfigRecord backup = addAccounts(first, "zoe");
    assertThat(mergeRecords(imported, backup).getMarkets().getCatalog())
        .isEqualTo(backup.config().toCatalog());
  }

  @Test
  void refusesAConfigWhoseMarketTableIsInNoInput() {
    ConfigRecord named = addAccounts(first, "zoe");
    tablesByHash.clear();
    assertThatThrownBy(() -> mergeRecords(first, named)).hasMessageContaining("is in no input");
  }

  private ConfigMerge mergeRecords(ConfigRecord... records) {
    return new ConfigMerge(
        Stream.of(records).map(stored -> new Input("input", stored)).toList(),
        FILE,
        tablesByHash::get);
  }

  private ConfigRecord addAccounts(ConfigRecord parent, String name) {
    MarketTable table = MarketTable.of(List.of(new NamedAccount(name, TradingStatus.ACTIVE)));
    tablesByHash.put(table.getHash(), table);
    Manifest manifest =
        new Manifest(
            1, table.getHash(), List.of(new Manifest.Venue("V00", TradingStatus.ACTIVE, null)));
    return commitConfig(parent, name, parent.config().withMarkets(FILE.venues(), manifest));
  }

  private static ConfigRecord commitConfig(ConfigRecord parent, String hash, ClusterConfig next) {
    return parent.withChange(new ConfigChange(next.revision(), hash, "admin", "time", ""), next);
  }
}
