package io.leglock.runtime.config.replication;

import static io.leglock.runtime.config.TestConfigs.TEXT;
import static io.leglock.runtime.config.TestConfigs.parseConfig;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.market.Manifest;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.NamedAccount;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.runtime.config.ChecksummedYaml;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.runtime.config.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which config a process starts with. */
class ConfigStoreTest {
  private static final String NEXT_TEXT =
      TEXT.replace("revision: 5", "revision: 6").replace("A0007", "A0008");

  private ClusterDirectory directory;

  @BeforeEach
  void commitNextRevision(@TempDir Path root) throws IOException {
    directory = new ClusterDirectory(root);
    openStore(TEXT)
        .adoptIfNewer(
            ConfigRecord.ofFile(parseConfig(TEXT))
                .createSuccessor(parseConfig(NEXT_TEXT), "admin", "", Instant.EPOCH));
  }

  @Test
  void updatesTheFileAndPrefersTheRecordToAnOlderFile() throws IOException {
    assertThat(directory.readConfig()).isEqualTo(parseConfig(NEXT_TEXT));
    assertThat(openStore(TEXT).getConfig()).isEqualTo(parseConfig(NEXT_TEXT));
  }

  @Test
  void ignoresEditsThatWereNotCommitted() throws IOException {
    for (String edited :
        List.of(
            NEXT_TEXT.replace("A0008", "all").replace("revision: 6", "revision: 99"),
            NEXT_TEXT.replace("laneCount: 2", "laneCount: 1"),
            NEXT_TEXT.replace("nodes: [C1]", "nodes: [C0]"))) {
      assertThat(openStore(edited).getConfig()).isEqualTo(parseConfig(NEXT_TEXT));
    }
  }

  @Test
  void takesAddressesAndStartUpSettingsFromTheFile() throws IOException {
    String edited = NEXT_TEXT.replace("7405", "7505").replace("Count: 3000", "Count: 4000");
    assertThat(openStore(edited).getConfig()).isEqualTo(parseConfig(edited));
  }

  @Test
  void keepsAnEditOfTheFileAcrossLaterRevisions() throws IOException {
    ConfigStore store = openStore(NEXT_TEXT);
    String edited = NEXT_TEXT.replace("A0008", "A0009");
    Files.writeString(directory.configFile(), edited);

    for (long revision : List.of(7L, 8L)) {
      store.adoptIfNewer(
          store
              .getRecord()
              .createSuccessor(
                  store.getConfig().withRevision(revision), "admin", "", Instant.EPOCH));

      assertThat(directory.configFile()).hasContent(edited);
      assertThat(directory.readConfig()).isEqualTo(store.getConfig());
    }
  }

  @Test
  void replacesAnUneditedFileOfAnEarlierRevision() throws IOException {
    ConfigRecord next = adoptNextRevision();

    openStore("# A comment is no edit.\n" + NEXT_TEXT).saveRecord();

    assertThat(parseConfig(Files.readString(directory.configFile()))).isEqualTo(next.config());
  }

  @Test
  void takesNoVenueFromTheFileOfALaterRevision() {
    String venue = "  - {name: V01, host: 127.0.0.1, port: 7408, httpPort: 7409}\n";
    List<Manifest.Venue> listings =
        List.of(
            new Manifest.Venue("V00", TradingStatus.ACTIVE, null),
            new Manifest.Venue("NYSE", TradingStatus.ACTIVE, null));
    ClusterConfig extended = parseConfig(NEXT_TEXT.replace("shards:", venue + "shards:"));
    directory.writeConfig(extended.withMarkets(extended.venues(), new Manifest(1, null, listings)));

    assertThat(ConfigStore.open(directory, "C0").getConfig()).isEqualTo(parseConfig(NEXT_TEXT));
  }

  @Test
  void refusesAStoredConfigOfALaterReleaseInsteadOfReplacingIt() throws IOException {
    Path storedFile = RecordFile.ofDirectory(directory.root().resolve("data/C0")).path();
    String text =
        ChecksummedYaml.formatValue(
            Map.of("formatVersion", 5, "config", Map.of("clusterVersion", 8, "newField", 1)));
    Files.writeString(storedFile, text);

    assertThatThrownBy(() -> openStore(NEXT_TEXT))
        .hasMessage(
            storedFile
                + ": clusterVersion is 8, but this release supports 7: install a later release");
    assertThatThrownBy(
            () -> new RecordFile(storedFile).writeIfNewer(ConfigRecord.ofFile(parseConfig(TEXT))))
        .isInstanceOf(ClusterVersions.UnsupportedException.class);
    assertThat(storedFile).hasContent(text);
  }

