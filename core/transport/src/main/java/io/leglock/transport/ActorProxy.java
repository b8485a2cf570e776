package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import java.util.concurrent.Executor;

/** Passes its events, in order, to an actor on another thread. */
final class ActorProxy implements Actor {
  private final Executor executor;
  private final Actor target;
  private final Mailbox mailbox;

  /** Read once per batch on the target's thread, so that the target's time never goes back. */
  private long batchStartNs;

  private long batchSentNs;

  ActorProxy(Executor executor, Actor target, Metrics metrics) {
    this.executor = executor;
    this.target = target;
    this.mailbox = new Mailbox(executor, this::deliverMessage, metrics);
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    mailbox.send(sender, message);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    mailbox.flush();
    executor.execute(() -> target.onDisconnect(peer, ActorHost.getNowNs()));
  }

  @Override
  public long poll(long nowNs) {
    mailbox.flush();
    return NO_DEADLINE;
  }

  private void deliverMessage(Address sender, Message message, long sentNs) {
    if (sentNs != batchSentNs) {
      batchSentNs = sentNs;
      batchStartNs = ActorHost.getNowNs();
      target.onInputDelay(batchStartNs - sentNs, batchStartNs);
    }
    target.onMessage(sender, message, batchStartNs);
  }
}
