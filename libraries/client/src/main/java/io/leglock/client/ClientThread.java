package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import io.leglock.transport.LinkRole;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ClientActor} on its own event loop, and hands it requests from other threads. The
 * requests that arrive between two polls share one wake-up and one write for each node.
 */
final class ClientThread implements Actor, AutoCloseable {
  /** Lets replies be read while callers keep the inbox full. */
  private static final int MAX_REQUESTS_PER_POLL = 1024;

  final ClientActor actor;
  final FeedStreams feedStreams;

  private final ActorHost host;

  /** Bounded by the permits of {@link LeglockClient}. */
  private final Queue<Request> inbox = new ConcurrentLinkedQueue<>();

  private volatile @Nullable String closeReason;

  /** {@code threads} is null for a client with a thread of its own. */
  ClientThread(
      HostSettings hostSettings, ClientSettings settings, @Nullable ClientThreads threads) {
    Metrics metrics = threads == null ? new Metrics() : threads.getMetrics();
    Consumer<Throwable> fatalHandler = failure -> failRequests("the client failed: " + failure);
    host =
        threads == null
            ? new ActorHost(hostSettings, metrics, fatalHandler)
            : new ActorHost(hostSettings, metrics, fatalHandler, threads.assignThread());
    List<Address> seeds = host.getSeedAddresses();
    actor =
        hostSettings.role() == LinkRole.CLIENT
            ? new ClientActor(seeds, settings, host, host::updateTopology, new Random(), metrics)
            : ClientActor.createForShards(
                seeds, settings, host, host::updateTopology, new Random(), metrics);
    feedStreams = new FeedStreams(host, host::wakeUp);
    actor.setGatewayListener(feedStreams);
    host.start(nowNs -> this);
  }

  /** Starts {@code request} if its caller has a permit for it, and otherwise refuses it. */
  void startOrRefuse(Request request, boolean hasPermit) {
    if (!hasPermit) {
      request.reportFailure(
          ErrorCode.OVERLOADED, ClientActor.IN_FLIGHT_LIMIT_DETAIL, ActorHost.getNowNs());
      return;
    }
    inbox.add(request);
    // Read after the add: either this call or the closing thread finds the request.
    String reason = closeReason;
    if (reason == null) {
      host.wakeUp();
    } else {
      failInbox(reason);
    }
  }

  String getClusterId() {
    return host.getClusterId();
  }

  void executeTask(Runnable task) {
    host.execute(task);
  }

  boolean isCurrentThread() {
    return host.isHostThread();
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    actor.onMessage(sender, message, nowNs);
  }

  @Override
  public void onConnectionRefused(
      Address peer, ConnectionRefusal reason, String detail, long nowNs) {
    actor.onConnectionRefused(peer, reason, detail, nowNs);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    actor.onDisconnect(peer, nowNs);
  }

  @Override
  public long poll(long nowNs) {
    for (int count = 0; count < MAX_REQUESTS_PER_POLL && closeReason == null; count++) {
      Request request = inbox.poll();
      if (request == null) {
        break;
      }
      actor.startRequest(request, nowNs);
    }
    long deadlineNs = actor.poll(nowNs);
    return inbox.isEmpty() ? deadlineNs : nowNs;
  }

  @Override
  public void close() {
    host.execute(() -> failRequests("the client is closed"));
    host.close();
  }

  private void failRequests(String reason) {
    closeReason = reason;
    actor.failOpenRequests(reason, ActorHost.getNowNs());
    failInbox(reason);
    feedStreams.closeStreams(reason);
  }

  private void failInbox(String reason) {
    for (Request request = inbox.poll(); request != null; request = inbox.poll()) {
      request.reportFailure(ErrorCode.NO_QUORUM, reason, ActorHost.getNowNs());
    }
  }
}
