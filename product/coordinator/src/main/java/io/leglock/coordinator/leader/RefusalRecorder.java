package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.LimitRefusal;
import io.leglock.protocol.message.client.RefusalReply;
import io.leglock.protocol.message.client.SubmitView;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Logs refusals by a limit at a bounded rate, with the accounts in turn. Once an account's queue is
 * full, a refusal only increments a count. See journal/roles.md.
 */
final class RefusalRecorder {
  private static final int MAX_QUEUED_PER_ACCOUNT = 8;
  private static final int MAX_QUEUED_ACCOUNTS = 4_096;
  private static final int MAX_RECORDS_PER_INTERVAL = 32;
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_DETAIL_LENGTH = 256;
  private static final int MAX_QUERIES_PER_SECOND = 20;

  private static final class QueuedRefusal {
    final LimitRefusal refusal;
    long count = 1;

    QueuedRefusal(LimitRefusal refusal) {
      this.refusal = refusal;
    }
  }

  private final ShardContext context;
  private final CommandLog log;
  private final TokenRateLimit queryLimit =
      new TokenRateLimit("refusal lists", MAX_QUERIES_PER_SECOND);
  private final Int2ObjectHashMap<ArrayDeque<QueuedRefusal>> queueByAccount =
      new Int2ObjectHashMap<>();
  private final ArrayDeque<Integer> accountOrder = new ArrayDeque<>();
  private long nextAppendNs = Long.MIN_VALUE;

  RefusalRecorder(ShardContext context, CommandLog log) {
    this.context = context;
    this.log = log;
  }

  /** Ignores a {@code refusal} that no limit of the account caused. */
  void onRefusal(SubmitView submit, Refusal refusal) {
    if (!refusal.isByAccountLimit()) {
      return;
    }
    int account = submit.getGroup().getAccount();
    ArrayDeque<QueuedRefusal> queue = queueByAccount.get(account);
    if (queue == null) {
      if (accountOrder.size() >= MAX_QUEUED_ACCOUNTS) {
        return;
      }
      queue = new ArrayDeque<>();
      queueByAccount.put(account, queue);
      accountOrder.add(account);
    }
    if (queue.size() >= MAX_QUEUED_PER_ACCOUNT) {
      queue.getLast().count++;
      return;
    }
    String detail = refusal.detail();
    queue.add(
        new QueuedRefusal(
            new LimitRefusal(
                submit.getGroup().id().toId(),
                refusal.code(),
                detail.substring(0, Math.min(detail.length(), MAX_DETAIL_LENGTH)),
                submit.getTokenName(),
                Math.max(0, context.lane().getUnixTimeMs()),
                1)));
  }

  void poll() {
    long nowNs = context.lane().getNowNs();
    // The log's queue must not grow while it is stalled, or while the disk is low.
    if (accountOrder.isEmpty()
        || nowNs < nextAppendNs
        || log.getDelayNs() > INTERVAL_NS
        || !context.lane().hasDiskSpace()) {
      return;
    }
    nextAppendNs = nowNs + INTERVAL_NS;
    for (int count = Math.min(accountOrder.size(), MAX_RECORDS_PER_INTERVAL); count > 0; count--) {
      int account = accountOrder.remove();
      ArrayDeque<QueuedRefusal> queue = Objects.requireNonNull(queueByAccount.get(account));
      QueuedRefusal oldest = queue.remove();
      log.append(new Command.RecordRefusal(oldest.refusal.withCount(oldest.count)));
      if (queue.isEmpty()) {
        queueByAccount.remove(account);
      } else {
        accountOrder.add(account);
      }
    }
  }

  /** Replies once an entry of this leadership is applied, so a deposed leader lists nothing. */
  void listRefusals(Requester requester, Grant grant, int queriedAccount) {
    Refusal excess = queryLimit.countRequest(grant, context.lane().getNowNs());
    if (excess != null) {
      requester.sendError(excess.code(), excess.detail());
    } else if (!log.hasCallbackCapacity()) {
      requester.sendError(ErrorCode.OVERLOADED, "the shard's log is full");
    } else {
      IntPredicate filter =
          queriedAccount == Grant.ALL_ACCOUNTS
              ? grant::mayRead
              : account -> account == queriedAccount;
      log.runAfterApply(
          () ->
              requester.sendReply(
                  new RefusalReply(
                      requester.requestId(),
                      context.state().getControls().getRefusals().listRefusals(filter))));
    }
  }
}
