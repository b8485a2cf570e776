package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private final Queue<Runnable> lookups = new ArrayDeque<>();
  private final Queue<InetAddress> answers = new ArrayDeque<>();
  private final HostResolver resolver = new HostResolver(this::findAddress, lookups::add);

  @Test
  void knownAddressOutlastsBlockedAndFailedLookupsUntilItChanges() throws Exception {
    InetAddress first = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    InetAddress second = InetAddress.getByAddress(new byte[] {127, 0, 0, 3});
    answers.add(first);
    resolver.prefetchHost("alpha.test");
    lookups.remove().run();

    assertThat(resolver.resolveHost("alpha.test")).isCompletedWithValue(first);
    assertThat(resolver.resolveHost("alpha.test")).isCompletedWithValue(first);
    assertThat(lookups).hasSize(1);
    lookups.remove().run();
    assertThat(resolver.resolveHost("alpha.test")).isCompletedWithValue(first);

    answers.add(second);
    lookups.remove().run();
    assertThat(resolver.resolveHost("alpha.test")).isCompletedWithValue(second);
  }

  private InetAddress findAddress(String host) throws UnknownHostException {
    if (answers.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return answers.remove();
  }
}
