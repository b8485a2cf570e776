package io.leglock.client;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.StatusReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a submission or a status read.
 *
 * @param group null if a status read did not find the group
 * @param outcome present if and only if the status is COMMITTED or ABORTED
 * @param errorCode present unless the status is COMMITTED, ABORTED or PENDING
 * @param detail explains {@code errorCode}, and is otherwise empty
 * @param replayed whether {@code outcome} is that of an earlier submission, so that this one placed
 *     no order. The client's own retries are one submission, and a status read is none.
 * @param lookedUp whether the shard, with a quorum, found that the group of a refused or rejected
 *     submission had not begun. If not, an earlier submission of the ID may have traded.
 * @param orderDetails those of the submission that began the group, or {@link OrderDetails#NONE}
 */
public record GroupResult(
    GroupId id,
    GroupStatus status,
    @Nullable Group group,
    @Nullable Outcome outcome,
    @Nullable ErrorCode errorCode,
    String detail,
    boolean replayed,
    boolean lookedUp,
    OrderDetails orderDetails) {

  public GroupResult(
      GroupId id,
      GroupStatus status,
      @Nullable Group group,
      @Nullable Outcome outcome,
      @Nullable ErrorCode errorCode,
      String detail,
      boolean replayed,
      boolean lookedUp) {
    this(id, status, group, outcome, errorCode, detail, replayed, lookedUp, OrderDetails.NONE);
  }

  static GroupResult ofKnownGroup(Group group, @Nullable Outcome outcome, boolean replayed) {
    OrderDetails details = outcome == null ? OrderDetails.NONE : outcome.getOrderDetails();
    return ofKnownGroup(group, outcome, replayed, details);
  }

  static GroupResult ofStatus(StatusReply reply) {
    return reply.outcome() == null
        ? ofKnownGroup(reply.group(), null, false, reply.pendingDetails())
        : ofKnownGroup(reply.group(), reply.outcome(), false);
  }

  private static GroupResult ofKnownGroup(
      Group group, @Nullable Outcome outcome, boolean replayed, OrderDetails details) {
    GroupStatus status = GroupStatus.PENDING;
    if (outcome != null) {
      status = outcome.isCommitted() ? GroupStatus.COMMITTED : GroupStatus.ABORTED;
    }
    return new GroupResult(group.id(), status, group, outcome, null, "", replayed, false, details);
  }

  public static GroupResult ofError(
      GroupId id, @Nullable Group group, ErrorCode code, String detail) {
    return ofError(id, group, code, detail, /* lookedUp= */ false);
  }

  static GroupResult ofError(
      GroupId id, @Nullable Group group, ErrorCode code, String detail, boolean lookedUp) {
    return new GroupResult(
        id, GroupStatus.ofError(code), group, null, code, detail, false, lookedUp);
  }

  /** Returns the ClOrdIDs with which FIX began the group, or none. */
  public List<String> clientOrderIds() {
    return orderDetails.clientOrderIds();
  }

  /** Returns the tag of the submission that began the group, or "" if it had none or none did. */
  public String tag() {
    return orderDetails.tag();
  }

  /** Returns whether this is a refusal that says nothing about earlier submissions of the ID. */
  public boolean isRefusedWithoutLookup() {
    return status == GroupStatus.REFUSED && !lookedUp;
  }
}
