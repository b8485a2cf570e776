package io.leglock.sdk;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import java.util.function.LongSupplier;

/**
 * Tells an engine on the sockets' thread how long each message has waited for that thread. Their
 * sockets were readable when the batch began, so the wait counts from then. An engine on its own
 * thread gets the delay from its mailbox.
 */
final class InputDelayMeter implements Actor {
  private final Actor engine;
  private final LongSupplier clockNs;
  private boolean isInBatch;
  private long batchStartNs;

  InputDelayMeter(Actor engine, LongSupplier clockNs) {
    this.engine = engine;
    this.clockNs = clockNs;
  }

  @Override
  public void onStandingDelay(long delayNs) {
    engine.onStandingDelay(delayNs);
  }

  @Override
  public void onMessage(Address sender, Message message, long frameNs) {
    if (!isInBatch) {
      isInBatch = true;
      batchStartNs = frameNs;
    }
    long nowNs = clockNs.getAsLong();
    engine.onInputDelay(nowNs - batchStartNs, nowNs);
    engine.onMessage(sender, message, nowNs);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    engine.onDisconnect(peer, clockNs.getAsLong());
  }

  @Override
  public long poll(long nowNs) {
    isInBatch = false;
    return engine.poll(clockNs.getAsLong());
  }
}
