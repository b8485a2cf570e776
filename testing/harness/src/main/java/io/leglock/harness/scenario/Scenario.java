package io.leglock.harness.scenario;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.operations.MarketsFileReader;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.Markets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster, its load and its faults. docs/scenarios.md describes each field.
 *
 * @param durationSeconds the measured period, from whose start all fault times count
 * @param markets the content of a markets file, which names the first venues and adds to the
 *     numbered market
 * @param warmUpSeconds the load before the measured period, which is audited but not scored
 */
public record Scenario(
    String description,
    long seed,
    double durationSeconds,
    double warmUpSeconds,
    ClusterSize cluster,
    VenueProfile venues,
    Workload workload,
    List<FaultSpec> faults,
    @Nullable ChaosSpec chaos,
    @Nullable ObjectNode markets,
    @Nullable Baskets baskets,
    @Nullable Objectives objectives) {
  static final double MAX_SECONDS = 7 * 86_400;

  public Scenario {
    requireRange("durationSeconds", durationSeconds, 0.1, MAX_SECONDS);
    requireRange("warmUpSeconds", warmUpSeconds, 0, MAX_SECONDS);
    workload.validateVenueCount(cluster.venueCount());
    venues.createSettings(cluster, workload, seed);
    ScenarioChecks.validateFaults(cluster, warmUpSeconds, durationSeconds, faults, chaos);
    if (workload.clientPerAccount() && (markets != null || baskets != null)) {
      throw new IllegalArgumentException(
          "workload.clientPerAccount needs the numbered accounts alone: remove markets and baskets");
    }
    Markets initialMarkets = createMarkets(cluster, workload, markets);
    if (baskets != null) {
      baskets.resolveGroups(initialMarkets);
    }
  }

  /** Scales the start and end time of each fault. Lengths and periods stay as they are. */
  public Scenario withDuration(double seconds) {
    requireRange("durationSeconds", seconds, 0.1, MAX_SECONDS);
    List<FaultSpec> scaled =
        faults.stream().map(fault -> fault.scaleTimes(seconds / durationSeconds)).toList();
    return new Scenario(
        description,
        seed,
        seconds,
        warmUpSeconds,
        cluster,
        venues,
        workload,
        scaled,
        chaos,
        markets,
        baskets,
        objectives);
  }

  public Markets createMarkets() {
    return createMarkets(cluster, workload, markets);
  }

  private static Markets createMarkets(
      ClusterSize cluster, Workload workload, @Nullable ObjectNode markets) {
    Catalog catalog =
        new Catalog(cluster.venueCount(), workload.symbolCount(), workload.accountCount());
    return markets == null
        ? Markets.of(catalog, Map.of())
        : MarketsFileReader.readText("markets", markets.toString(), catalog).createMarkets(catalog);
  }

  /** Returns how many of the latest groups the load generator must keep for retry storms. */
  public int getMaxStormGroupCount() {
    return streamAllFaults().mapToInt(FaultSpec::groupCount).max().orElse(0);
  }

  /** Returns the longest {@code lockTtlMs} that a fault sets, or 0. */
  public int getMaxTemporaryTtlMs() {
    return streamAllFaults()
        .mapToInt(
            fault -> fault.settings().get("lockTtlMs") instanceof Number ttl ? ttl.intValue() : 0)
        .reduce(0, Math::max);
  }

  public boolean hasAction(FaultSpec.Action action) {
    return streamAllFaults().anyMatch(fault -> fault.action() == action);
  }

  private Stream<FaultSpec> streamAllFaults() {
    return Stream.concat(faults.stream(), chaos == null ? Stream.empty() : chaos.faults().stream());
  }
}
