package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.metrics.Metrics;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientQuotasTest {
  private static final long MIB = 1 << 20;

  private final ClientQuotas quotas = new ClientQuotas(20 * MIB);

  @Test
  void tokenOverItsLimitLosesItsLargestConnectionRatherThanItsLatest() {
    Channel other = openChannel("other", 9);
    Channel largest = openChannel("desk", 6);
    Channel smaller = openChannel("desk", 4);
    assertThat(largest.isOpen()).isTrue();
    Channel latest = openChannel("desk", 1);
    assertThat(List.of(other, largest, smaller, latest))
        .filteredOn(Channel::isOpen)
        .containsExactly(other, smaller, latest);
  }

  @Test
  void processOverItsLimitEvictsFromTheLargestToken() {
    openChannel("closed", 10).close().syncUninterruptibly();
    Channel evicted = openChannel("largest", 5);
    List<Channel> others =
        List.of(openChannel("largest", 4), openChannel("b", 8), openChannel("c", 4));
    assertThat(evicted.isOpen()).isFalse();
    assertThat(others).allMatch(Channel::isOpen);
  }

  @Test
  void connectionLimitEvictsOnlyConnectionsWithoutAToken() {
    Channel other = openChannel("other", 1);
    Channel oldest = openChannel("", 0);
    Channel latest = openChannel("", 0);
    quotas.evictAnonymousConnection(channel -> true);
    assertThat(List.of(other, oldest, latest))
        .filteredOn(Channel::isOpen)
        .containsExactly(other, latest);

    quotas.evictAnonymousConnection(channel -> true);
    quotas.evictAnonymousConnection(channel -> true);
    assertThat(List.of(other, latest)).filteredOn(Channel::isOpen).containsExactly(other);
  }

  private Channel openChannel(String tokenName, int heldMib) {
    Channel channel = new EmbeddedChannel();
    ClientQuotas.ConnectionUsage usage = quotas.addConnection(channel, new Metrics());
    usage.setTokenName(tokenName);
    usage.setByteCount(heldMib * MIB);
    return channel;
  }
}
