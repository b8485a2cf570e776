package io.leglock.participant.link;

import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.session.VenueTiming;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayDeque;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Durable, then send. Every message of the participant passes through here, and leaves only when
 * each ledger entry appended before it is on disk. So no vote, promise or outcome that another node
 * has seen can be undone by a crash.
 */
public final class Outbox {
  private static final int CAPACITY = 1 << 20;

  private record PendingMessage(long ledgerPosition, Address receiver, Message message) {}

  private final ArrayDeque<PendingMessage> queue = new ArrayDeque<>();
  private final LedgerWriter ledger;
  private final Network network;
  private final PeerPacer peerPacer;
  private final Metrics metrics;

  /** When the ledger was flushed for each queued answer about a sampled group. */
  private final LongArrayQueue sampleFlushTimesNs = new LongArrayQueue();

  private int sampleCount;

  public Outbox(LedgerWriter ledger, Network network, PeerPacer peerPacer, Metrics metrics) {
    this.ledger = ledger;
    this.network = network;
    this.peerPacer = peerPacer;
    this.metrics = metrics;
  }

  /** Queues {@code message}. If a stalled disk has filled the queue, drops it as a network may. */
  public void send(Address receiver, Message message) {
    if (queue.size() < CAPACITY) {
      queue.add(new PendingMessage(ledger.getAppendedPosition(), receiver, message));
      sampleCount += findSample(receiver, message) == null ? 0 : 1;
    } else {
      metrics.countEvent("venue_outbox_overflow");
    }
  }

  public void sendDurableMessages(long nowNs) {
    while (sampleFlushTimesNs.size() < sampleCount) {
      sampleFlushTimesNs.addLong(nowNs);
    }
    long durablePosition = ledger.getDurablePosition();
    while (!queue.isEmpty() && queue.getFirst().ledgerPosition() <= durablePosition) {
      PendingMessage pending = queue.removeFirst();
      if (pending.receiver().role() == Address.Role.VENUE) {
        peerPacer.enqueue(pending.receiver(), pending.message());
      } else {
        sendTimingIfSampled(pending, nowNs);
        network.send(pending.receiver(), pending.message());
      }
    }
  }

  private void sendTimingIfSampled(PendingMessage pending, long nowNs) {
    GroupMessage sample = findSample(pending.receiver(), pending.message());
    if (sample != null) {
      sampleCount--;
      long fsyncNs = Math.max(0, nowNs - sampleFlushTimesNs.pollLong());
      network.send(
          pending.receiver(), new VenueTiming(sample.shard(), sample.sequence(), 0, 0, fsyncNs));
    }
  }

  private static @Nullable GroupMessage findSample(Address receiver, Message message) {
    return receiver.role() == Address.Role.VENUE ? null : VenueTiming.findSampledAnswer(message);
  }
}
