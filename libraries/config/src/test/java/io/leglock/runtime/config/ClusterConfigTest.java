package io.leglock.runtime.config;

import static io.leglock.runtime.config.TestConfigs.TEXT;
import static io.leglock.runtime.config.TestConfigs.parseConfig;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.market.Markets;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterConfigTest {
  private final ClusterConfig config = parseConfig(TEXT);

  @Test
  void survivesRoundTrip() {
    assertThat(parseConfig(YamlFiles.formatValue(config))).isEqualTo(config);
  }

  @Test
  void acceptsByteOrderMarkAndWindowsLineEndings() {
    assertThat(parseConfig("\uFEFF" + TEXT.replace("\n", "\r\n"))).isEqualTo(config);
  }

  @Test
  void mergesVenueSettingsIntoDefaults() {
    String text = TEXT.replace("latency:", "throttle: {sessionCount: 9}, latency:");
    assertThat(parseConfig(text).getProcess("V00").getVenueConfig())
        .isEqualTo(
            new VenueConfig(
                new VenueConfig.Throttle(9, 500, VenueConfig.Overflow.REJECT),
                new VenueConfig.Clock(0, 0),
                false,
                null,
                0,
                Map.of("medianMs", 7),
                Map.of()));
  }

  @Test
  void buildsAccessPolicy() {
    AccessPolicy policy = config.toAccessPolicy(Markets.NUMBERED);
    assertThat(policy.findGrant("secret"))
        .isEqualTo(
            new Grant("desk", List.of(new AccountRange(7, 7), new AccountRange(100, 199)), false));
    assertThat(policy.getLimits(3).maxNotionalByCurrency())
        .isEqualTo(Map.of("USD", BigDecimal.valueOf(5_000)));
  }

  @Test
  void inheritsLimitsFromEnclosingRange() {
    String nested = TEXT + "  - {accounts: A0005-A0009, maxLegQuantity: 3}\n";
    AccessPolicy policy = parseConfig(nested).toAccessPolicy(Markets.NUMBERED);
    assertThat(policy.getLimits(7))
        .isEqualTo(
            new AccountLimits(
                new AccountRange(5, 9),
                BigDecimal.valueOf(3),
                Map.of("USD", BigDecimal.valueOf(5_000)),
                null,
                Long.MAX_VALUE));
    assertThat(policy.getLimits(10).maxLegQuantity()).isNull();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseConfig(nested + "  - {accounts: A0009-A0010}"))
        .withMessageContaining("A0005-A0009 and A0009-A0010 overlap");
  }

  @Test
  void neverLowersTheClusterVersionOrRemovesAGateway() {
    ClusterConfig current =
        parseConfig(
            TEXT
                + "clusterVersion: 7\ngateways: [{name: G0, host: localhost, port: 7500, httpPort: 7501}]");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> FixedSettings.validateChange(current, current.withClusterVersion(null)))
        .withMessageContaining("clusterVersion is missing: expected at least 7");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FixedSettings.validateChange(current, current.withGateways(List.of())))
        .withMessageContaining("size of gateways 0");
  }

  @Test
  void hasSafeDefaults() {
    assertThat(config.faultControl()).isFalse();
    assertThat(config.usesTls()).isFalse();
    assertThat(parseConfig(TEXT.replace("localhost", "coordinator.example")).usesTls()).isTrue();
    assertThat(parseConfig(TEXT.replace("localhost", "127.0.0.1.example")).usesTls()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      formatVersion: 1 | formatVersion: 2 | formatVersion 2 is unsupported
      revision: 5 | clusterVersion: 8 | clusterVersion is 8, but this release supports 7
      accounts: [A0007, | gateway: true, accounts: [A0007, | expected a gateway's token to be no admin
      laneCount: 2 | laneCount: 0 | laneCount 0 is outside 1 to 64
      laneCount: 2 | laneCount: two | laneCount: "two" is not an integer
      laneCount: 2 | laneCount: 2.5 | laneCount: "2.5" is not an integer
      laneCount: 2 | laneCuont: 2 | laneCuont: unknown field
      laneCount: 2 | revision: 6 | revision
      laneCount: 2 | laneCount: [2] | laneCount: expected an integer
      clusterId: test | clusterId: | clusterId: the value is missing
      clusterId: test | #clusterId: test | clusterId is missing
      Notional: 5000 | Notional: null | maxGroupNotional: the value is missing
      clusterId: test | clusterId: a: b | line 2
      port: 7403 | port: 70000 | coordinators[1]: port 70000 is outside 1 to 65535
      port: 7406 | port: 7401 | port 7401 on 127.0.0.1 is assigned to both C0 and V00
      name: C1 | name: C2 | coordinators[1].name is "C2": expected C1
      host: localhost | host: a/b | host "a/b" is neither
      , nodes: [C1] | , nodes: [C9] | shards[1] names the node "C9"
      , nodes: [C1] | , nodes: [C1, C1] | shards[1]: nodes entry C1 appears more than once
      , nodes: [C1] | , nodes: [null] | /shards/1/nodes/0: the value is missing
      latency: {medianMs: 7} | highLoad: 7 | highLoad: "7" is not true or false
      latency: | throtle: | throtle: unknown field
      latency: {medianMs: 7} | throttle: {sessionCount: 1, windowLimit: 39} | V00: throttle.sessionCount 1 and windowLimit 39 leave
      A0007 | A3000 | accounts "A3000" is outside A0000 to A2999
      A0007 | A0009-A0007 | accounts "A0009-A0007" is an empty range
      Notional: 5000 | Notional: -1 | limits[0]: maxGroupNotional -1 is not positive
      """)
  void namesInvalidFieldAndValue(String valid, String invalid, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseConfig(TEXT.replace(valid, invalid)))
        .withMessageStartingWith("cluster.yaml: ")
        .withMessageContaining(expectedMessage)
        .withMessageNotContaining("\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "text", "[1]"})
  void rejectsDocumentThatIsNotAMapping(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseConfig(text))
        .withMessageContaining("cluster.yaml");
  }
}
