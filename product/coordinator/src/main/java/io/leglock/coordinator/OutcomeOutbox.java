package io.leglock.coordinator;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageBuffer;
import io.leglock.storage.archive.ShardArchive;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds each reply that shows an outcome until this replica's archive has synced it.
 *
 * <p>Damage to the end of a log reads as a torn write, so the logs alone could lose a reported
 * outcome unnoticed. The archive is a second file, and one that is ahead of the log stops the
 * shard. No message to a venue waits here, so the sync uses none of a lease.
 */
public final class OutcomeOutbox {
  private static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_WAITING_BYTES = 32 << 20;

  /** Follows the syncs, whether or not they have replies. */
  interface SyncObserver {
    boolean needsSync();

    void onSyncStart();

    /** Is called just before {@code replies} are sent. */
    void onSyncEnd(MessageBuffer replies);
  }

  private final LaneContext lane;
  private final ShardArchive archive;

  /** The replies that the running sync covers. One sync runs at a time. */
  private MessageBuffer syncingReplies = new MessageBuffer();

  private MessageBuffer waitingReplies = new MessageBuffer();
  private final Queue<Runnable> syncListeners = new ArrayDeque<>();
  private int syncingListenerCount;
  private Map<Integer, Long> syncingSizesByEpochDay = Map.of();
  private long syncStartNs;
  private boolean isSyncing;
  private @Nullable SyncObserver observer;

  OutcomeOutbox(LaneContext lane, ShardArchive archive) {
    this.lane = lane;
    this.archive = archive;
  }

  void setSyncObserver(SyncObserver observer) {
    this.observer = observer;
  }

  /** Returns {@code requester} with replies that pass through this outbox. */
  public Requester wrapRequester(Requester requester) {
    Network network =
        (client, reply) -> {
          addReply(client, reply);
          poll();
        };
    return new Requester(network, requester.client(), requester.requestId());
  }

  /** Copies {@code reply}. If a stalled disk has filled the queue, drops it as a network may. */
  public void addReply(Address client, Message reply) {
    if (waitingReplies.getByteCount() < MAX_WAITING_BYTES) {
      waitingReplies.addMessage(client, reply);
    } else {
      lane.getMetrics().countEvent("outcome_outbox_overflow");
    }
  }

  /** Runs {@code listener} just before the reply that is added next is sent. */
  public void addSyncListener(Runnable listener) {
    if (waitingReplies.getByteCount() < MAX_WAITING_BYTES) {
      syncListeners.add(listener);
    }
  }

  /** The replica's health times only its log, which can sync while the archive does not. */
  boolean isStalled() {
    return isSyncing && lane.getNowNs() - syncStartNs > STALL_TIMEOUT_NS;
  }

  /**
   * Sends the replies whose outcomes are synced, and starts the next sync, whose end wakes the
   * lane.
   */
  void poll() {
    SyncObserver syncObserver = Objects.requireNonNull(observer);
    while (isSyncing || !waitingReplies.isEmpty() || syncObserver.needsSync()) {
      if (!isSyncing) {
        isSyncing = true;
        syncObserver.onSyncStart();
        MessageBuffer emptyBuffer = syncingReplies;
        syncingReplies = waitingReplies;
        waitingReplies = emptyBuffer;
        syncingListenerCount = syncListeners.size();
        syncingSizesByEpochDay = archive.startSync();
        syncStartNs = lane.getNowNs();
      }
      if (!archive.isDurable(syncingSizesByEpochDay)) {
        return;
      }
      isSyncing = false;
      syncObserver.onSyncEnd(syncingReplies);
      for (; syncingListenerCount > 0; syncingListenerCount--) {
        syncListeners.remove().run();
      }
      for (int index = 0; index < syncingReplies.getMessageCount(); index++) {
        lane.getNetwork()
            .send(syncingReplies.getPeer(index), syncingReplies.getEncodedMessage(index));
      }
      syncingReplies.clear();
    }
  }
}
