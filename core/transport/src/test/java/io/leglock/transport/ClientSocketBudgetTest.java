package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ClientSocketBudgetTest {
  @Test
  void admitsAgainAfterChannelsClose() {
    ClientSocketBudget budget = new ClientSocketBudget(1);
    EmbeddedChannel admitted = new EmbeddedChannel();
    EmbeddedChannel refused = new EmbeddedChannel();
    budget.countChannel(admitted);
    assertThat(budget.isExceeded()).isFalse();
    budget.countChannel(refused);
    assertThat(budget.isExceeded()).isTrue();

    refused.finish();
    assertThat(budget.isExceeded()).isFalse();
  }
}
