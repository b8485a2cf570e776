package io.leglock.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class YamlFilesTest {
  record Settings(String name, Long limit, double share, boolean admin) {}

  record Names(List<String> names) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "limit: 0100 | limit: 0100 has a leading zero",
        "name: 010 | name: 010 has a leading zero",
        "{limit: &a 5, name: *a} | name: *a is an alias",
        "name: 0x10 | line 1: /name: 0x10 is the integer 16",
        "name: 1_000 | name: 1_000 is the integer 1000",
        "name: +5 | name: +5 is the integer 5",
        "name: -0 | name: -0 is the integer 0",
        "limit: | limit: the value is missing",
        "{name: a, limit: ~} | limit: the value is missing",
        "admin: null | admin: the value is missing",
        "name: 1.50 | name: \"1.5\" is not a string",
        "name: True | name: \"true\" is not a string",
        "limit: \"\" | limit: \"\" is not an integer",
        "share: \"\" | share: \"\" is not a number",
        "admin: 2 | admin: \"2\" is not true or false"
      })
  void rejectsValuesThatParsingWouldChange(String text, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseSettings(text))
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "010", "1.50", "1e5", "0x10", "1_000", "0b11", "-0", "+5", "1_", "-0x1F", "True", "no",
        "null", "*a"
      })
  void preservesStringsThatResembleOtherTypes(String name) {
    Settings settings = new Settings(name, 0L, 0.05, false);
    assertThat(parseSettings(YamlFiles.formatValue(settings))).isEqualTo(settings);
  }

  @Test
  void acceptsIntegersWhoseMeaningIsUnchanged() {
    assertThat(parseSettings("{name: 16, limit: 1_000}"))
        .isEqualTo(new Settings("16", 1_000L, 0, false));
  }

  @Test
  void overrideReplacesAList() {
    assertThat(
            YamlFiles.applyOverrides(
                "test", new Names(List.of("a")), Map.of("names", List.of("b")), Names.class))
        .isEqualTo(new Names(List.of("b")));
  }

  private static Settings parseSettings(String text) {
    return YamlFiles.parseBytes("settings.yaml", text.getBytes(UTF_8), Settings.class);
  }
}
