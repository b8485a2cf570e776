package io.leglock.runtime.warmup;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import io.leglock.transport.TlsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the code of sockets, TLS and framing on a throwaway host that sends messages to itself. It
 * listens on a free loopback port, under a cluster ID that no real peer has.
 */
public final class SocketWarmUp implements AutoCloseable {
  private static final String CLUSTER_ID = "warm-up";
  private static final int MESSAGES_PER_WRITE = 4;

  private final Semaphore finishedRounds = new Semaphore(0);
  private final Address self;
  private final ActorHost host;
  private final Echo echo = new Echo();

  /** {@code self} is a venue or a node's first lane, and {@code tls} has its certificate. */
  public SocketWarmUp(Address self, @Nullable TlsSettings tls) throws IOException {
    this.self = self;
    List<Endpoint> endpoints = Collections.nCopies(self.index() + 1, findFreeEndpoint());
    Topology topology =
        new Topology(
            /* version= */ 1,
            new Catalog(endpoints.size(), 1, 1),
            /* laneCount= */ 1,
            endpoints,
            endpoints,
            List.of(new ShardPlacement(List.of(0), List.of(0))));
    HostSettings settings =
        HostSettings.forNode(CLUSTER_ID, self, topology).withTls(tls).withUnixSockets();
    // After a failure the host sends nothing more, so the round times out.
    host = new ActorHost(settings, new Metrics(), failure -> {});
    host.start(nowNs -> echo);
  }

  /** Writes and reads {@code writeCount} times, and returns whether that ended in time. */
  public boolean runRound(int writeCount, long timeoutNs) throws InterruptedException {
    host.execute(() -> echo.startRound(writeCount));
    return finishedRounds.tryAcquire(timeoutNs, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    host.close();
  }

  private static Endpoint findFreeEndpoint() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket socket = new ServerSocket(0, /* backlog= */ 1, loopback)) {
      return new Endpoint(loopback.getHostAddress(), socket.getLocalPort());
    }
  }

  /** Sends each message that it receives again, until the round ends. */
  private final class Echo implements Actor {
    private final Message firstMessage =
        new EncodedMessage()
            .wrap(
                MessageType.RESOLVED,
                0,
                new Encoder().write(new Resolved(0, 0, Verdict.COMMIT, 0)));
    private int remainingCount;

    void startRound(int writeCount) {
      remainingCount = writeCount * MESSAGES_PER_WRITE;
      for (int index = 0; index < MESSAGES_PER_WRITE; index++) {
        host.send(self, firstMessage);
      }
    }

    @Override
    public boolean acceptsEncodedMessages() {
      return true;
    }

    @Override
    public void onMessage(Address sender, Message message, long nowNs) {
      if (--remainingCount >= MESSAGES_PER_WRITE) {
        host.send(self, message);
      } else if (remainingCount == 0) {
        finishedRounds.release();
      }
    }

    @Override
    public void onDisconnect(Address peer, long nowNs) {}

    @Override
    public long poll(long nowNs) {
      return NO_DEADLINE;
    }
  }
}
