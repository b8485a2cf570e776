package io.leglock.runtime;

import static io.leglock.runtime.config.TestConfigs.TEXT;
import static io.leglock.runtime.config.TestConfigs.parseConfig;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.runtime.config.FixedSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path path;

  @Test
  void refusesDataOfAnotherIdentity() throws IOException {
    openDirectory(TEXT, "C0").close();

    assertThatThrownBy(() -> openDirectory(TEXT, "C1"))
        .hasMessageContainingAll("name=C0", "name=C1");
    assertThatThrownBy(
            () -> openDirectory(TEXT.replace("clusterId: test", "clusterId: other"), "C0"))
        .hasMessageContainingAll("clusterId=test", "clusterId=other");
    assertThatThrownBy(() -> openDirectory(TEXT.replace("laneCount: 2", "laneCount: 1"), "C0"))
        .hasMessageContainingAll("laneCount=2", "laneCount=1");
    assertThatThrownBy(
            () -> openDirectory(TEXT.replace("initialNodes: [C1]", "initialNodes: [C0]"), "C0"))
        .hasMessageContaining("initialNodes");
    openDirectory(TEXT.replace(", nodes: [C1]", ", nodes: [C0]"), "C0").close();
  }

  @Test
  void refusesDataIndexedByAnEarlierIdHash() throws IOException {
    String fields =
        "formatVersion=1\nname=C0\n"
            + String.join("\n", FixedSettings.formatImmutableSettings(parseConfig(TEXT)));
    CRC32C checksum = new CRC32C();
    checksum.update(fields.getBytes(StandardCharsets.UTF_8));
    Files.writeString(
        path.resolve("identity"), fields + "\nchecksum=" + Long.toHexString(checksum.getValue()));
    assertThatThrownBy(() -> openDirectory(TEXT, "C0"))
        .hasMessageContaining("created with formatVersion=1");
  }

  @Test
  void refusesForeignFiles() throws IOException {
    Files.writeString(path.resolve("notes.txt"), "text");
    assertThatThrownBy(() -> openDirectory(TEXT, "C0"))
        .hasMessageContaining("has no identity file");
  }

  @Test
  void refusesEditedIdentity() throws IOException {
    openDirectory(TEXT, "C0").close();
    Path identity = path.resolve("identity");
    Files.writeString(identity, Files.readString(identity).replace("C0", "C1"));
    assertThatThrownBy(() -> openDirectory(TEXT, "C1")).hasMessageContaining("checksum");
  }

  @Test
  void repairsAnyFlippedBitOfItsOwnIdentity() throws IOException {
    openDirectory(TEXT, "C0").close();
    Path identity = path.resolve("identity");
    byte[] expected = Files.readAllBytes(identity);
    for (int offset = 0; offset < expected.length; offset++) {
      byte[] damaged = expected.clone();
      damaged[offset] ^= 1;
      Files.write(identity, damaged);
      assertThatThrownBy(() -> openDirectory(TEXT, "C1")).hasMessageContaining("checksum");
      openDirectory(TEXT, "C0").close();
      assertThat(identity).hasBinaryContent(expected);
    }
  }

  private DataDirectory openDirectory(String configText, String name) throws IOException {
    return DataDirectory.open(path, parseConfig(configText), name);
  }
}
