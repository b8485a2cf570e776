package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageBuffer;
import io.leglock.protocol.metrics.Metrics;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Carries encoded messages from one actor's thread to another's, in order and a batch at a time.
 * Only the sending thread calls it. A full mailbox drops messages, as a network may.
 */
public final class Mailbox implements Network {
  static final int CAPACITY = 1 << 20;

  private static final int MAX_FREE_BATCH_COUNT = 16;

  /** Runs on the receiving thread. {@code batch} is valid only during the call. */
  public interface Receiver {
    void onBatch(MessageBuffer batch, long sentNs);
  }

  /** Runs on the receiving thread. {@code sentNs} is when the message's batch was flushed. */
  public interface Forwarder {
    void forwardMessage(Address peer, EncodedMessage message, long sentNs);
  }

  private final Executor executor;
  private final Receiver receiver;
  private final Metrics metrics;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final Queue<MessageBuffer> freeBatches = new ArrayBlockingQueue<>(MAX_FREE_BATCH_COUNT);
  private MessageBuffer openBatch = new MessageBuffer();

  public Mailbox(Executor executor, Receiver receiver, Metrics metrics) {
    this.executor = executor;
    this.receiver = receiver;
    this.metrics = metrics;
  }

  /** Returns a mailbox that passes each message to {@code forwarder} without decoding it. */
  public static Mailbox createForwarding(Executor executor, Forwarder forwarder, Metrics metrics) {
    return new Mailbox(
        executor,
        (batch, sentNs) -> {
          for (int index = 0; index < batch.getMessageCount(); index++) {
            forwarder.forwardMessage(batch.getPeer(index), batch.getEncodedMessage(index), sentNs);
          }
        },
        metrics);
  }

  @Override
  public void send(Address peer, Message message) {
    openBatch.addMessage(peer, message);
  }

  /** Hands the messages since the last call to the receiving thread. */
  public void flush() {
    if (!openBatch.isEmpty()) {
      submitBatch();
    }
  }

  private void submitBatch() {
    MessageBuffer batch = openBatch;
    if (pendingCount.get() + batch.getMessageCount() > CAPACITY) {
      metrics.countEvent("mailbox_overflow");
      batch.clear();
      return;
    }
    openBatch = Objects.requireNonNullElseGet(freeBatches.poll(), MessageBuffer::new);
    pendingCount.addAndGet(batch.getMessageCount());
    long sentNs = ActorHost.getNowNs();
    executor.execute(() -> deliverBatch(batch, sentNs));
  }

  private void deliverBatch(MessageBuffer batch, long sentNs) {
    receiver.onBatch(batch, sentNs);
    pendingCount.addAndGet(-batch.getMessageCount());
    batch.clear();
    freeBatches.offer(batch);
  }
}
