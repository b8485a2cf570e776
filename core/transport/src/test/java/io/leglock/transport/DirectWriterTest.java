package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.client.Hello;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectWriterTest {
  private static final String TEXT = "x".repeat(10_007);
  private static final int BACKLOG_BYTES = 100_000;

  @RegisterExtension final TestHosts hosts = new TestHosts();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void smallWritesStayInOrderAcrossAFullSocket(boolean usesTls, @TempDir Path directory)
      throws Exception {
    TestAuthority authority = new TestAuthority(directory);
    RecordingActor lane =
        hosts.startHost(
            hosts
                .createSettings(C0)
                .withTls(usesTls ? authority.issueCredentials("C0", authority.caFile) : null));
    RecordingActor client =
        hosts.startHost(
            HostSettings.forClient(List.of(hosts.getEndpoint(C0)))
                .withTls(usesTls ? TlsSettings.forClient(authority.caFile) : null));
    Address address = client.host.getSeedAddresses().get(0);
    client.sendMessage(address, new Hello(0, TEXT, 0));
    takeNext(lane.deliveries);

    CompletableFuture<Boolean> release = new CompletableFuture<>();
    lane.host.execute(release::join);
    int sentCount;
    try {
      sentCount =
          CompletableFuture.supplyAsync(() -> fillSocket(client.host, address), client.host).join();
    } finally {
      release.complete(true);
    }

    for (int requestId = 1; requestId <= sentCount + 1; requestId++) {
      if (requestId > sentCount) {
        client.sendMessage(address, new Hello(requestId, TEXT, 0));
      }
      assertThat(takeNext(lane.deliveries).message()).isEqualTo(new Hello(requestId, TEXT, 0));
    }
  }

  /** Writes each message alone, and returns their count. */
  private static int fillSocket(ActorHost host, Address address) {
    host.router.stopPacing();
    int count = 0;
    while (host.getBacklogBytes(address) < BACKLOG_BYTES && count < 100_000) {
      host.send(address, new Hello(++count, TEXT, 0));
      host.router.flushOutput(ActorHost.getNowNs());
    }
    return count;
  }
}
