package io.leglock.client;

import io.leglock.protocol.message.client.ClientRequest;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * A read whose reply can take seconds to transfer. A resend would queue a second copy behind the
 * first, so it waits while bytes arrive, and that time does not count toward its timeout.
 */
class PageRequest extends ClusterRequest {
  /** On a saturated link, TCP can stall one connection this long while the others transfer. */
  static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private long sentNs;

  PageRequest(
      int shard, LongFunction<? extends ClientRequest> messageFactory, long resultDeadlineNs) {
    super(shard, (attemptId, link) -> messageFactory.apply(attemptId), resultDeadlineNs);
  }

  @Override
  ClientRequest createMessage(long attemptId, NodeLink link, long nowNs) {
    sentNs = nowNs;
    return super.createMessage(attemptId, link, nowNs);
  }

  /**
   * Returns whether the reply may be in transit on {@code link}, after an attempt timeout. It is
   * not if the node has answered a Hello that was sent after the first such timeout.
   */
  @Override
  boolean tryAwaitTransfer(NodeLink link, long lastPartialInputNs, long nowNs) {
    if (link.minHelloNs > sentNs + Dispatcher.ATTEMPT_TIMEOUT_NS
        || nowNs - Math.max(sentNs, lastPartialInputNs) >= STALL_TIMEOUT_NS) {
      return false;
    }
    // The first timeout always counts, so that other replies on a busy link cannot defer a failure.
    if (lastPartialInputNs > sentNs && nowNs - sentNs >= 2 * Dispatcher.ATTEMPT_TIMEOUT_NS) {
      extendDeadline(Dispatcher.ATTEMPT_TIMEOUT_NS);
    }
    return nowNs < getDeadlineNs();
  }
}
