package io.leglock.runtime.warmup;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.actor.WireDelivery;
import io.leglock.protocol.message.Message;
import io.leglock.storage.log.DurableLog;
import io.leglock.storage.log.MemoryLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs actors on the calling thread in virtual time, with in-memory links and logs. */
public final class MemoryCluster {
  private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MAX_STEP_COUNT = 10_000;

  private final Map<Address, Actor> actors = new LinkedHashMap<>();
  private final List<MemoryLog> logs = new ArrayList<>();
  private final Deque<Runnable> deliveries = new ArrayDeque<>();
  private final WireDelivery wireDelivery = new WireDelivery();
  private @Nullable Address isolatedAddress;
  private long nowNs = TimeUnit.HOURS.toNanos(1);

  public long getNowNs() {
    return nowNs;
  }

  public DurableLog createLog() {
    MemoryLog log = new MemoryLog();
    logs.add(log);
    return log;
  }

  public <A extends Actor> A addActor(Address address, Function<Network, A> factory) {
    A actor = factory.apply((receiver, message) -> sendMessage(address, receiver, message));
    actors.put(address, actor);
    return actor;
  }

  /** Returns whether {@code condition} became true within a bounded number of steps. */
  public boolean runUntil(BooleanSupplier condition) {
    for (int step = 0; step < MAX_STEP_COUNT; step++) {
      if (condition.getAsBoolean()) {
        return true;
      }
      runStep();
    }
    return false;
  }

  /** Delivers the pending messages, polls every actor and syncs every log. */
  public void runStep() {
    nowNs += STEP_NS;
    for (int count = deliveries.size(); count > 0; count--) {
      deliveries.removeFirst().run();
    }
    actors.values().forEach(actor -> actor.poll(nowNs));
    logs.forEach(MemoryLog::completeSync);
  }

  /**
   * Reports {@code address} as disconnected, and drops its messages until {@link #endIsolation}.
   */
  public void isolateActor(Address address) {
    isolatedAddress = address;
    actors.forEach(
        (peer, actor) -> {
          if (!peer.equals(address)) {
            deliveries.add(() -> actor.onDisconnect(address, nowNs));
          }
        });
  }

  public void endIsolation() {
    isolatedAddress = null;
  }

  private void sendMessage(Address sender, Address receiver, Message message) {
    if (sender.equals(isolatedAddress) || receiver.equals(isolatedAddress)) {
      return;
    }
    Message copy = message.toRecord();
    deliveries.add(
        () ->
            wireDelivery.deliverMessage(
                Objects.requireNonNull(actors.get(receiver)), sender, copy, nowNs));
  }
}
