package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.CreditRequest.Waiter;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CreditTransfers.Totals;
import io.leglock.protocol.credit.CreditEpoch;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.replica.CreditReport;
import io.leglock.protocol.message.replica.CreditReport.Kind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Transfers credit between shards. A donor reports a transfer only once its log has committed it,
 * so the allowances of all shards never add up to more than the limit.
 */
final class CreditExchange {
  private static final long REPLY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long REPEAT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_WAITER_COUNT = 8_192;
  private static final int REQUEST_COUNTER_BITS = 40;
  private static final long NO_REQUEST = 0;

  private static final Refusal NO_TRANSFER =
      new Refusal(
          ErrorCode.OVERLOADED,
          "the shard has used its part of the credit limit, and the others sent none in time",
          "CREDIT_TRANSFER");

  private final int shard;
  private final int shardCount;
  private final LaneContext lane;
  private final CommandLog log;
  private final CreditPositions positions;
  private final Map<Long, CreditRequest> requestsByCounterId = new LinkedHashMap<>();
  private int waiterCount;
  private long nextRequestId;

  CreditExchange(ShardContext context, CommandLog log, CreditPositions positions, int term) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.shardCount = lane.getTopology().shards().size();
    this.log = log;
    this.positions = positions;
    this.nextRequestId = ((long) term << REQUEST_COUNTER_BITS) + 1;
  }

  /** Passes {@code callback} null once {@code position} covers {@code amount}, or a refusal. */
  void awaitCredit(
      CreditPosition position, long amount, long deadlineNs, Consumer<@Nullable Refusal> callback) {
    long unusedAmount = position.estimateUnusedAmount(lane.getNowNs());
    if (amount > unusedAmount) {
      callback.accept(createRefusal(position, amount, unusedAmount));
      return;
    }
    if (waiterCount >= MAX_WAITER_COUNT) {
      callback.accept(NO_TRANSFER);
      return;
    }
    CreditRequest request =
        requestsByCounterId.computeIfAbsent(
            position.counterId, unused -> new CreditRequest(position));
    request.waiters.add(
        new Waiter(amount, Math.min(deadlineNs, lane.getNowNs() + MAX_WAIT_NS), callback));
    waiterCount++;
    if (request.attemptCount == 0) {
      sendRequest(request);
    }
  }

  private void sendRequest(CreditRequest request) {
    Kind kind = request.attemptCount++ == 0 ? Kind.REQUEST : Kind.REPEATED_REQUEST;
    request.requestId = nextRequestId++;
    request.repeatNs = lane.getNowNs() + REPLY_TIMEOUT_NS;
    request.repliedPeers.clear();
    request.peerUsedAmount = 0;
    lane.getMetrics().countEvent("credit_requested");
    for (int peer = 0; peer < shardCount; peer++) {
      if (peer != shard) {
        sendReport(request.position, peer, kind, request.requestId, request.computeWaitingAmount());
      }
    }
  }

  void onReport(CreditReport report) {
    int peer = report.sendingShard();
    CreditPosition position =
        positions.findPosition(report.limitId(), report.account(), report.epochDay());
    if (position == null
        || peer == shard
        || peer >= shardCount
        || position.isLimitOutdated()
        || report.epoch().loweredAtMs() != position.transfers.getEpoch().loweredAtMs()) {
      return;
    }
    position.advanceEpoch(report.epoch());
    boolean isSameEpoch = report.epoch().equals(position.transfers.getEpoch());
    CreditRequest request = requestsByCounterId.get(position.counterId);
    boolean hasGiven = isSameEpoch && exchangeCredit(position, report, request != null);
    if (report.kind() != Kind.REPLY) {
      sendReport(position, peer, Kind.REPLY, report.requestId(), 0);
    } else if (hasGiven) {
      sendReport(position, peer, Kind.REPLY, NO_REQUEST, 0);
    }
    if (report.kind() == Kind.REPEATED_REQUEST) {
      repeatTransfers(position, peer);
    }
    if (request != null) {
      if (report.kind() == Kind.REPLY && report.requestId() == request.requestId) {
        countReply(request, report);
      }
      answerWaiters(request);
    }
  }

  /** Takes what the sender of {@code report} gave, and returns whether it gets any credit. */
  private boolean exchangeCredit(CreditPosition position, CreditReport report, boolean isWaiting) {
    int peer = report.sendingShard();
    Totals totals = position.transfers.getTotals(peer);
    if (report.givenTotal() > totals.received()) {
      position.raiseTotals(peer, 0, report.givenTotal());
      proposeTotals(position, peer);
    }
    if (report.balance() >= 0) {
      position.markSolvent(peer);
    }
    // Two waiting shards must not each keep a part that is too small for either.
    boolean hasPriority = isWaiting && shard < peer && report.balance() >= 0;
    long balance = position.getBalance();
    long amount = Math.min(balance, Math.max(report.demand(), balance / shardCount));
    if (report.demand() <= 0
        || amount <= 0
        || hasPriority
        || totals.given() > Long.MAX_VALUE - amount) {
      return false;
    }
    position.raiseTotals(peer, totals.given() + amount, 0);
    proposeTotals(position, peer);
    return true;
  }

  private void repeatTransfers(CreditPosition position, int requester) {
    for (int peer = 0; peer < shardCount; peer++) {
      if (peer != requester && position.transfers.getTotals(peer).given() > 0) {
        sendReport(position, peer, Kind.REPLY, NO_REQUEST, 0);
      }
    }
  }

  private void countReply(CreditRequest request, CreditReport reply) {
    if (request.repliedPeers.get(reply.sendingShard())) {
      return;
    }
    request.repliedPeers.set(reply.sendingShard());
    request.peerUsedAmount =
        NotionalCalculator.addAmounts(request.peerUsedAmount, reply.usedAmount());
    if (request.repliedPeers.cardinality() == shardCount - 1) {
      request.repeatNs = lane.getNowNs() + REPEAT_DELAY_NS;
    }
  }

  /** A callback can begin a group, which lowers the balance, or make it wait again. */
  private void answerWaiters(CreditRequest request) {
    CreditPosition position = request.position;
    List<Waiter> waiters = request.waiters;
    request.waiters = new ArrayList<>();
    for (Waiter waiter : waiters) {
      long unusedAmount =
          position.getLimit().maxAmount() - position.getUsedAmount() - request.peerUsedAmount;
      Refusal refusal = null;
      if (position.canCover(waiter.amount())) {
        lane.getMetrics().countEvent("credit_awaited");
      } else if (waiter.amount() > unusedAmount) {
        position.recordExhaustion(unusedAmount, lane.getNowNs());
        refusal = createRefusal(position, waiter.amount(), unusedAmount);
      } else if (lane.getNowNs() >= waiter.deadlineNs()) {
        refusal = NO_TRANSFER;
      } else {
        request.waiters.add(waiter);
        continue;
      }
      waiterCount--;
      waiter.callback().accept(refusal);
    }
    if (request.waiters.isEmpty()) {
      requestsByCounterId.remove(position.counterId);
    }
  }

  void poll() {
    if (requestsByCounterId.isEmpty()) {
      return;
    }
    for (CreditRequest request : List.copyOf(requestsByCounterId.values())) {
      // The lookup applies a change of the policy to the position.
      positions.findPositions(request.position.account, request.position.epochDay);
      answerWaiters(request);
      if (!request.waiters.isEmpty() && lane.getNowNs() >= request.repeatNs) {
        sendRequest(request);
      }
    }
  }

  private void proposeTotals(CreditPosition position, int peer) {
    Totals totals = position.transfers.getTotals(peer);
    log.append(
        new Command.TransferCredit(
            position.counterId,
            position.epochDay,
            position.transfers.getEpoch(),
            peer,
            totals.given(),
            totals.received()));
  }

  /** Sends the present state of {@code position}, once the log has committed it. */
  private void sendReport(
      CreditPosition position, int peer, Kind kind, long requestId, long waitingAmount) {
    if (!log.hasCallbackCapacity() || position.isLimitOutdated()) {
      return;
    }
    CreditEpoch epoch = position.transfers.getEpoch();
    if (!epoch.equals(CreditEpoch.FIRST)) {
      // The next leader must not commit in an earlier epoch.
      proposeTotals(position, peer);
    }
    CreditReport report =
        new CreditReport(
            peer,
            shard,
            kind,
            requestId,
            position.getLimit().computeId(),
            position.account,
            position.epochDay,
            epoch,
            position.transfers.getTotals(peer).given(),
            position.getUsedAmount(),
            position.getBalance(),
            Math.max(0, waitingAmount - position.getBalance()));
    log.runAfterApply(() -> sendToShard(report));
  }

  /** Only the leader answers, so this shard need not track it. */
  private void sendToShard(CreditReport report) {
    lane.listPossibleLeaders(report.shard()).forEach(node -> lane.sendToReplica(node, report));
  }

  private static Refusal createRefusal(CreditPosition position, long amount, long unusedAmount) {
    CreditLimit limit = position.getLimit();
    return new Refusal(
        ErrorCode.LIMIT_EXCEEDED,
        "notional %s exceeds the credit limit \"%s\": at most %s of %s is unused on %s"
            .formatted(
                limit.formatAmount(amount),
                limit.name(),
                limit.formatAmount(Math.max(0, unusedAmount)),
                limit.formatAmount(limit.maxAmount()),
                TradeDates.formatEpochDay(position.epochDay)));
  }
}
