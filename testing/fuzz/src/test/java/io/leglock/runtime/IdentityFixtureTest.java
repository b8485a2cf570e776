package io.leglock.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.formats.Fixtures;
import io.leglock.runtime.config.ChecksummedYaml;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.LogReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityFixtureTest {
  record StoredConfig(int formatVersion, List<Integer> initialLogNodes, ClusterConfig config) {}

  @Test
  void upgradesVersionTwoAndItsLogs(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("identity"), Fixtures.readText("identity-v2.txt"));
    Path log = Files.createDirectory(directory.resolve("log-0"));
    Path segment =
        Files.write(log.resolve("000000000001.log"), Fixtures.readBytes("log-segment-v1"));
    LogReader reader = new LogReader(log, new FileLabel("fixture/C0/log-0"));

    writesAnIdentityFile(directory);
    List<String> records = new ArrayList<>();
    reader.readRecords(record -> records.add(record.readString()));
    assertThat(records).containsExactly("first frame", "second frame");

    Files.write(segment, Fixtures.readBytes("log-segment-v1"));
    writesAnIdentityFile(directory);
    assertThatThrownBy(() -> reader.readRecords(record -> {}))
        .hasMessageContaining("is of an earlier release");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity-v3.txt", "identity-v4.txt"})
  void raisesALabelledVersion(String fileName, @TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("identity"), Fixtures.readText(fileName));

    writesAnIdentityFile(directory);
  }

  /** An earlier release refuses an identity with a valid checksum and another first line. */
  @Test
  void marksAnInterruptedUpgradeAndResumesIt(@TempDir Path directory) throws IOException {
    Path identity =
        Files.writeString(directory.resolve("identity"), Fixtures.readText("identity-v2.txt"));
    Path unreadableFile = Files.createDirectories(directory.resolve("archive/shard-0.groups"));

    assertThatThrownBy(() -> writesAnIdentityFile(directory)).isInstanceOf(IOException.class);
    Fixtures.assertText("identity-upgrading.txt", Files.readString(identity));

    Files.delete(unreadableFile);
    writesAnIdentityFile(directory);
  }

  @Test
  void writesAnIdentityFile(@TempDir Path directory) throws IOException {
    String text = Fixtures.readText("stored-config.yaml");
    ClusterConfig config = ChecksummedYaml.parseText("fixture", text, StoredConfig.class).config();
    DataDirectory.open(directory, config, "C0").close();

    Fixtures.assertText("identity.txt", Files.readString(directory.resolve("identity")));
  }
}
