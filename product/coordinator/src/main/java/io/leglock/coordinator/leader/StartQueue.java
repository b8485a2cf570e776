package io.leglock.coordinator.leader;

import io.leglock.coordinator.throttle.Priority;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
  private static final int FLOOD_CAPACITY = 2_048;
  private static final long MAX_BACKLOG_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long RECOVERY_NS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final Refusal FAIR_SHARE =
      new Refusal(
          ErrorCode.RATE_LIMITED,
          "the account exceeds its share of a full shard or venue",
          "FAIR_SHARE");

  private static final Comparator<Submission> BY_ARRIVAL =
      Comparator.comparingLong(submission -> submission.arrivalIndex);
  private static final Comparator<Submission> BY_DEADLINE =
      Comparator.comparingLong(submission -> submission.startDeadlineNs);

  private final TreeSet<Submission> submissions = new TreeSet<>(BY_ARRIVAL);
  private final TreeSet<Submission> submissionsByDeadline =
      new TreeSet<>(BY_DEADLINE.thenComparing(BY_ARRIVAL));
  private final Resource resource;
  private final Priority priority;
  private Refusal lastShortage = ShardResource.SHARD_CONGESTED;
  private long lastEmptyNs;
  private long closedUntilNs = Long.MIN_VALUE;

  StartQueue(Resource resource, Priority priority) {
    this.resource = resource;
    this.priority = priority;
  }

  /** Returns whether a new group may wait here. */
  boolean requestEntry(long nowNs) {
    boolean isOverloaded =
        nowNs < closedUntilNs
            || submissions.size()
                >= (priority == Priority.FLOODING_ACCOUNT ? FLOOD_CAPACITY : CAPACITY)
            || (!submissions.isEmpty() && nowNs - lastEmptyNs > MAX_BACKLOG_NS);
    if (isOverloaded) {
      closedUntilNs = nowNs + RECOVERY_NS;
    }
    return !isOverloaded;
  }

  void addSubmission(Submission submission, long nowNs) {
    if (submissions.isEmpty()) {
      lastEmptyNs = nowNs;
      updateShortage();
    }
    submissions.add(submission);
    submissionsByDeadline.add(submission);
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
    return resource.findOutage() != null;
  }

  Submission takeNewestSubmission() {
    return removeSubmission(submissions.last());
  }

  @Nullable Submission takeExpiredSubmission(long maxDeadlineNs) {
    return isEmpty() || submissionsByDeadline.first().startDeadlineNs > maxDeadlineNs
        ? null
        : removeSubmission(submissionsByDeadline.first());
  }

  private Submission removeSubmission(Submission submission) {
    submissions.remove(submission);
    submissionsByDeadline.remove(submission);
    return submission;
  }

  /** Returns the error for a group that may not wait here, or whose timeout passed here. */
  Refusal getRefusal() {
    if (priority == Priority.FLOODING_ACCOUNT) {
      Refusal shortage = resource.findShortage(priority);
      return shortage == null || shortage.code() == ErrorCode.OVERLOADED ? FAIR_SHARE : shortage;
    }
    updateShortage();
    return lastShortage;
  }

  private void updateShortage() {
    Refusal shortage = resource.findShortage(priority);
    if (shortage != null) {
      lastShortage = shortage;
    }
  }
}
