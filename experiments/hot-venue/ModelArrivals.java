package io.leglock.harness.load;

import io.leglock.harness.scenario.Scenario;
import io.leglock.protocol.group.Group;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;

/** Gives the model the load generator's package-private arrival process. */
public final class ModelArrivals {
  /** Passes each group and its offset from the start of the measured period to {@code consumer}. */
  public static void generateArrivals(
      Scenario scenario, long warmUpNs, long endOffsetNs, ObjLongConsumer<Group> consumer) {
    int venueCount = scenario.cluster().venueCount();
    SplittableRandom random = new SplittableRandom(scenario.seed());
    new PoissonArrivals(scenario.workload(), venueCount, 1, warmUpNs, endOffsetNs, random)
        .forEachRemaining(arrival -> consumer.accept(arrival.group(), arrival.offsetNs()));
  }
}
