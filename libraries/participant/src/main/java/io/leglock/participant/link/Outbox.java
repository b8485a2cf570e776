package io.leglock.participant.link;

import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageBuffer;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.session.VenueTiming;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayDeque;

/**
 * Durable, then send. Every message of the participant passes through here, and leaves only when
 * each ledger entry appended before it is on disk. So no vote, promise or outcome that another node
 * has seen can be undone by a crash. The exception is a ballot's request to a peer that relies on
 * no unsynced entry.
 */
public final class Outbox {
  static final int CAPACITY = 1 << 20;
  static final int MAX_BATCH_COUNT = 1 << 16;
  private static final int MAX_FREE_BUFFER_COUNT = 8;

  /** The messages of one poll, which flushed the ledger up to {@code ledgerPosition}. */
  private record Batch(MessageBuffer messages, long ledgerPosition, long flushNs) {}

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final ArrayDeque<MessageBuffer> freeBuffers = new ArrayDeque<>();
  private final LedgerWriter ledger;
  private final Network network;
  private final PeerPacer peerPacer;
  private final Metrics metrics;
  private MessageBuffer newMessages = new MessageBuffer();
  private int batchedMessageCount;

  public Outbox(LedgerWriter ledger, Network network, PeerPacer peerPacer, Metrics metrics) {
    this.ledger = ledger;
    this.network = network;
    this.peerPacer = peerPacer;
    this.metrics = metrics;
  }

  /** Copies {@code message}. If a stalled disk has filled the queue, drops it as a network may. */
  public void send(Address receiver, Message message) {
    if (batchedMessageCount + newMessages.getMessageCount() >= CAPACITY
        || batches.size() >= MAX_BATCH_COUNT) {
      metrics.countEvent("venue_outbox_overflow");
      return;
    }
    GroupMessage sample = VenueTiming.findSampledAnswer(message);
    if (sample != null && receiver.role() != Address.Role.VENUE) {
      newMessages.addMessage(receiver, new VenueTiming(sample.shard(), sample.sequence(), 0, 0, 0));
    }
    newMessages.addMessage(receiver, message);
  }

  /** Returns the position that {@link #isDurable} takes for the entries appended so far. */
  public long getLedgerPosition() {
    return ledger.getAppendedPosition();
  }

  public boolean isDurable(long ledgerPosition) {
    return ledgerPosition <= ledger.getDurablePosition();
  }

  /**
   * Sends the messages whose ledger entries are on disk. Call it after each flush of the ledger.
   */
  public void sendDurableMessages(long nowNs) {
    if (!newMessages.isEmpty()) {
      batches.add(new Batch(newMessages, ledger.getAppendedPosition(), nowNs));
      batchedMessageCount += newMessages.getMessageCount();
      newMessages = freeBuffers.isEmpty() ? new MessageBuffer() : freeBuffers.pop();
    }
    while (!batches.isEmpty() && isDurable(batches.getFirst().ledgerPosition())) {
      sendBatch(batches.removeFirst(), nowNs);
    }
  }

  private void sendBatch(Batch batch, long nowNs) {
    MessageBuffer messages = batch.messages();
    for (int index = 0; index < messages.getMessageCount(); index++) {
      Address receiver = messages.getPeer(index);
      EncodedMessage message = messages.getEncodedMessage(index);
      if (receiver.role() == Address.Role.VENUE) {
        peerPacer.enqueue(receiver, message.toRecord(), nowNs);
      } else if (message.getType() == MessageType.VENUE_TIMING) {
        long fsyncNs = Math.max(0, nowNs - batch.flushNs());
        network.send(
            receiver, new VenueTiming(message.shard(), message.readSequence(), 0, 0, fsyncNs));
      } else {
        network.send(receiver, message);
      }
    }
    batchedMessageCount -= messages.getMessageCount();
    if (freeBuffers.size() < MAX_FREE_BUFFER_COUNT) {
      messages.clear();
      freeBuffers.push(messages);
    }
  }
}
