package io.leglock.simulation.cluster;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.replication.ConfigActor;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.simulation.runtime.EventLoop;
import io.leglock.simulation.runtime.SimulatedProcess;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a production {@link ConfigActor} for one start of a process. As in production, it has a
 * thread of its own and shares the connections of the first actor.
 */
final class ConfigHost implements ConfigStore.Listener {
  /** The other actors of the process. */
  interface Consumers {
    void applyConfig(Topology topology, AccessPolicy policy);

    void extendLease(long expiryNs);
  }

  final ConfigStore store;

  private final ConfigOperator operator;
  private final SimulatedProcess process;
  private final Consumer<LongConsumer> taskSubmitter;
  private @Nullable Consumers consumers;
  private @Nullable ConfigActor actor;
  private long leaseExpiryNs;

  /** {@code taskSubmitter} runs a task on the loop of {@link #createLoop}. */
  ConfigHost(
      ConfigOperator operator,
      SimulatedProcess process,
      ConfigStore store,
      Consumer<LongConsumer> taskSubmitter) {
    this.operator = operator;
    this.process = process;
    this.store = store;
    this.taskSubmitter = taskSubmitter;
  }

  Topology getTopology() {
    return operator.toTopology(store.getConfig());
  }

  EventLoop createLoop(
      Address address, ConfigActor newActor, EventLoop.Disk disk, Consumers newConsumers) {
    actor = newActor;
    // The process has not started, and its actors are created with the store's config.
    store.setListener(this);
    consumers = newConsumers;
    return new EventLoop(process, address, newActor, disk);
  }

  void submitToActor(ObjLongConsumer<ConfigActor> action) {
    taskSubmitter.accept(nowNs -> action.accept(Objects.requireNonNull(actor), nowNs));
  }

  /** Returns {@code socketActor} without its config messages, which go to the config actor. */
  Actor divertMessages(Actor socketActor) {
    return new Actor() {
      @Override
      public void onMessage(Address sender, Message message, long nowNs) {
        if (message instanceof ConfigMessage) {
          submitToActor((receiver, receivedNs) -> receiver.onMessage(sender, message, receivedNs));
        } else {
          socketActor.onMessage(sender, message, nowNs);
        }
      }

      @Override
      public void onDisconnect(Address peer, long nowNs) {
        socketActor.onDisconnect(peer, nowNs);
      }

      @Override
      public void onInputEnd(long nowNs) {
        socketActor.onInputEnd(nowNs);
      }

      @Override
      public long poll(long nowNs) {
        return socketActor.poll(nowNs);
      }
    };
  }

  boolean hasLease() {
    return process.isRunning() && process.getClock().getNowNs() < leaseExpiryNs;
  }

  @Override
  public void applyConfig(ClusterConfig config) {
    if (consumers != null) {
      operator.onConfigAdopted(process, store);
      consumers.applyConfig(getTopology(), store.getPolicy());
    }
  }

  @Override
  public void extendLease(long expiryNs) {
    if (consumers != null) {
      leaseExpiryNs = expiryNs;
      operator.checkLease(process, this);
      consumers.extendLease(expiryNs);
    }
  }
}
