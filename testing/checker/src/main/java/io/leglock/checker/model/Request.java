package io.leglock.checker.model;

import java.util.List;

/**
 * One finished client request. Times are Unix microseconds on the client's host.
 *
 * @param client unique among all hosts, since requests of one client are assumed to share a clock
 * @param node the coordinator node that was asked first, or -1 if unknown
 * @param shard the shard of the group, or -1 if unknown
 * @param legs empty for a status read
 * @param answeredMicros when the answer arrived, or when the client timed out
 * @param reason the abort reason or error code, or empty
 * @param lookedUp whether a refusal claimed that the group had not begun
 * @param followedAccount the numbered account whose stream the client read from before it sent any
 *     group until after the last had ended, or {@link #NO_ACCOUNT}
 * @param decidedMicros the {@code decidedAt} of a committed group, or {@link #NO_TIME}
 */
public record Request(
    GroupKey key,
    Kind kind,
    int client,
    int node,
    int shard,
    List<OrderLeg> legs,
    long scheduledMicros,
    long sentMicros,
    long answeredMicros,
    Result result,
    String reason,
    List<LegFill> fills,
    boolean lookedUp,
    int followedAccount,
    long decidedMicros) {
  public static final int NO_ACCOUNT = -1;
  public static final long NO_TIME = 0;

  /** Creates a request whose answer claims no lookup, of a client that reads no stream. */
  public Request(
      GroupKey key,
      Kind kind,
      int client,
      int node,
      int shard,
      List<OrderLeg> legs,
      long scheduledMicros,
      long sentMicros,
      long answeredMicros,
      Result result,
      String reason,
      List<LegFill> fills) {
    this(
        key,
        kind,
        client,
        node,
        shard,
        legs,
        scheduledMicros,
        sentMicros,
        answeredMicros,
        result,
        reason,
        fills,
        false,
        NO_ACCOUNT,
        NO_TIME);
  }

  /** What the client sent. */
  public enum Kind {
    SUBMIT,
    RESUBMIT,
    STATUS,
    /** Nothing: the outcome arrived on the client's stream, at {@code answeredMicros}. */
    STREAM;

    public boolean isSubmission() {
      return this == SUBMIT || this == RESUBMIT;
    }
  }

  /** What the client learned. */
  public enum Result {
    COMMITTED,
    ABORTED,
    PENDING,
    NOT_FOUND,
    /** This request started nothing. It includes invalid and unauthorized requests. */
    REFUSED,
    /** The ID was used with different legs. */
    CONFLICT,
    /** The group may have started. */
    UNKNOWN
  }

  public boolean isSubmission() {
    return kind.isSubmission();
  }

  public boolean isStreamEvent() {
    return kind == Kind.STREAM;
  }

  public boolean hasOutcome() {
    return result == Result.COMMITTED || result == Result.ABORTED;
  }

  /** Returns whether the answer proves that the group had begun. */
  public boolean showsStart() {
    return hasOutcome() || result == Result.PENDING;
  }

  /** Returns whether this request may be the one that started the group. */
  public boolean mayHaveStartedGroup() {
    return isSubmission() && result != Result.REFUSED && result != Result.CONFLICT;
  }

  @Override
  public String toString() {
    return "%s by client %d%s, sent %d, answered %d: %s%s%s%s%s"
        .formatted(
            kind,
            client,
            node < 0 ? "" : " to C" + node,
            sentMicros,
            answeredMicros,
            result,
            reason.isEmpty() ? "" : " " + reason,
            lookedUp ? " after a lookup" : "",
            fills.isEmpty() ? "" : " " + fills,
            legs.isEmpty() ? "" : " for " + legs);
  }
}
