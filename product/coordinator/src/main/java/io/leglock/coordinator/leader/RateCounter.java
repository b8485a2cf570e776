package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.replica.RatePermitReply;
import io.leglock.protocol.message.replica.RatePermitRequest;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;

/**
 * Enforces the rate limits of the accounts that this shard counts for the whole cluster. An account
 * earns permits at its rate, and saves at most one second of them.
 */
final class RateCounter {
  private static final long BURST_NS = TimeUnit.SECONDS.toNanos(1);

  private final LaneContext lane;

  /** The time up to which each account has spent its permits. */
  private final Long2LongHashMap spentUntilNsByAccount;

  RateCounter(LaneContext lane) {
    this.lane = lane;
    // The previous leader may have granted every permit that was earned before now.
    this.spentUntilNsByAccount = new Long2LongHashMap(lane.getNowNs() - 1);
  }

  static int getCountingShard(int account, Topology topology) {
    return account % topology.shards().size();
  }

  void onRequest(Address sender, RatePermitRequest request) {
    lane.sendToReplica(
        sender.index(),
        new RatePermitReply(
            request.requestingShard(), request.requestId(), takePermit(request.account())));
  }

  /** Returns 0 if {@code account} had a permit, and otherwise the time until its next one. */
  private long takePermit(int account) {
    long rate = lane.getLimits(account).maxGroupsPerSecond();
    if (rate == 0) {
      return BURST_NS;
    }
    long earnedNs =
        Math.max(spentUntilNsByAccount.get(account), lane.getNowNs() - BURST_NS)
            + Math.max(1, BURST_NS / rate);
    if (earnedNs > lane.getNowNs()) {
      return earnedNs - lane.getNowNs();
    }
    spentUntilNsByAccount.put(account, earnedNs);
    return 0;
  }
}
