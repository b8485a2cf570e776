package io.leglock.runtime.tcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.Test;

/** An event loop that is behind must not make more work for itself. */
class OverloadedLoopTest {
  private static final int SOCKET_COUNT = 2_000;

  @Test
  void keepsAConnectionWhoseTlsHandshakeTakesOverTenSeconds() throws Exception {
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(null, null);
    SslContext tls = SslContextBuilder.forServer(keys).sslProvider(SslProvider.JDK).build();
    try (TcpServer server = new TcpServer("test", 1)) {
      server.bindPort(
          new Endpoint("127.0.0.1", 0), () -> tls, 16, new Metrics(), (channel, usage) -> {});
      try (Socket client = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        client.setSoTimeout(12_000);

        assertThatThrownBy(client.getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void slowDatingOfSocketsLeavesTimeToReadThem() throws Exception {
    EventExecutor eventLoop = new DefaultEventExecutor();
    AtomicInteger datingCount = new AtomicInteger();
    long startNs = System.nanoTime();
    InputDelay inputDelay = new InputDelay(eventLoop, /* isEnabled= */ true);
    eventLoop.execute(
        () -> {
          for (int index = 0; index < SOCKET_COUNT; index++) {
            inputDelay.addSocket(
                arrivalNs -> {
                  datingCount.incrementAndGet();
                  LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(30));
                });
          }
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        });
    Thread.sleep(3_000);
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();

    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    assertThat(datingCount.get() / SOCKET_COUNT).isLessThanOrEqualTo((int) (1 + elapsedMs / 400));
  }
}
