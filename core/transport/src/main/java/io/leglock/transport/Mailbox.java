package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Carries messages from one actor's thread to another's, in order and a batch at a time. Only the
 * sending thread calls it. A full mailbox drops messages, as a network may.
 */
public final class Mailbox implements Network {
  static final int CAPACITY = 1 << 20;

  /** Runs on the receiving thread. {@code sentNs} is when the message's batch was flushed. */
  public interface Receiver {
    void onMessage(Address peer, Message message, long sentNs);
  }

  private record Item(Address peer, Message message) {}

  private final Executor executor;
  private final Receiver receiver;
  private final Metrics metrics;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private List<Item> openBatch = new ArrayList<>();

  public Mailbox(Executor executor, Receiver receiver, Metrics metrics) {
    this.executor = executor;
    this.receiver = receiver;
    this.metrics = metrics;
  }

  @Override
  public void send(Address peer, Message message) {
    openBatch.add(new Item(peer, message));
  }

  /** Hands the messages since the last call to the receiving thread. */
  public void flush() {
    if (!openBatch.isEmpty()) {
      submitBatch();
    }
  }

  private void submitBatch() {
    List<Item> batch = openBatch;
    openBatch = new ArrayList<>(batch.size() * 2);
    if (pendingCount.get() + batch.size() > CAPACITY) {
      metrics.countEvent("mailbox_overflow");
      return;
    }
    pendingCount.addAndGet(batch.size());
    long sentNs = ActorHost.getNowNs();
    executor.execute(() -> deliverBatch(batch, sentNs));
  }

  private void deliverBatch(List<Item> batch, long sentNs) {
    for (Item item : batch) {
      receiver.onMessage(item.peer(), item.message(), sentNs);
    }
    pendingCount.addAndGet(-batch.size());
  }
}
