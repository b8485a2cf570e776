package io.leglock.runtime.control;

import io.leglock.formats.Fixtures;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ConfigFixtureTest {
  @Test
  void parsesAndFormatsAStoredConfig() throws IOException {
    String fileName = "stored-config.yaml";

    Fixtures.assertText(
        fileName, ConfigRecord.parseText(fileName, Fixtures.readText(fileName)).formatText());
  }
}
