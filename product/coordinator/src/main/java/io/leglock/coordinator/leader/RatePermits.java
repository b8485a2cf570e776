package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.replica.RatePermitReply;
import io.leglock.protocol.message.replica.RatePermitRequest;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gets a permit from the {@link RateCounter} of a rate-limited account for each of its groups. The
 * groups hash to all shards, so no shard can enforce a low rate alone; see
 * journal/account-limits.md.
 */
final class RatePermits {
  private static final long REPLY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_OPEN_REQUESTS = 8_192;
  private static final int REQUEST_COUNTER_BITS = 40;
  private static final Refusal NO_COUNTER =
      new Refusal(ErrorCode.NO_QUORUM, "the shard that counts the account's rate does not answer");

  private record OpenRequest(int account, Consumer<@Nullable Refusal> callback) {}

  private final int shard;
  private final LaneContext lane;
  private final Long2ObjectHashMap<OpenRequest> openRequests = new Long2ObjectHashMap<>();
  private final TimeoutQueue timeouts = new TimeoutQueue(REPLY_TIMEOUT_NS, this::onTimeout);

  /** A flooding account is refused here until this time, with no request. */
  private final Long2LongHashMap nextPermitNsByAccount = new Long2LongHashMap(0);

  private long nextRequestId;

  RatePermits(ShardContext context, int term) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.nextRequestId = (long) term << REQUEST_COUNTER_BITS;
  }

  boolean isLimited(int account) {
    return getRate(account) != Long.MAX_VALUE;
  }

  /** Passes {@code callback} null once {@code account} has a permit, and otherwise the refusal. */
  void requestPermit(int account, Consumer<@Nullable Refusal> callback) {
    if (lane.getNowNs() < nextPermitNsByAccount.get(account)) {
      callback.accept(createRefusal(account));
    } else if (openRequests.size() >= MAX_OPEN_REQUESTS) {
      callback.accept(NO_COUNTER);
    } else {
      int countingShard = RateCounter.getCountingShard(account, lane.getTopology());
      RatePermitRequest request =
          new RatePermitRequest(countingShard, shard, nextRequestId++, account);
      openRequests.put(request.requestId(), new OpenRequest(account, callback));
      timeouts.startTimer(request.requestId(), lane.getNowNs());
      // Only the leader answers, so this shard need not track it.
      lane.listPossibleLeaders(countingShard).forEach(node -> lane.sendToReplica(node, request));
    }
  }

  void onReply(RatePermitReply reply) {
    OpenRequest request = openRequests.remove(reply.requestId());
    if (request == null) {
      return;
    }
    if (reply.waitNs() == 0) {
      request.callback().accept(null);
    } else {
      nextPermitNsByAccount.put(request.account(), lane.getNowNs() + reply.waitNs());
      request.callback().accept(createRefusal(request.account()));
    }
  }

  void poll() {
    timeouts.expireTimers(lane.getNowNs());
  }

  private void onTimeout(long requestId) {
    OpenRequest request = openRequests.remove(requestId);
    if (request != null) {
      request.callback().accept(NO_COUNTER);
    }
  }

  private Refusal createRefusal(int account) {
    return new Refusal(
        ErrorCode.RATE_LIMITED,
        "the account exceeds its limit of " + getRate(account) + " groups per second");
  }

  private long getRate(int account) {
    return lane.getLimits(account).maxGroupsPerSecond();
  }
}
