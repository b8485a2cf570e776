package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.ShardState;
import io.leglock.coordinator.throttle.Priority;
import io.leglock.coordinator.throttle.StartRateLimit;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The capacity of the leader's own thread, log and memory. */
final class ShardResource implements Resource {
  /** The log has stalled if its delay exceeds twice its usual delay by this much. */
  private static final long MIN_LOG_STALL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAX_USUAL_LOG_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long LOG_AVERAGING_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Refusals and reads alone can saturate the thread, which must not stop all trading. */
  private static final int MIN_STARTS_PER_MS = 4;

  private static final Refusal LOG_DELAYED =
      new Refusal(ErrorCode.OVERLOADED, "the shard's log is delayed", "LOG_DELAYED");
  static final Refusal SHARD_CONGESTED =
      new Refusal(ErrorCode.OVERLOADED, "the shard is at its capacity", "SHARD_CONGESTED");
  private static final Refusal SHARD_FULL =
      new Refusal(
          ErrorCode.OVERLOADED, "the shard has " + ShardState.MAX_OPEN_GROUPS + " open groups");

  private final ShardContext context;
  private final CommandLog log;
  private final LeaderGroups groups;
  private final RollbackDetector rollbackDetector;
  private final StartRateLimit rateLimit;
  private double usualLogDelayNs;
  private long lastPollNs;

  ShardResource(
      ShardContext context,
      CommandLog log,
      LeaderGroups groups,
      RollbackDetector rollbackDetector) {
    this.context = context;
    this.log = log;
    this.groups = groups;
    this.rollbackDetector = rollbackDetector;
    this.lastPollNs = context.lane().getNowNs();
    this.rateLimit =
        new StartRateLimit(
            MIN_STARTS_PER_MS, context.lane().getSettings().getLeaseNs(), lastPollNs);
  }

  @Override
  public @Nullable Refusal findRetryableRefusal(Priority priority) {
    // A shortage and no outage, since running venues log on within milliseconds of a cold start.
    Refusal awaitedVenue = rollbackDetector.findAwaitedVenueRefusal();
    if (awaitedVenue != null) {
      return awaitedVenue;
    }
    if (log.getDelayNs() > MIN_LOG_STALL_NS + 2 * usualLogDelayNs
        || context.archive().isBacklogged()) {
      return LOG_DELAYED;
    }
    if (groups.size() >= ShardState.MAX_OPEN_GROUPS) {
      return SHARD_FULL;
    }
    return rateLimit.allowsStart(priority) ? null : SHARD_CONGESTED;
  }

  StartRateLimit getRateLimit() {
    return rateLimit;
  }

  void countStart() {
    rateLimit.countStart();
  }

  void poll() {
    long nowNs = context.lane().getNowNs();
    rateLimit.refillTokens(context.lane().getStandingDelayNs(), nowNs);
    if (!log.isEmpty()) {
      double weight = Math.min(1, (double) (nowNs - lastPollNs) / LOG_AVERAGING_PERIOD_NS);
      usualLogDelayNs +=
          weight * (Math.min(log.getDelayNs(), MAX_USUAL_LOG_DELAY_NS) - usualLogDelayNs);
    }
    lastPollNs = nowNs;
  }
}
