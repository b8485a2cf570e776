package io.leglock.runtime.config.replication;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ActorHost;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.LongFunction;

/**
 * Runs a process's {@link ConfigActor} on a thread of its own, so that parsing and storing a config
 * delay no group.
 */
public final class ConfigService {
  private static final int MAX_QUEUED_BYTES = 64 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 4 << 10;
  private static final int TASK_BYTES = 256;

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
    startActor(nowNs -> new ConfigActor(self, token, store, this::sendMessage, random, metrics));
  }

  /**
   * Starts the actor of a coordinator node, with the server that {@code serverFactory} adds to it.
   */
  public <S extends ConfigServer> S startServer(
      Address self, BiFunction<ConfigActor, Long, S> serverFactory) {
    CompletableFuture<S> server = new CompletableFuture<>();
    startActor(
        nowNs -> {
          ConfigActor actor = new ConfigActor(self, "", store, this::sendMessage, random, metrics);
          server.complete(serverFactory.apply(actor, nowNs));
          return actor;
        });
    return server.join();
  }

  public ConfigStore getStore() {
    return store;
  }

  /** Returns the actor's thread. */
  public Executor getExecutor() {
    return actorHost;
  }

  /** Runs {@code task} on the actor's thread, or drops it if the queue is full. */
  public void queueTask(Runnable task) {
    if (queueBytes.tryAcquire(TASK_BYTES)) {
      actorHost.execute(
          () -> {
            queueBytes.release(TASK_BYTES);
            task.run();
          });
    }
  }

  private void startActor(LongFunction<ConfigActor> factory) {
    ConfigActor actor = actorHost.start(factory);
    socketHost.setConfigReceiver((sender, message) -> queueMessage(actor, sender, message));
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