  @Test
  void takesTheClusterVersionOnlyFromTheLog() throws IOException {
    assertThat(openStore("clusterVersion: 7\n" + NEXT_TEXT).getConfig().clusterVersion()).isNull();
  }

  @Test
  void gatewayKeepsItsFileCurrentWithoutStoringTokens(@TempDir Path root) {
    ClusterDirectory host = new ClusterDirectory(root);
    host.writeConfig(parseConfig(TEXT).withoutPolicy());
    ConfigStore store = ConfigStore.openForGateway(host);

    store.adoptIfNewer(
        ConfigRecord.ofFile(parseConfig(TEXT))
            .createSuccessor(parseConfig(NEXT_TEXT), "admin", "", Instant.EPOCH));

    assertThat(store.getPolicy().grantsByTokenHash().values())
        .anyMatch(grant -> grant.name().equals("desk"));
    assertThat(host.readConfig()).isEqualTo(parseConfig(NEXT_TEXT).withoutPolicy());
  }

  @Test
  void ignoresALowerAccountCount() throws IOException {
    assertThat(
            openStore(NEXT_TEXT.replace("Count: 3000", "Count: 2000")).getConfig().accountCount())
        .isEqualTo(3_000);
  }

  @Test
  void ignoresAnAccountCountThatCoversANamedAccount() throws IOException {
    ConfigStore store = openStore(NEXT_TEXT);
    MarketTable accounts =
        MarketTable.of(List.of(new NamedAccount("a3500", TradingStatus.RETIRED)));
    store.getMarketStore().addTable(accounts);
    adoptMarkets(store, accounts.getHash());
    String text = Files.readString(directory.configFile());

    assertThat(openStore(text.replace("Count: 3000", "Count: 3501")).getConfig().accountCount())
        .isEqualTo(3_000);
    assertThat(openStore(text.replace("Count: 3000", "Count: 3500")).getConfig().accountCount())
        .isEqualTo(3_500);
  }

  @Test
  void commitsNoEditOfAProcess() throws IOException {
    String edited = NEXT_TEXT.replace("Count: 3000", "Count: 4000");

    assertThat(openStore(edited).findUneditedConfig()).isPresent();
    assertThat(openStore(edited.replace("7405", "7505")).findUneditedConfig()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"C0", "V00"})
  void refusesToLeaveTheDataDirectoryOfAnOutdatedEdit(String name) throws IOException {
    ConfigRecord current = ConfigStore.open(directory, "C0").getRecord();
    ConfigRecord next =
        current.createSuccessor(current.config().withRevision(7), "admin", "", Instant.EPOCH);
    ClusterConfig edited =
        parseConfig(NEXT_TEXT.replace(name + ", host", name + ", dataDirectory: nvme, host"));
    boolean isVenue = name.equals("V00");
    Files.writeString(
        directory.configFile(), YamlFiles.formatValue(isVenue ? edited.withoutPolicy() : edited));
    ConfigStore.open(directory, name).adoptIfNewer(isVenue ? next.withoutPolicy() : next);

    assertThatThrownBy(() -> ConfigStore.open(directory, name))
        .hasMessageContaining(name + " has its data in " + directory.root().resolve("nvme"));
  }

  @Test
  void commandsReadTheMarketsOfAVenueThatIsAheadOfTheFile() {
    ConfigStore store = ConfigStore.open(directory, "V00");
    MarketTable accounts = MarketTable.of(List.of(new NamedAccount("desk", TradingStatus.ACTIVE)));
    store.getMarketStore().addTable(accounts);
    adoptMarkets(store, accounts.getHash());

    directory.writeConfig(parseConfig(TEXT));

    assertThat(directory.readMarkets().getAccounts().getHash()).isEqualTo(accounts.getHash());
  }

  @Test
  void treatsADamagedRecordAsMissingAndGivesTheFileNoLease() throws IOException {
    Path recordFile = directory.root().resolve("data/C0/config");
    Files.writeString(recordFile, Files.readString(recordFile).replace("A0008", "A0009"));
    Files.delete(RecordFile.ofHost(directory).path());
    Files.delete(directory.getFallbackConfigFile());
    ConfigStore store = openStore(TEXT);
    store.extendLease(Long.MAX_VALUE);
    assertThat(store.getVersion()).isEqualTo(new ConfigVersion(false, 5, ""));
    assertThat(store.hasLease()).isFalse();
  }

