package io.leglock.configlog;

import static io.leglock.configlog.SimulatedConfigCluster.ADMIN_TOKEN;
import static io.leglock.configlog.SimulatedConfigCluster.SEED_CONFIG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leglock.protocol.message.ConfigMessage;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.TokenConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.runtime.config.replication.MarketStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A large config or a long history stops no process. */
class ConfigSizeTest {
  private final SimulatedConfigCluster cluster = new SimulatedConfigCluster(1);

  @BeforeEach
  void electLeader() {
    cluster.advanceTime(2_000);
  }

  @Test
  void commitsAConfigAboveTheDefaultLimitOfTheParser() {
    cluster.commitChange(config -> addTokens(config, 20_000));

    assertThat(cluster.nodes[0].store.getRecord().formatText().length()).isGreaterThan(3 << 20);
    assertThat(cluster.nodes).allMatch(node -> node.getRevision() == 6);
  }

  @Test
  void rejectsAConfigAboveTheMaximumSize() {
    assertThatThrownBy(() -> cluster.commitChange(config -> addTokens(config, 30_000)))
        .hasMessageContaining("expected at most 4194304");
  }

  @Test
  void validatesAChangeOnTheThreadOfTheRequest() {
    byte[] body = YamlFiles.formatValue(SEED_CONFIG.withTokens(List.of())).getBytes(UTF_8);
    List<Throwable> errors = new ArrayList<>();
    for (SimulatedConfigCluster.Node node : cluster.nodes) {
      ConfigRoutes routes =
          new ConfigRoutes(
              node.store, node.server.log, node.shards, task -> new Thread(task).start());
      errors.add(
          catchThrowable(
              () ->
                  routes
                      .listHandlers()
                      .get(ConfigRoutes.CHANGE_PATH)
                      .handleRequest(ADMIN_TOKEN, body)));
    }

    assertThat(errors)
        .anySatisfy(
            error ->
                assertThat(error)
                    .hasMessageContaining("revokes its own token")
                    .hasStackTraceContaining("validatesAChangeOnTheThreadOfTheRequest"));
  }

  @Test
  void venueCatchesUpWithALongHistoryInOneFrame() {
    ConfigRecord first = cluster.nodes[0].store.getRecord();
    List<ConfigChange> history = new ArrayList<>(first.history());
    long lastRevision = 200_000;
    for (long revision = SEED_CONFIG.revision() + 1; revision <= lastRevision; revision++) {
      history.add(
          new ConfigChange(
              revision, "0".repeat(58) + revision, "operator", "2027-01-01T00:00:00.001Z", ""));
    }
    ConfigRecord last =
        new ConfigRecord(
            0, first.initialLogNodes(), SEED_CONFIG.withRevision(lastRevision), history);
    // Without a quorum, the test spends no time on the log.
    Arrays.setAll(cluster.sides, node -> node);
    cluster.startNodes(cluster.copyDisks().stream().map(disk -> disk.withRecord(last)).toList());
    cluster.advanceTime(1_000);

    assertThat(cluster.externalMessages)
        .extracting(message -> ((ConfigMessage) message).payload().length)
        .allMatch(byteCount -> byteCount < 16 << 20);
    assertThat(cluster.venue.getRevision()).isEqualTo(lastRevision);
  }

  @Test
  void compactsAFullHistoryAndStillKnowsEveryAncestor() {
    ConfigRecord first = cluster.nodes[0].store.getRecord();
    List<ConfigChange> history = new ArrayList<>(first.history());
    long lastRevision = 150_000;
    String description = "x".repeat(260);
    for (long revision = SEED_CONFIG.revision() + 1; revision <= lastRevision; revision++) {
      history.add(
          new ConfigChange(revision, "0".repeat(58) + revision, "operator", "time", description));
    }
    ConfigRecord full =
        new ConfigRecord(
            0, first.initialLogNodes(), SEED_CONFIG.withRevision(lastRevision), history);
    ChangeValidator validator =
        new ChangeValidator(
            full,
            cluster.nodes[0].store.getMarkets(),
            MarketStore.createInMemory(),
            OptionalInt.empty(),
            Optional.empty(),
            "operator",
            Instant.EPOCH);

    byte[] entry = validator.createEntry(ADMIN_TOKEN, addTokens(full.config(), 1));

    assertThat(entry.length).isLessThan(40 << 20);
    ConfigRecord next = ConfigEntry.decodeBytes(entry).parseRecord(List.of());
    assertThat(next.history().get(next.history().size() - 2).description()).isEqualTo(description);
    for (int index : List.of(0, 1, 60_000, history.size() - 1)) {
      ConfigChange change = history.get(index);
      assertThat(next.containsVersion(new ConfigVersion(true, change.revision(), change.hash())))
          .isTrue();
    }
    assertThat(next.containsVersion(new ConfigVersion(true, 60_000, "another"))).isFalse();
  }

  private static ClusterConfig addTokens(ClusterConfig config, int tokenCount) {
    List<TokenConfig> tokens = new ArrayList<>(config.tokens());
    for (int index = 0; index < tokenCount; index++) {
      String hash = "%064x".formatted(index);
      tokens.add(new TokenConfig(hash, hash, List.of("A0001"), false));
    }
    return config.withTokens(tokens);
  }
}
