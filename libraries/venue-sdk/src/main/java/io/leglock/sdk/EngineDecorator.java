package io.leglock.sdk;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.runtime.warmup.IdleWarmUp;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ActorHost;

/**
 * An optional stage between the sockets and the engine, on the sockets' thread. As an {@link Actor}
 * it passes input to the engine and polls it. As a {@link Network} it takes the engine's output.
 */
public interface EngineDecorator extends Actor, Network {
  /**
   * What a decorator wraps.
   *
   * @param engine if {@code hasEngineThread}, a proxy that also accepts encoded messages
   * @param ledger belongs to the engine's thread
   * @param idleWarmUp does nothing unless the decorator enables it
   */
  record Target(
      Actor engine,
      boolean hasEngineThread,
      ActorHost socketHost,
      FileLog ledger,
      ClusterConfig config,
      VenueSetup setup,
      IdleWarmUp idleWarmUp) {}

  /** Replaces {@link #send} for output that left the engine's own thread at {@code sentNs}. */
  void forwardMessage(Address receiver, Message message, long sentNs);

  void updateSettings(VenueConfig settings);
}
