package io.leglock.venue.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.runtime.config.YamlFiles;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VenueSettingsTest {
  @Test
  void mergesSectionsIntoDefaults() {
    assertThat(VenueSettings.fromConfig(parseProcess("latency: {medianMs: 7}").getVenueConfig()))
        .isEqualTo(VenueSettings.DEFAULT.withLatency(new VenueSettings.Latency(1, 7, 40)));
  }

  @Test
  void survivesRoundTripThroughConfig() {
    VenueSettings settings =
        new VenueSettings(
            new VenueSettings.Latency(0.1, 10.0 / 3, 9, 100),
            new VenueConfig.Throttle(3, 7, VenueConfig.Overflow.QUEUE),
            new VenueSettings.Books(1L << 35, 2, 3, 4, 0.5),
            new VenueConfig.Clock(-1, 2),
            true,
            120,
            0.1);
    assertThat(VenueSettings.fromConfig(settings.toConfig())).isEqualTo(settings);
  }

  @ParameterizedTest
  @CsvSource({
    "latency: {medianMs: 70}, latency.medianMs 70 is outside 1 to 40",
    "latency: {median: 7}, latency.median: unknown field",
    "books: {baseLots: -1}, books.baseLots -1 is outside"
  })
  void configNamesInvalidFieldAndValue(String settings, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseProcess(settings))
        .withMessageStartingWith("cluster.yaml: ")
        .withMessageContaining(expectedMessage)
        .withMessageNotContaining("\n");
  }

  private static ProcessConfig parseProcess(String settings) {
    String text =
        "{name: V00, host: localhost, port: 1, httpPort: 2, settings: {" + settings + "}}";
    return YamlFiles.parseBytes(
        "cluster.yaml", text.getBytes(StandardCharsets.UTF_8), ProcessConfig.class);
  }
}
