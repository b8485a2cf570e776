package io.leglock.protocol.message.client;

import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link RecoveryRequest}.
 *
 * @param controls empty if the request has a position, IDs or a fragment
 * @param page the outcomes from the request's position, as the archive stores them
 * @param groups the outcomes of the request's IDs
 * @param openGroups those of the request's IDs that have begun and have no outcome, each with the
 *     fills of its COMMIT decision, or else with an abort. The reply to a stop has the sequence
 *     number and the ID of every such group instead.
 * @param answeredIdCount how many of the request's IDs this reply covers, which bounds its size
 * @param feedOffset changes with each recovery, which can reorder and complete outcomes
 * @param pendingSequence 0 in the reply with a page. Otherwise every group below it has an outcome
 * @param history the entries that produced {@code controls}, and empty in the same cases
 */
public record RecoveryReply(
    long requestId,
    @Nullable ShardStop stop,
    ShardControls controls,
    FeedEntries page,
    List<FinalGroup> groups,
    List<FinalGroup> openGroups,
    int answeredIdCount,
    long nextPosition,
    long feedOffset,
    long nextSequence,
    long pendingSequence,
    HistoryPath history)
    implements ClientReply {
  @Override
  public MessageType getType() {
    return MessageType.RECOVERY_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeNullable(stop).write(controls).write(page);
    out.writeList(groups).writeList(openGroups).writeInt(answeredIdCount).writeLong(nextPosition);
    out.writeLong(feedOffset).writeLong(nextSequence).writeLong(pendingSequence).write(history);
  }

  public static RecoveryReply decode(Decoder in) {
    return new RecoveryReply(
        in.readLong(),
        in.readNullable(ShardStop::decode),
        ShardControls.decode(in),
        FeedEntries.decode(in),
        in.readList(FinalGroup::decode),
        in.readList(FinalGroup::decode),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        HistoryPath.decode(in));
  }
}
