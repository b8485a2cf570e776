package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Batch;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * Carries messages from one actor's thread to another's, in order and a batch at a time. Only the
 * sending thread calls it. A full mailbox drops messages, as a network may.
 */
public final class Mailbox implements Network {
  static final int CAPACITY = 1 << 20;

  /** The receiving thread starts on a batch of this size while the sender builds the next. */
  private static final int MAX_BATCH_SIZE = 512;

  /** Runs on the receiving thread. {@code sentNs} is when the message's batch was flushed. */
  public interface Receiver {
    void onMessage(Address peer, Message message, long sentNs);
  }

  private record ListBatch(List<Address> peers, List<Message> messages) implements Batch<Message> {
    ListBatch(int capacity) {
      this(new ArrayList<>(capacity), new ArrayList<>(capacity));
    }

    @Override
    public int getSize() {
      return peers.size();
    }

    @Override
    public void forEach(BiConsumer<Address, Message> receiver) {
      for (int index = 0; index < peers.size(); index++) {
        receiver.accept(peers.get(index), messages.get(index));
      }
    }
  }

  private final Executor executor;
  private final Receiver receiver;
  private final Metrics metrics;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private ListBatch openBatch = new ListBatch(0);

  public Mailbox(Executor executor, Receiver receiver, Metrics metrics) {
    this.executor = executor;
    this.receiver = receiver;
    this.metrics = metrics;
  }

  @Override
  public void send(Address peer, Message message) {
    openBatch.peers().add(peer);
    openBatch.messages().add(message);
    if (openBatch.getSize() == MAX_BATCH_SIZE) {
      flush();
    }
  }

  /** Hands the messages since the last call to the receiving thread. */
  public void flush() {
    if (openBatch.getSize() > 0) {
      submitBatch(openBatch);
      openBatch = new ListBatch(Math.min(MAX_BATCH_SIZE, 2 * openBatch.getSize()));
    }
  }

  void sendBatch(Batch<Message> batch) {
    flush();
    submitBatch(batch);
  }

  private void submitBatch(Batch<Message> batch) {
    if (pendingCount.get() + batch.getSize() > CAPACITY) {
      metrics.countEvent("mailbox_overflow");
      return;
    }
    pendingCount.addAndGet(batch.getSize());
    long sentNs = ActorHost.getNowNs();
    executor.execute(() -> deliverBatch(batch, sentNs));
  }

  private void deliverBatch(Batch<Message> batch, long sentNs) {
    batch.forEach((peer, message) -> receiver.onMessage(peer, message, sentNs));
    pendingCount.addAndGet(-batch.getSize());
  }
}
