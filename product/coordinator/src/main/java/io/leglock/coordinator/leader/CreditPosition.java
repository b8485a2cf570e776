package io.leglock.coordinator.leader;

import io.leglock.coordinator.state.CreditTable;
import io.leglock.coordinator.state.CreditTransfers;
import io.leglock.protocol.credit.CreditEpoch;
import io.leglock.protocol.credit.CreditLimit;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * The leader's view of one counter of a {@link CreditTable}, which includes the commands that it
 * has proposed. They apply in order or not at all, so a COMMIT may depend on an earlier one that is
 * not applied.
 */
final class CreditPosition {
  private static final long MIN_EXHAUSTED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_EXHAUSTED_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  final long counterId;
  final int epochDay;
  final CreditTransfers transfers;
  private final CreditTable table;
  private final int shard;
  private final int shardCount;

  /** The peers that have reported a balance of at least 0 in this epoch. None can go below it. */
  private final BitSet solventPeers = new BitSet();

  /** An account that the limit covered at the last lookup. Peers find the counter by it. */
  int account;

  private CreditLimit limit;
  private long share;
  private long allowance;
  private boolean isLimitOutdated;
  private boolean isUsable;

  /** The charges that are proposed and not refunded, and the estimates of undecided groups. */
  private long usedAmount;

  // What the shards together had not used at the last refusal, and for how long that is assumed.
  private long lastUnusedAmount = Long.MIN_VALUE;
  private long exhaustedIntervalNs;
  private long exhaustedUntilNs = Long.MIN_VALUE;

  CreditPosition(
      CreditTable table, CreditLimit limit, int account, int epochDay, int shard, int shardCount) {
    this.counterId = limit.computeCounterId(account, epochDay);
    this.account = account;
    this.epochDay = epochDay;
    this.table = table;
    this.shard = shard;
    this.shardCount = shardCount;
    this.usedAmount = table.getUsedAmount(counterId);
    this.transfers = table.copyTransfers(counterId);
    this.limit = limit;
    setLimit(limit);
  }

  CreditLimit getLimit() {
    return limit;
  }

  void setLimit(CreditLimit newLimit) {
    if (newLimit.maxAmount() != limit.maxAmount()) {
      exhaustedUntilNs = Long.MIN_VALUE;
    }
    limit = newLimit;
    share = limit.computeShare(shard, shardCount);
    CreditEpoch minEpoch =
        CreditEpoch.ofDate(epochDay, limit.loweredAtMs(), table.getRecoveredAtMs());
    isLimitOutdated = transfers.getEpoch().loweredAtMs() > minEpoch.loweredAtMs();
    advanceEpoch(minEpoch);
  }

  /** Returns whether an earlier leader of this shard knew of a lower limit than this node does. */
  boolean isLimitOutdated() {
    return isLimitOutdated;
  }

  void advanceEpoch(CreditEpoch minEpoch) {
    if (transfers.tryAdvanceEpoch(minEpoch)) {
      solventPeers.clear();
    }
    updateAllowance();
  }

  void markSolvent(int peer) {
    solventPeers.set(peer);
    updateAllowance();
  }

  void raiseTotals(int peer, long given, long received) {
    transfers.raiseTotals(peer, given, received);
    updateAllowance();
  }

  /** In a later epoch, a peer can have committed more than its share. */
  private void updateAllowance() {
    allowance = share + transfers.getNetReceived();
    isUsable =
        !isLimitOutdated
            && (transfers.getEpoch().equals(CreditEpoch.FIRST)
                || solventPeers.cardinality() == shardCount - 1);
  }

  long getUsedAmount() {
    return usedAmount;
  }

  void addUsedAmount(long amount) {
    usedAmount += amount;
  }

  /** Returns what the shards together may have unused, without asking them. */
  long estimateUnusedAmount(long nowNs) {
    return nowNs < exhaustedUntilNs ? lastUnusedAmount : limit.maxAmount() - usedAmount;
  }

  /**
   * The interval grows while {@code unusedAmount} stays the same, so refusals cause few requests.
   */
  void recordExhaustion(long unusedAmount, long nowNs) {
    if (unusedAmount != lastUnusedAmount) {
      exhaustedIntervalNs = MIN_EXHAUSTED_INTERVAL_NS;
    } else if (nowNs >= exhaustedUntilNs) {
      exhaustedIntervalNs = Math.min(MAX_EXHAUSTED_INTERVAL_NS, 4 * exhaustedIntervalNs);
    }
    lastUnusedAmount = unusedAmount;
    exhaustedUntilNs = nowNs + exhaustedIntervalNs;
  }

  long getBalance() {
    return allowance - getUsedAmount();
  }

  boolean canCover(long amount) {
    return isUsable && amount <= getBalance();
  }
}
