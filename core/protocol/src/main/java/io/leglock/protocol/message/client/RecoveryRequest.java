package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stops a shard or applies {@code change} to a stopped one, or else only reads.
 *
 * @param position where to start reading a page of outcomes, or {@code Long.MAX_VALUE} for none. It
 *     counts from the shard's first outcome, without the feed's offset.
 * @param endPosition where that page ends at the latest
 * @param ids the groups to read after the change
 * @param fragment replaces a {@code change} that is too large for one request
 */
public record RecoveryRequest(
    long requestId,
    int shard,
    boolean stopsShard,
    @Nullable RecoveryChange change,
    long position,
    long endPosition,
    List<GroupId> ids,
    @Nullable RecoveryFragment fragment)
    implements ClientRequest {
  public RecoveryRequest(
      long requestId,
      int shard,
      boolean stopsShard,
      @Nullable RecoveryChange change,
      long position,
      List<GroupId> ids) {
    this(requestId, shard, stopsShard, change, position, Long.MAX_VALUE, ids, null);
  }

  public static RecoveryRequest ofPage(long requestId, int shard, long position, long endPosition) {
    return new RecoveryRequest(
        requestId, shard, false, null, position, endPosition, List.of(), null);
  }

  /** Returns whether this only reads a page that starts below {@code outcomeCount}. */
  public boolean readsPageBelow(long outcomeCount) {
    return !stopsShard
        && change == null
        && fragment == null
        && ids.isEmpty()
        && position < Math.min(endPosition, outcomeCount);
  }

  @Override
  public MessageType getType() {
    return MessageType.RECOVERY_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeInt(shard).writeBoolean(stopsShard).writeNullable(change);
    out.writeLong(position).writeLong(endPosition).writeList(ids).writeNullable(fragment);
  }

  public static RecoveryRequest decode(Decoder in) {
    return new RecoveryRequest(
        in.readLong(),
        in.readInt(),
        in.readBoolean(),
        in.readNullable(RecoveryChange::decode),
        in.readLong(),
        in.readLong(),
        in.readList(GroupId::decode),
        in.readNullable(RecoveryFragment::decode));
  }
}
