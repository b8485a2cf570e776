package io.leglock.runtime.control;

import static io.leglock.runtime.TestConfigs.TEXT;
import static io.leglock.runtime.TestConfigs.parseConfig;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which config a process starts with. */
class ConfigStoreTest {
  private static final String NEXT_TEXT =
      TEXT.replace("revision: 5", "revision: 6").replace("A0007", "A0008");

  private ClusterDirectory directory;

  @BeforeEach
  void commitNextRevision(@TempDir Path root) throws IOException {
    directory = new ClusterDirectory(root);
    openStore(TEXT).adoptIfNewer(ConfigRecord.of(List.of(0), parseConfig(NEXT_TEXT)));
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
  void treatsADamagedRecordAsMissingAndGivesTheFileNoLease() throws IOException {
    Path recordFile = directory.root().resolve("data/C0/config");
    Files.writeString(recordFile, Files.readString(recordFile).replace("A0008", "A0009"));
    ConfigStore store = openStore(TEXT);
    store.extendLease(Long.MAX_VALUE);
    assertThat(store.getVersion()).isEqualTo(new ConfigVersion(false, 5));
    assertThat(store.hasLease()).isFalse();
  }

  private ConfigStore openStore(String fileText) throws IOException {
    Files.writeString(directory.configFile(), fileText);
    return ConfigStore.open(directory, "C0");
  }
}
