package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageBuffer;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.metrics.Metrics;
import java.util.concurrent.Executor;

/** Passes its events, in order, to an actor on another thread. */
final class ActorProxy implements Actor {
  private final Executor executor;
  private final Actor target;
  private final LinkMetrics linkMetrics;
  private final Mailbox mailbox;
  private final MessageReader reader = new MessageReader();

  ActorProxy(Executor executor, Actor target, Metrics metrics, LinkMetrics linkMetrics) {
    this.linkMetrics = linkMetrics;
    this.executor = executor;
    this.target = target;
    this.mailbox = new Mailbox(executor, this::deliverBatch, metrics);
  }

  @Override
  public boolean acceptsEncodedMessages() {
    return true;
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

  private void deliverBatch(MessageBuffer batch, long sentNs) {
    long nowNs = ActorHost.getNowNs();
    target.onInputDelay(nowNs - sentNs, nowNs);
    for (int index = 0; index < batch.getMessageCount(); index++) {
      Message message;
      try {
        message = batch.readMessage(index, reader);
      } catch (MalformedDataException e) {
        // The thread that has the connection checked only the header.
        linkMetrics.reportDroppedMessage(batch.getPeer(index), String.valueOf(e.getMessage()));
        continue;
      }
      target.onMessage(batch.getPeer(index), message, nowNs);
    }
  }
}
