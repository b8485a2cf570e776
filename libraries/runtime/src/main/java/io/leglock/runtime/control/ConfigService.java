package io.leglock.runtime.control;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.http.NodeInfo;
import io.leglock.storage.log.DurableLog;
import io.leglock.transport.ActorHost;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Runs a process's {@link ConfigActor} on a thread of its own, so that parsing and storing a config
 * delay no group.
 */
public final class ConfigService {
  private static final int MAX_QUEUED_BYTES = 64 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 4 << 10;

  private final ActorHost socketHost;
  private final ActorHost actorHost;
  private final ConfigStore store;
  private final Random random;
  private final Metrics metrics;
  private final Semaphore queueBytes = new Semaphore(MAX_QUEUED_BYTES);

  /**
   * Creates a service that does nothing until it is started.
   *
   * @param socketHost has the connections: on a coordinator node, those of lane 0
   * @param actorHost has not started, and may be {@code socketHost}
   */
  public ConfigService(
      ActorHost socketHost,
      ActorHost actorHost,
      ConfigStore store,
      Random random,
      Metrics metrics) {
    this.socketHost = socketHost;
    this.store = store;
    this.random = random;
    this.metrics = metrics;
    this.actorHost = actorHost;
  }

  /** Starts following the config as a venue, or as a gateway with a service {@code token}. */
  public void startFollower(Address self, String token) {
    ConfigFollower follower =
        new ConfigFollower(self, token, store, this::sendMessage, random, ActorHost.getNowNs());
    startActor(nowNs -> new ConfigActor(store, follower, metrics));
  }

  /** Starts the follower and the log of coordinator {@code node}, and returns its HTTP routes. */
  public Map<String, NodeInfo.AdminHandler> startNode(
      int node, DurableLog log, Supplier<List<ShardStatus>> shardStatuses) {
    ConfigActor actor =
        startActor(
            nowNs ->
                ConfigActor.createForNode(
                    Address.ofCoordinator(node, 0),
                    store,
                    shardStatuses,
                    log,
                    this::sendMessage,
                    random,
                    metrics,
                    InstantSource.system(),
                    nowNs));
    return new ConfigRoutes(store, actor.getLog(), actorHost).listHandlers();
  }

  private ConfigActor startActor(LongFunction<ConfigActor> factory) {
    ConfigActor actor = actorHost.start(factory);
    socketHost.setConfigReceiver((sender, message) -> queueMessage(actor, sender, message));
    return actor;
  }

  private void sendMessage(Address receiver, Message message) {
    socketHost.execute(() -> socketHost.send(receiver, message));
  }

  /**
   * Clients, venues and departed nodes can fill only a 16th of the queue, so they cannot starve the
   * lease.
   */
  private void queueMessage(ConfigActor actor, Address sender, ConfigMessage message) {
    int byteCount = MESSAGE_OVERHEAD_BYTES + message.payload().length;
    boolean isFromNode =
        sender.role() == Address.Role.COORDINATOR && !store.isRefused(sender.index());
    int reservedBytes = isFromNode ? 0 : MAX_QUEUED_BYTES / 16 * 15;
    if (queueBytes.availablePermits() - byteCount < reservedBytes
        || !queueBytes.tryAcquire(byteCount)) {
      metrics.countEvent("config_message_dropped");
      return;
    }
    actorHost.execute(
        () -> {
          queueBytes.release(byteCount);
          actor.onMessage(sender, message, ActorHost.getNowNs());
        });
  }
}
