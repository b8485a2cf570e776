package io.leglock.harness.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.leglock.harness.scenario.Scenario;
import io.leglock.harness.scenario.ScenarioReader;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadPlanTest {
  private static final String TRACE_LINE =
      """
      {%s "id": "%s", "account": "A0007", "legs": [\
      {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 10, "limitPrice": "100.25"},\
      {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 10, "limitPrice": "99.75"}]}
      """;

  @TempDir Path directory;

  @Test
  void dividesTheRateAmongTheConfiguredClients() {
    Scenario scenario = readScenario(Map.of("warmUpSeconds", "0", "workload.clientCount", "299"));
    LoadPlan plan = new LoadPlan(scenario, null, 1, 3);

    assertThat(plan.getThreadCount()).isEqualTo(12);
    assertThat(listClients(plan))
        .containsExactlyElementsOf(IntStream.range(100, 200).boxed().toList());
    assertThat(listArrivals(plan).size()).isCloseTo(50_000, withinPercentage(2));
  }

  @Test
  void givesEachAccountToOneThreadAndBalancesTheThreads() {
    Scenario scenario =
        readScenario(
            Map.of(
                "warmUpSeconds",
                "0",
                "workload.clientPerAccount",
                "true",
                "workload.threadCount",
                "3"));
    List<Integer> clients = new ArrayList<>();
    for (int share = 0; share < 2; share++) {
      LoadPlan plan = new LoadPlan(scenario, null, share, 2);
      clients.addAll(listClients(plan));
      for (int thread : plan.streamThreads().toArray()) {
        List<Integer> accounts = new ArrayList<>();
        plan.createPhases(thread, plan.createRandom(thread))
            .get(0)
            .forEachRemaining(arrival -> accounts.add(arrival.group().id().account()));
        assertThat(accounts.size()).isCloseTo(25_000, withinPercentage(3));
        assertThat(Set.copyOf(accounts))
            .isSubsetOf(IntStream.of(plan.listClients(thread)).boxed().toList());
      }
    }

    assertThat(clients).hasSize(3_000).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void drawsTheReferenceWorkload(String clientPerAccount) {
    List<Group> groups =
        listGroups(
            readScenario(
                Map.of("warmUpSeconds", "0", "workload.clientPerAccount", clientPerAccount)));
    List<Leg> legs = groups.stream().flatMap(group -> group.legs().stream()).toList();

    assertThat(groups.size()).isCloseTo(150_000, withinPercentage(1));
    assertThat(groups.stream().map(group -> group.id().text()).distinct().count())
        .isEqualTo(groups.size());
    assertThat(groups.get(0).id().text()).matches("[0-9a-f-]{36}");
    assertThat(groups).allMatch(group -> group.listVenues().size() >= 2);
    assertThat(groups.stream().mapToInt(group -> group.listVenues().size()).average().orElseThrow())
        .isCloseTo(2.55, within(0.01));
    assertFraction(groups, group -> group.legs().size() == 6, 0.2);
    assertFraction(groups, group -> group.id().account() == 0, 1 / computeHarmonicNumber(3_000));
    assertFraction(legs, leg -> leg.venue() == 0, 0.6);
    assertFraction(legs, leg -> leg.venue() > 36, 0.4 * 3 / 39);
    assertFraction(
        legs, leg -> leg.symbol() < 10, computeHarmonicNumber(10) / computeHarmonicNumber(1_000));
    assertFraction(legs, leg -> leg.quantity() > 40, Math.pow(10 / 40.5, 1.5));
    assertFraction(legs, leg -> leg.side() == Side.BUY, 0.5);
    assertThat(legs)
        .allMatch(leg -> leg.quantity() >= 10 && leg.quantity() <= 1_000)
        .allMatch(LoadPlanTest::isMarketable);
  }

  @Test
  void spacesArrivalsExponentially() {
    List<Arrival> arrivals =
        listArrivals(
            new LoadPlan(
                readScenario(Map.of("warmUpSeconds", "0", "workload.rate", "50000")), null, 0, 1));
    List<Long> gapsNs =
        IntStream.range(1, arrivals.size())
            .mapToObj(index -> arrivals.get(index).offsetNs() - arrivals.get(index - 1).offsetNs())
            .toList();

    assertFraction(gapsNs, gapNs -> gapNs > 20_000, Math.exp(-1));
    assertFraction(gapsNs, gapNs -> gapNs > 40_000, Math.exp(-2));
  }

  @Test
  void rampsDuringWarmUpAndAppliesBursts() {
    Scenario scenario =
        readScenario(
            Map.of(
                "warmUpSeconds", "1",
                "workload.rate", "20000",
                "workload.bursts", "{everySeconds: 1, durationMs: 500, rateFactor: 4}"));
    List<Arrival> arrivals = listArrivals(new LoadPlan(scenario, null, 0, 1));

    assertThat(arrivals.size()).isCloseTo(60_000, withinPercentage(2));
    assertFraction(arrivals, arrival -> arrival.offsetNs() < 0, 1.0 / 6);
    assertFraction(arrivals, arrival -> arrival.offsetNs() >= 500_000_000, 4.0 / 6);
  }

  @Test
  void putsEachLegOfWideGroupsOnAnotherVenue() {
    Scenario wide =
        ScenarioReader.readFile(
            Path.of("../../scenarios/wide.yaml"), Map.of("workload.rate", "100"));

    assertThat(listGroups(wide))
        .isNotEmpty()
        .allMatch(
            group -> group.legs().size() >= 4 && group.listVenues().size() == group.legs().size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void addsDoomedGroupsOfOneAccount(String clientPerAccount) {
    List<Group> groups =
        listGroups(
            readScenario(
                Map.of(
                    "workload.rate",
                    "1000",
                    "workload.threadCount",
                    clientPerAccount.equals("true") ? "3" : "1",
                    "workload.clientPerAccount",
                    clientPerAccount,
                    "workload.extraAccounts",
                    "[{account: A2999, rateFactor: 1, doomed: true}]")));

    assertFraction(
        groups, group -> group.id().account() == 2_999 && !isMarketable(group.legs().get(0)), 0.5);
  }

  @Test
  void givesEachSeedAndShareItsOwnRepeatableGroups() {
    List<String> ids = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      Scenario scenario =
          readScenario(
              Map.of(
                  "warmUpSeconds",
                  "0",
                  "workload.rate",
                  "10000",
                  "seed",
                  Integer.toString(index / 2)));
      LoadPlan plan = new LoadPlan(scenario, null, index % 2, 2);
      List<Arrival> arrivals = listArrivals(plan);
      assertThat(listArrivals(plan)).isEqualTo(arrivals);
      arrivals.forEach(arrival -> ids.add(arrival.group().id().text()));
    }

    assertThat(ids.stream().distinct().count())
        .isEqualTo(ids.size())
        .isCloseTo(20_000, withinPercentage(3));
  }

  @Test
  void replaysTraceInTimeOrder() throws IOException {
    Scenario scenario = readScenario(Map.of("warmUpSeconds", "0", "workload.rate", "10"));
    String text =
        "\uFEFF"
            + formatTraceLine("\"atMicros\": 900,", "b")
            + "\r\n"
            + formatTraceLine("\"atMicros\": 5,", "a")
            + formatTraceLine("\"atMicros\": 950,", "a");
    Trace trace = Trace.readFile(Files.writeString(directory.resolve("trace"), text), scenario);

    assertThat(listArrivals(new LoadPlan(scenario, trace, 0, 1)))
        .extracting(arrival -> arrival.group().id().text() + "@" + arrival.offsetNs())
        .containsExactly("a@5000", "b@900000", "a@950000");
  }

  @Test
  void namesTheLineOfBadTraceInput() throws IOException {
    Path file = Files.writeString(directory.resolve("trace"), "\n" + formatTraceLine("", "a"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Trace.readFile(file, readScenario(Map.of())))
        .withMessageContaining("line 2: atMicros is missing");
  }

  private static String formatTraceLine(String timeField, String id) {
    return TRACE_LINE.formatted(timeField, id);
  }

  private static boolean isMarketable(Leg leg) {
    return leg.limitTicks() == (leg.side() == Side.BUY ? 10_025 : 9_975);
  }

  private static double computeHarmonicNumber(int count) {
    return IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
  }

  private static <T> void assertFraction(List<T> values, Predicate<T> condition, double expected) {
    assertThat((double) values.stream().filter(condition).count() / values.size())
        .isCloseTo(expected, withinPercentage(3));
  }

  private static Scenario readScenario(Map<String, String> overrides) {
    return ScenarioReader.readBuiltIn("peak.yaml", overrides).withDuration(1);
  }

  private static List<Integer> listClients(LoadPlan plan) {
    return plan.streamThreads()
        .flatMap(thread -> IntStream.of(plan.listClients(thread)))
        .sorted()
        .boxed()
        .toList();
  }

  private static List<Group> listGroups(Scenario scenario) {
    return listArrivals(new LoadPlan(scenario, null, 0, 1)).stream().map(Arrival::group).toList();
  }

  private static List<Arrival> listArrivals(LoadPlan plan) {
    List<Arrival> arrivals = new ArrayList<>();
    for (int thread = 0; thread < plan.getThreadCount(); thread++) {
      int client = plan.shareIndex() * plan.getThreadCount() + thread;
      plan.createPhases(client, plan.createRandom(client))
          .forEach(phase -> phase.forEachRemaining(arrivals::add));
    }
    return arrivals;
  }
}
