package io.leglock.harness.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.leglock.runtime.config.YamlFiles;
import io.leglock.venue.settings.VenueSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ScenarioReaderTest {
  @TempDir Path directory;

  static List<Path> listScenarioFiles() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../scenarios"))) {
      return files.toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listScenarioFiles")
  void readsEachShippedScenarioAndItsResolvedForm(Path file) throws IOException {
    Scenario scenario = ScenarioReader.readFile(file, Map.of());

    assertThat(parseScenario(YamlFiles.formatValue(scenario))).isEqualTo(scenario);
  }

  @Test
  void fullSizeIsPeakFaultsWithSeparateClientsAndAGatewayCrash() {
    Scenario fullSize =
        ScenarioReader.readFile(Path.of("../../scenarios/full-size.yaml"), Map.of());
    Scenario peakFaults =
        ScenarioReader.readFile(Path.of("../../scenarios/peak-faults.yaml"), Map.of());

    assertThat(fullSize.faults())
        .containsAll(peakFaults.faults())
        .anyMatch(fault -> fault.target().equals(List.of("random_gateway")));
    assertThat(fullSize)
        .usingRecursiveComparison()
        .ignoringFields(
            "description", "faults", "cluster.gatewayCount", "workload.clientPerAccount")
        .isEqualTo(peakFaults);
  }

  @Test
  void mergesMappingsAndReplacesLists() throws IOException {
    Files.writeString(
        directory.resolve("base.yaml"),
        "{workload: {rate: 7, timeoutMs: 5}, faults: [{action: kill, target: C0}]}");
    Path file =
        Files.writeString(
            directory.resolve("top.yaml"),
            "\uFEFFextends: base.yaml\r\nworkload: {rate: 9}\r\nfaults: []");

    Scenario scenario = ScenarioReader.readFile(file, Map.of("cluster.venueCount", "5"));

    assertThat(scenario.workload().rate()).isEqualTo(9);
    assertThat(scenario.workload().timeoutMs()).isEqualTo(5);
    assertThat(scenario.workload().accountCount()).isEqualTo(3_000);
    assertThat(scenario.cluster().venueCount()).isEqualTo(5);
    assertThat(scenario.faults()).isEmpty();
  }

  @Test
  void scalesFaultTimesButNotLengthsOrPeriods() throws IOException {
    Scenario scenario =
        parseScenario(
            "faults: [{action: pause, target: C0, atSeconds: 6, untilSeconds: 30, everySeconds: 5, durationMs: 30}]");

    FaultSpec fault = scenario.withDuration(600).faults().get(0);

    assertThat(fault.atSeconds()).isEqualTo(60);
    assertThat(fault.untilSeconds()).isEqualTo(300);
    assertThat(fault.everySeconds()).isEqualTo(5);
    assertThat(fault.durationMs()).containsExactly(30.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          workload: {rate: 10000}                                       | 96  | 16 | 24000
          workload: {rate: 300000}                                      | 192 | 32 | 720000
          {workload: {rate: 900000}, venues: {provisionedRate: 150000}} | 96  | 16 | 360000
          """)
  void derivesSessionsAndDepthFromRate(
      String yaml, int hotSessionCount, int coldSessionCount, double hotLegRate)
      throws IOException {
    List<VenueSettings> venues = createVenues(yaml);

    assertThat(venues.get(0).throttle().sessionCount()).isEqualTo(hotSessionCount);
    assertThat(venues.get(1).throttle().sessionCount()).isEqualTo(coldSessionCount);
    assertThat(venues.get(0).books().expectedLegsPerSecond()).isCloseTo(hotLegRate, within(1.0));
    assertThat(venues.get(1).books().expectedLegsPerSecond())
        .isCloseTo(hotLegRate / 0.6 * 0.4 / 39, within(1.0));
  }

  @Test
  void spreadsLatencyMediansAndAppliesOverrides() throws IOException {
    List<VenueSettings> venues =
        createVenues("venues: {overrides: {V05: {latency: {medianMs: 20}}}}");

    assertThat(Stream.of(0, 1, 20, 39).map(venue -> venues.get(venue).latency().medianMs()))
        .containsExactly(4.0, 2.0, 5.0, 8.0);
    assertThat(venues.get(5).latency()).isEqualTo(new VenueSettings.Latency(1, 20, 40));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          workload: {rat: 5}                                    | workload.rat: unknown field
          workload: {rate: fast}                                | workload.rate: "fast" is not a number
          workload: {rate: -5}                                  | rate -5 is outside
          workload:                                             | workload: the value is missing
          workload: {hotVenue: V40}                             | hotVenue "V40" is unknown
          venues: {overrides: {V99: {}}}                        | "V99" is unknown
          extends: test.yaml                                    | cycle
          extends: absent.yaml                                  | absent.yaml is not a file
          [1, 2]                                                | expected one mapping
          faults: [{target: C0}]                                | faults[0]: action is missing
          faults: [{action: kill}]                              | target is missing
          faults: [{action: kill, target: C3}]                  | target "C3" is unknown
          faults: [{action: kill, target: C0, atSeconds: 61}]   | atSeconds 61 is outside 0 to 60
          faults: [{action: kill, target: C0, everySeconds: 1}] | durationMs is missing
          faults: [{action: pause, target: C0, disk: old}]      | disk does not apply to action pause
          faults: [{action: clock_step, target: C0, stepMs: 1}] | needs a venue
          faults: [{action: kill, target: [C0, C1], disk: old}] | at most 1 of the coordinator nodes
          faults: [{action: kill, target: all_venues, disk: old}] | at most 1 venue
          faults: [{action: kill, target: G0}]                  | target "G0" is unknown
          faults: [{action: kill, target: all_gateways, disk: old}] | only the actions pause, kill, stop
          faults: [{action: partition, target: C0, peers: all_gateways}] | use clients
          faults: [{action: destroy, target: V01}]              | destroy needs a coordinator node
          faults: [{action: destroy, target: C0, everySeconds: 1}] | destroy, which cannot repeat
          faults: [{action: close, target: V01}, {action: close, target: V02}] | may have only one
          objectives: {minCommitRatio: 0.9, maxPauseMs: 100}    | maxResumeMs
          workload: {clientPerAccount: true, clientCount: 600}  | set accountCount instead
          """)
  void namesTheFieldOfBadInput(String yaml, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseScenario(yaml))
        .withMessageContaining(expectedMessage);
  }

  private List<VenueSettings> createVenues(String yaml) throws IOException {
    Scenario scenario = parseScenario(yaml);
    return scenario.venues().createSettings(scenario.cluster(), scenario.workload(), 1);
  }

  private Scenario parseScenario(String yaml) throws IOException {
    return ScenarioReader.readFile(
        Files.writeString(directory.resolve("test.yaml"), yaml), Map.of());
  }
}
