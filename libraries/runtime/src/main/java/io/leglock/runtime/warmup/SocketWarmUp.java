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
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import io.leglock.transport.Listener;
import io.leglock.transport.TlsSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the code of sockets, TLS and framing on throwaway hosts that exchange messages. They use a
 * free loopback port, and a cluster ID that no real peer has.
 */
public final class SocketWarmUp implements AutoCloseable {
  private static final String CLUSTER_ID = "warm-up";
  private static final int MESSAGES_PER_WRITE = 4;

  private final Semaphore finishedRounds = new Semaphore(0);
  private final ActorHost sender;
  private final Address receiver;
  private final Message message;
  private final Runnable receiverCloser;
  private int remainingCount;

  private SocketWarmUp(
      ActorHost sender, Address receiver, Message message, Runnable receiverCloser) {
    this.sender = sender;
    this.receiver = receiver;
    this.message = message;
    this.receiverCloser = receiverCloser;
    sender.start(
        nowNs -> new MessageListener(message instanceof EncodedMessage, peer -> continueRound()));
  }

  /**
   * Opens a host that sends to itself. {@code self} is a venue or a node's first lane, and {@code
   * tls} has its certificate.
   */
  public static SocketWarmUp openForNode(Address self, @Nullable TlsSettings tls)
      throws IOException {
    List<Endpoint> endpoints = Collections.nCopies(self.index() + 1, findFreeEndpoint());
    Topology topology =
        new Topology(
            /* version= */ 1,
            new Catalog(endpoints.size(), 1, 1),
            /* laneCount= */ 1,
            endpoints,
            endpoints,
            List.of(new ShardPlacement(List.of(0), List.of(0))));
    Encoder body = new Encoder().write(new Resolved(0, 0, Verdict.COMMIT, 0));
    return new SocketWarmUp(
        createHost(HostSettings.forNode(CLUSTER_ID, self, topology), tls),
        self,
        new EncodedMessage().wrap(MessageType.RESOLVED, 0, body),
        () -> {});
  }

  /** Opens a client, and a gateway that rejects its requests. {@code tls} has its certificate. */
  public static SocketWarmUp openForGateway(int gatewayIndex, @Nullable TlsSettings tls)
      throws IOException {
    List<Endpoint> seeds = List.of(findFreeEndpoint());
    ActorHost gateway = createHost(HostSettings.forGateway(CLUSTER_ID, gatewayIndex, seeds), tls);
    Message rejection = new Rejection(0, ErrorCode.UNAUTHENTICATED, CLUSTER_ID);
    gateway.start(
        nowNs ->
            new MessageListener(
                /* acceptsEncodedMessages= */ false, peer -> gateway.send(peer, rejection)));
    Listener listener;
    try {
      listener = Listener.openForGateway(seeds.get(0), List.of(gateway));
    } catch (UncheckedIOException e) {
      gateway.close();
      throw e;
    }
    ActorHost client = createHost(HostSettings.forClient(seeds), tls);
    return new SocketWarmUp(
        client,
        client.getSeedAddresses().get(0),
        new Hello(0, CLUSTER_ID, 0),
        () -> {
          listener.close();
          gateway.close();
        });
  }

  /** Starts {@code writeCount} writes, each of which waits for the answers to the previous one. */
  void startRound(int writeCount) {
    sender.execute(
        () -> {
          remainingCount = writeCount * MESSAGES_PER_WRITE;
          for (int index = 0; index < MESSAGES_PER_WRITE; index++) {
            sender.send(receiver, message);
          }
        });
  }

  /** Returns whether the round ended in time. */
  boolean awaitRound(long timeoutNs) throws InterruptedException {
    return finishedRounds.tryAcquire(timeoutNs, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    sender.close();
    receiverCloser.run();
  }

  private void continueRound() {
    if (--remainingCount >= MESSAGES_PER_WRITE) {
      sender.send(receiver, message);
    } else if (remainingCount == 0) {
      finishedRounds.release();
    }
  }

  /** After a failure the host sends nothing more, so the round times out. */
  private static ActorHost createHost(HostSettings settings, @Nullable TlsSettings tls) {
    ActorHost host =
        new ActorHost(settings.withTls(tls).withUnixSockets(), new Metrics(), failure -> {});
    host.disableWriteSpacing();
    return host;
  }

  private static Endpoint findFreeEndpoint() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket socket = new ServerSocket(0, /* backlog= */ 1, loopback)) {
      return new Endpoint(loopback.getHostAddress(), socket.getLocalPort());
    }
  }

  /** Passes the sender of each message to {@code handler}. */
  private record MessageListener(boolean acceptsEncodedMessages, Consumer<Address> handler)
      implements Actor {
    @Override
    public void onMessage(Address peer, Message received, long nowNs) {
      handler.accept(peer);
    }

    @Override
    public void onDisconnect(Address peer, long nowNs) {}

    @Override
    public long poll(long nowNs) {
      return NO_DEADLINE;
    }
  }
}
