package io.leglock.coordinator.leader;

import io.leglock.coordinator.session.Priority;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The groups of one priority that wait for one resource. The newest starts first, because it can
 * still be on time.
 *
 * <p>A queue that has not been empty for {@link #MAX_BACKLOG_NS} shows a lasting overload, in which
 * a group would only wait for its timeout. It then takes no group until none has asked for {@link
 * #RECOVERY_NS}.
 */
final class StartQueue {
  private static final int CAPACITY = 32_768;
  private static final long MAX_BACKLOG_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long RECOVERY_NS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final Refusal FAIR_SHARE =
      new Refusal(
          ErrorCode.RATE_LIMITED,
          "the account exceeds its share of a full shard or venue",
          "FAIR_SHARE");

  private final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
  private final Resource resource;
  private final Priority priority;
  private Refusal lastShortage = Admission.START_TIMEOUT;
  private long lastEmptyNs;
  private long closedUntilNs = Long.MIN_VALUE;

  StartQueue(Resource resource, Priority priority) {
    this.resource = resource;
    this.priority = priority;
  }

  /** Returns whether a new group may wait here. */
  boolean requestEntry(long nowNs) {
    updateShortage();
    boolean isOverloaded =
        nowNs < closedUntilNs
            || attempts.size() >= CAPACITY
            || (!attempts.isEmpty() && nowNs - lastEmptyNs > MAX_BACKLOG_NS);
    if (isOverloaded) {
      closedUntilNs = nowNs + RECOVERY_NS;
    }
    return !isOverloaded;
  }

  void addAttempt(Attempt attempt, long nowNs) {
    if (attempts.isEmpty()) {
      lastEmptyNs = nowNs;
    }
    attempts.add(attempt);
  }

  Priority getPriority() {
    return priority;
  }

  /** Returns whether an attempt waits and the resource has room for it. */
  boolean hasReadyAttempt() {
    return !attempts.isEmpty() && !updateShortage();
  }

  boolean hasOutage() {
    return resource.findOutage() != null;
  }

  Attempt takeNewestAttempt() {
    return attempts.removeLast();
  }

  List<Attempt> takeExpiredAttempts(long maxDeadlineNs) {
    List<Attempt> expiredAttempts = new ArrayList<>();
    attempts.removeIf(
        attempt -> attempt.startDeadlineNs <= maxDeadlineNs && expiredAttempts.add(attempt));
    return expiredAttempts;
  }

  /** Returns the error for a group that may not wait here, or whose timeout passed here. */
  Refusal getRefusal() {
    return priority == Priority.FLOODING_ACCOUNT && lastShortage.code() == ErrorCode.OVERLOADED
        ? FAIR_SHARE
        : lastShortage;
  }

  private boolean updateShortage() {
    Refusal shortage = resource.findShortage(priority);
    if (shortage != null) {
      lastShortage = shortage;
    }
    return shortage != null;
  }
}
