package io.leglock.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatewayWarmUpTest {
  @Test
  void forwardsGroupsAndPushesTheirOutcomes() {
    assertThat(GatewayWarmUp.warmUpGateway()).isTrue();
  }
}
