package io.leglock.configlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.LimitConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.TestConfigs;
import io.leglock.runtime.config.TokenConfig;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConfigDiffTest {
  @Test
  void namesEachChangedTokenAndLimitWithoutAHash() {
    ClusterConfig base = TestConfigs.parseConfig(TestConfigs.TEXT);
    ClusterConfig current =
        base.withTokens(List.of(createToken("kept", "a"), createToken("old", "b")))
            .withLimits(List.of(createLimit(5)));
    ClusterConfig next =
        base.withTokens(List.of(createToken("new", "c"), createToken("kept", "d")))
            .withLimits(List.of(createLimit(9_000)));

    assertThat(ConfigDiff.describeChanges(current, next, List.of("Venue CME: added")).split("; "))
        .containsExactly(
            "limits.A0001.maxLegQuantity: 5 -> 9000",
            "tokens.kept.sha256: replaced",
            "tokens.new: none -> {\"accounts\":[\"A0001\"],\"admin\":false}",
            "tokens.old: {\"accounts\":[\"A0001\"],\"admin\":false} -> none",
            "Venue CME: added");
  }

  @Test
  void describesOnlyTheFieldsOfTheFile() {
    ClusterConfig current = TestConfigs.parseConfig(TestConfigs.TEXT);
    ProcessConfig gateway =
        new ProcessConfig("G0", "localhost", 1, 2, 0, null, false, null, Map.of());

    assertThat(
            ConfigDiff.describeChanges(
                    current,
                    current.withGateways(List.of(gateway)).withClusterVersion(7),
                    List.of())
                .split("; "))
        .containsExactly(
            "clusterVersion: none -> 7",
            "gateways.G0: none -> {\"host\":\"localhost\",\"port\":1,\"httpPort\":2}");
  }

  private static TokenConfig createToken(String name, String hashDigit) {
    return new TokenConfig(name, hashDigit.repeat(64), List.of("A0001"), false);
  }

  private static LimitConfig createLimit(long maxLegQuantity) {
    return new LimitConfig("A0001", BigDecimal.valueOf(maxLegQuantity), null, null, Map.of(), null);
  }
}
