package io.leglock.runtime;

import io.leglock.formats.Fixtures;
import io.leglock.runtime.config.ChecksummedYaml;
import io.leglock.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityFixtureTest {
  record StoredConfig(int formatVersion, List<Integer> initialLogNodes, ClusterConfig config) {}

  @Test
  void writesAnIdentityFile(@TempDir Path directory) throws IOException {
    String text = Fixtures.readText("stored-config.yaml");
    ClusterConfig config = ChecksummedYaml.parseText("fixture", text, StoredConfig.class).config();
    DataDirectory.open(directory, config, "C0").close();

    Fixtures.assertText("identity.txt", Files.readString(directory.resolve("identity")));
  }
}