  @Test
  void givesTheFallbackNoLeaseIfTheRecordIsDamaged() throws IOException {
    Files.writeString(directory.root().resolve("data/C0/config"), "damaged");
    Files.delete(RecordFile.ofHost(directory).path());

    ConfigStore store = openStore(TEXT);
    store.extendLease(Long.MAX_VALUE);

    assertThat(store.getVersion()).isEqualTo(new ConfigVersion(false, 6, ""));
    assertThat(store.hasLease()).isFalse();
  }

  @Test
  void startsFromTheHostCopyIfTheDataDirectoryIsOlder() throws IOException {
    Path recordFile = directory.root().resolve("data/C0/config");
    byte[] oldRecord = Files.readAllBytes(recordFile);
    ConfigRecord next = adoptNextRevision();
    Files.write(recordFile, oldRecord);
    assertThat(openStore(TEXT).getRecord()).isEqualTo(next);
  }

  @Test
  void givesNoLeaseToAConfigThatIsOlderThanTheArchive() throws IOException {
    Path recordFile = directory.root().resolve("data/C0/config");
    byte[] oldRecord = Files.readAllBytes(recordFile);
    Files.createDirectory(recordFile.resolveSibling("archive"));
    ConfigRecord next = adoptNextRevision();
    Files.write(recordFile, oldRecord);
    Files.write(RecordFile.ofHost(directory).path(), oldRecord);

    ConfigStore store = openStore(TEXT);
    store.saveRecord();
    store.extendLease(Long.MAX_VALUE);
    assertThat(store.findWaitReason().orElseThrow())
        .contains("rolled back", "archive/config-stamp has revision 7");
    store.adoptIfNewer(next);
    store.extendLease(Long.MAX_VALUE);
    assertThat(store.findWaitReason()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"data/C0/config", "config.committed"})
  void treatsAVenueCopyOnlyAsEvidenceAndReplacesIt(String fileName) throws IOException {
    ConfigRecord previous = openStore(NEXT_TEXT).getRecord();
    ConfigRecord next =
        previous.createSuccessor(previous.config().withRevision(7), "admin", "", Instant.EPOCH);
    Path file = directory.root().resolve(fileName);
    Files.writeString(file, next.withoutPolicy().formatText());

    ConfigStore store = openStore(NEXT_TEXT);
    store.saveRecord();
    store.extendLease(Long.MAX_VALUE);
    assertThat(store.getRecord()).isEqualTo(previous);
    assertThat(directory.readConfig()).isEqualTo(previous.config());
    assertThat(store.findWaitReason().orElseThrow()).contains(fileName + " has revision 7");

    store.adoptIfNewer(next);
    store.extendLease(Long.MAX_VALUE);
    assertThat(store.findWaitReason()).isEmpty();
    assertThat(file).hasContent(next.formatText());
  }

  @Test
  void refusesToStartAnEmptyNodeFromTheFileOfAVenue() throws IOException {
    Files.delete(directory.root().resolve("data/C0/config"));
    Files.delete(RecordFile.ofHost(directory).path());
    directory.writeConfig(parseConfig(NEXT_TEXT).withoutPolicy());
    assertThatThrownBy(() -> ConfigStore.open(directory, "C0"))
        .hasMessageContaining("cluster.yaml has no tokens");
    assertThat(ConfigStore.open(directory, "V00").getConfig().revision()).isEqualTo(6);
  }

  @Test
  void ignoresAndReplacesTheRecordsOfAnotherCluster() throws IOException {
    String otherText = TEXT.replace("clusterId: test", "clusterId: other");
    ConfigStore store = openStore(otherText);
    assertThat(store.getRecord()).isEqualTo(ConfigRecord.ofFile(parseConfig(otherText)));
    store.adoptIfNewer(
        store.getRecord().createSuccessor(store.getConfig(), "admin", "", Instant.EPOCH));
    assertThat(openStore(otherText).getRecord()).isEqualTo(store.getRecord());
  }

  private static void adoptMarkets(ConfigStore store, String accountsHash) {
    Manifest manifest =
        new Manifest(
            1, accountsHash, List.of(new Manifest.Venue("V00", TradingStatus.ACTIVE, null)));
    ClusterConfig next = store.getConfig().withMarkets(store.getConfig().venues(), manifest);
    store.adoptIfNewer(store.getRecord().createSuccessor(next, "admin", "", Instant.EPOCH));
  }

  private ConfigRecord adoptNextRevision() throws IOException {
    ConfigStore store = openStore(NEXT_TEXT);
    store.adoptIfNewer(
        store
            .getRecord()
            .createSuccessor(store.getConfig().withRevision(7), "admin", "", Instant.EPOCH));
    return store.getRecord();
  }

  private ConfigStore openStore(String fileText) throws IOException {
    Files.writeString(directory.configFile(), fileText);
    return ConfigStore.open(directory, "C0");
  }
}
