package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.protocol.message.client.Rejection;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Holds each refusal until a quorum has confirmed this leadership, because a deposed leader lacks
 * the IDs that its successor began.
 */
final class RefusalSender {
  private static final int MAX_PENDING_REFUSALS = 16_384;

  private record PendingRefusal(Requester requester, Refusal refusal) {}

  private final ShardContext context;

  private final ArrayDeque<PendingRefusal> pendingRefusals = new ArrayDeque<>();

  /** How many of the oldest refusals the running read confirms. The others await the next read. */
  private int confirmingCount;

  RefusalSender(ShardContext context) {
    this.context = context;
  }

  /** With a full queue it refuses at once, and does not claim a lookup. */
  void sendAfterQuorumCheck(Requester requester, Refusal refusal) {
    if (pendingRefusals.size() >= MAX_PENDING_REFUSALS) {
      requester.sendError(refusal.code(), refusal.detail());
      return;
    }
    pendingRefusals.add(new PendingRefusal(requester, refusal));
    if (confirmingCount == 0) {
      startRead();
    }
  }

  /** Removes the unconfirmed refusals, and returns their requesters. */
  List<Requester> drainRequesters() {
    List<Requester> requesters = pendingRefusals.stream().map(PendingRefusal::requester).toList();
    pendingRefusals.clear();
    confirmingCount = 0;
    return requesters;
  }

  private void startRead() {
    confirmingCount = pendingRefusals.size();
    context.replica().readLinearizably(this::sendConfirmedRefusals);
  }

  private void sendConfirmedRefusals() {
    for (; confirmingCount > 0; confirmingCount--) {
      PendingRefusal pending = pendingRefusals.remove();
      Refusal refusal = pending.refusal();
      Requester requester = pending.requester();
      requester.sendReply(
          new Rejection(
              requester.requestId(), refusal.code(), refusal.detail(), /* lookedUp= */ true));
    }
    if (!pendingRefusals.isEmpty()) {
      startRead();
    }
  }
}
