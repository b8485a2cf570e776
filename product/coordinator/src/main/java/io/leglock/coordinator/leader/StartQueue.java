package io.leglock.coordinator.leader;

import io.leglock.coordinator.throttle.Priority;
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
 * a group that waits only takes the capacity of a newer one. The queue then limits its length and
 * its wait, until it has refused nothing for a while. See journal/bounded-wait.md.
 */
final class StartQueue {
  private static final int CAPACITY = 32_768;
  private static final int FLOOD_CAPACITY = 2_048;
  private static final int OVERLOAD_CAPACITY = 256;
  private static final long MAX_BACKLOG_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_OVERLOAD_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Outlasts a peak of the rate limit, in which even an overloaded queue drains. */
  private static final long OVERLOAD_MEMORY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Spreads the refusal of a long backlog over many polls. */
  private static final int MAX_STALE_GROUPS_PER_POLL = 256;

  /** Bounds the time that searches for expired groups take, to 1% at about 10 ns a group. */
  private static final long SEARCH_INTERVAL_NS_PER_GROUP = 1_000;

  private static final Refusal FAIR_SHARE =
      new Refusal(
          ErrorCode.RATE_LIMITED,
          "the account exceeds its share of a full shard or venue",
          "FAIR_SHARE");

  private final ArrayDeque<Submission> submissions = new ArrayDeque<>();
  private final Resource resource;
  private final Priority priority;
  private Refusal lastShortage = ShardResource.SHARD_CONGESTED;
  private long lastEmptyNs;
  private long lastSearchNs;
  private long overloadEndNs = Long.MIN_VALUE;

  /** No group's start deadline is earlier. */
  private long minDeadlineNs = Long.MAX_VALUE;

  StartQueue(Resource resource, Priority priority) {
    this.resource = resource;
    this.priority = priority;
  }

  /** Returns whether a new group may wait here. If not, the caller must refuse it. */
  boolean requestEntry(long nowNs) {
    if (nowNs >= overloadEndNs && nowNs - lastEmptyNs <= MAX_BACKLOG_NS) {
      return submissions.size()
          < (priority == Priority.FLOODING_ACCOUNT ? FLOOD_CAPACITY : CAPACITY);
    }
    boolean hasRoom = submissions.size() < OVERLOAD_CAPACITY;
    if (!hasRoom) {
      extendOverload(nowNs);
    }
    return hasRoom;
  }

  /** A late or unreachable venue is no overload: its whole backlog may start once it answers. */
  private void extendOverload(long nowNs) {
    updateShortage();
    if (lastShortage.code() == ErrorCode.OVERLOADED) {
      overloadEndNs = nowNs + OVERLOAD_MEMORY_NS;
    }
  }

  void addSubmission(Submission submission, long nowNs) {
    if (submissions.isEmpty()) {
      lastEmptyNs = nowNs;
      updateShortage();
    }
    submissions.add(submission);
    minDeadlineNs = Math.min(minDeadlineNs, submission.startDeadlineNs);
  }

  Priority getPriority() {
    return priority;
  }

  Resource getResource() {
    return resource;
  }

  boolean isEmpty() {
    return submissions.isEmpty();
  }

  boolean hasOutage() {
    return resource.findImmediateRefusal() != null;
  }

  Submission takeNewestSubmission() {
    return submissions.removeLast();
  }

  List<Submission> takeAllSubmissions() {
    List<Submission> taken = List.copyOf(submissions);
    submissions.clear();
    return taken;
  }

  /** Removes the groups that have waited too long for a lasting overload. */
  List<Submission> takeStaleSubmissions(long nowNs) {
    List<Submission> stale = new ArrayList<>();
    while (nowNs < overloadEndNs
        && stale.size() < MAX_STALE_GROUPS_PER_POLL
        && !submissions.isEmpty()
        && nowNs - submissions.element().receivedNs > MAX_OVERLOAD_WAIT_NS) {
      stale.add(submissions.remove());
    }
    if (!stale.isEmpty()) {
      extendOverload(nowNs);
    }
    return stale;
  }

  /** A long queue returns a group up to 33 ms after its start deadline. */
  List<Submission> takeExpiredSubmissions(long nowNs) {
    if (nowNs < minDeadlineNs
        || nowNs - lastSearchNs < submissions.size() * SEARCH_INTERVAL_NS_PER_GROUP) {
      return List.of();
    }
    lastSearchNs = nowNs;
    minDeadlineNs = Long.MAX_VALUE;
    List<Submission> expired = new ArrayList<>();
    for (int count = submissions.size(); count > 0; count--) {
      Submission submission = submissions.remove();
      if (submission.startDeadlineNs <= nowNs) {
        expired.add(submission);
      } else {
        addSubmission(submission, lastEmptyNs);
      }
    }
    return expired;
  }

  /** Returns the error for a group that may not wait here, or whose timeout passed here. */
  Refusal getRefusal() {
    if (priority == Priority.FLOODING_ACCOUNT) {
      Refusal shortage = resource.findRetryableRefusal(priority);
      return shortage == null || shortage.code() == ErrorCode.OVERLOADED ? FAIR_SHARE : shortage;
    }
    updateShortage();
    return lastShortage;
  }

  private void updateShortage() {
    Refusal shortage = resource.findRetryableRefusal(priority);
    if (shortage != null) {
      lastShortage = shortage;
    }
  }
}
