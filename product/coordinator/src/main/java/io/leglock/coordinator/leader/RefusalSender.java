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
    context.replica().readLinearizably(this::sendOldestRefusal);
  }

  /** Removes the unconfirmed refusals, and returns their requesters. */
  List<Requester> drainRequesters() {
    List<Requester> requesters = pendingRefusals.stream().map(PendingRefusal::requester).toList();
    pendingRefusals.clear();
    return requesters;
  }

  /** Reads run in the order of their calls, so the oldest refusal is the confirmed one. */
  private void sendOldestRefusal() {
    PendingRefusal pending = pendingRefusals.poll();
    if (pending != null) {
      Refusal refusal = pending.refusal();
      Requester requester = pending.requester();
      requester.sendReply(
          new Rejection(
              requester.requestId(), refusal.code(), refusal.detail(), /* lookedUp= */ true));
    }
  }
}
