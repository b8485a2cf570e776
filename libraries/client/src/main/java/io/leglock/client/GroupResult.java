package io.leglock.client;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.ErrorCode;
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
 */
public record GroupResult(
    GroupId id,
    GroupStatus status,
    @Nullable Group group,
    @Nullable Outcome outcome,
    @Nullable ErrorCode errorCode,
    String detail,
    boolean replayed) {

  static GroupResult ofKnownGroup(Group group, @Nullable Outcome outcome, boolean replayed) {
    GroupStatus status = GroupStatus.PENDING;
    if (outcome != null) {
      status = outcome.isCommitted() ? GroupStatus.COMMITTED : GroupStatus.ABORTED;
    }
    return new GroupResult(group.id(), status, group, outcome, null, "", replayed);
  }

  public static GroupResult ofError(
      GroupId id, @Nullable Group group, ErrorCode code, String detail) {
    return new GroupResult(id, GroupStatus.ofError(code), group, null, code, detail, false);
  }
}
