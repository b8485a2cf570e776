package io.leglock.runtime.config.replication;

import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.http.NodeInfo;
import io.leglock.storage.log.DurableLog;
import io.leglock.transport.ActorHost;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a process's {@link ConfigActor} on a thread of its own, so that parsing and storing a config
 * delay no group.
 */
public final class ConfigService {
  private static final int MAX_QUEUED_BYTES = 64 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 4 << 10;
  private static final int READ_BYTES = 256;

  private final ActorHost socketHost;
  private final ActorHost actorHost;
  private final ConfigStore store;
  private final Random random;
  private final Metrics metrics;
  private final Semaphore queueBytes = new Semaphore(MAX_QUEUED_BYTES);
  private volatile @Nullable ConfigActor startedActor;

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
    startActor(nowNs -> new ConfigActor(self, token, store, this::sendMessage, random, metrics));
  }

  /** Starts the follower and the log of coordinator {@code node}, and returns its HTTP routes. */
  public Map<String, NodeInfo.AdminHandler> startNode(int node, DurableLog log, NodeShards shards) {
    ConfigActor actor =
        startActor(
            nowNs ->
                ConfigActor.createForNode(
                    Address.ofCoordinator(node, 0),
                    store,
                    shards,
                    log,
                    this::sendMessage,
                    random,
                    metrics,
                    InstantSource.system(),
                    nowNs));
    return new ConfigRoutes(store, actor.getLog(), shards, actorHost).listHandlers();
  }

  /** Returns the config log's replicas of a started node. Only the actor's thread may call them. */
  public RaftReplicaHost getReplicaHost() {
    return Objects.requireNonNull(startedActor, "the service has not started").getReplicaHost();
  }

  /** Passes a lane's {@code read} to the started actor. Any thread may call this. */
  public void queueShardRead(ConfigRead read) {
    ConfigActor actor = Objects.requireNonNull(startedActor, "the service has not started");
    if (queueBytes.tryAcquire(READ_BYTES)) {
      actorHost.execute(
          () -> {
            queueBytes.release(READ_BYTES);
            actor.onShardRead(read, ActorHost.getNowNs());
          });
    }
  }

  private ConfigActor startActor(LongFunction<ConfigActor> factory) {
    ConfigActor actor = actorHost.start(factory);
    startedActor = actor;
    socketHost.setConfigReceiver((sender, message) -> queueMessage(actor, sender, message));
    return actor;
  }

  private void sendMessage(Address receiver, Message message) {
    socketHost.execute(() -> socketHost.send(receiver, message));
  }

  /**
   * Clients, venues and removed nodes can fill only a 16th of the queue, so they cannot starve the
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
