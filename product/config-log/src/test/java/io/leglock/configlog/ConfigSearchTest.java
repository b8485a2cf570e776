package io.leglock.configlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigActor;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.MarketStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigSearchTest {
  @ParameterizedTest
  @CsvSource({"5, 400", "180, 40"})
  void aNodeWithoutALeasePollsTheConfigLogLessOftenInALargeCluster(
      int nodeCount, int expectedPollCount) {
    ClusterConfig seed = SimulatedConfigCluster.SEED_CONFIG;
    List<ProcessConfig> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                node ->
                    new ProcessConfig(
                        "C" + node, "host" + node, 1, 2, 0, null, false, null, Map.of()))
            .toList();
    ConfigStore store =
        new ConfigStore(
            ConfigRecord.ofFile(seed.withPlacement(nodes, seed.shards())),
            unused -> {},
            MarketStore.createInMemory());
    List<Address> receivers = new ArrayList<>();
    ConfigActor actor =
        new ConfigActor(
            Address.ofCoordinator(4, 0),
            "",
            store,
            (receiver, message) -> receivers.add(receiver),
            new Random(1),
            new Metrics());

    for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs += 5) {
      actor.poll(TimeUnit.HOURS.toNanos(1) + TimeUnit.MILLISECONDS.toNanos(elapsedMs));
    }

    assertThat(receivers)
        .filteredOn(Address.ofCoordinator(0, 0)::equals)
        .hasSize(expectedPollCount);
  }
}
