package io.leglock.client;

import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A read of a shard's feed. After a full page the reader is probably far behind, so the next page
 * is first requested from a follower, whose lane has less work than the leader's.
 */
final class FeedRequest extends PageRequest {
  /** False for a query of the tail or of few accounts, which only the leader serves. */
  private final boolean isBulkQuery;

  private @Nullable ShardRoute route;

  FeedRequest(int shard, LongFunction<ClientRequest> queryFactory, long resultDeadlineNs) {
    super(shard, queryFactory, resultDeadlineNs);
    isBulkQuery = queryFactory.apply(0) instanceof FeedQuery query && !query.filter().isSelective();
  }

  /** It keeps to one follower, which has the bookmarks of the previous page. */
  @Override
  @Nullable NodeLink selectReplica(ShardRoute shardRoute) {
    route = shardRoute;
    if (isBulkQuery && shardRoute.hasFeedBacklog && getAttemptCount() == 0) {
      List<NodeLink> followers = shardRoute.listReadyFollowers();
      if (!followers.isEmpty()) {
        return followers.get(0);
      }
    }
    return super.selectReplica(shardRoute);
  }

  @Override
  void reportReply(ClientReply result, long nowNs) {
    if (isBulkQuery && route != null && result instanceof FeedPage page) {
      route.hasFeedBacklog = page.entries().getByteCount() >= FeedPage.TARGET_BYTES;
    }
    super.reportReply(result, nowNs);
  }
}
