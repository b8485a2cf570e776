package io.leglock.coordinator;

import io.leglock.coordinator.leader.ShardLeader;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.FeedTailQuery;
import io.leglock.storage.archive.ShardArchive;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves a replica's outcome feed, which omits the outcomes of dropped trade dates. */
final class ShardFeed {
  private final ShardArchive archive;
  private final OutcomeOutbox outbox;
  private final Function<Requester, @Nullable ShardLeader> leaderFinder;
  private final FeedReader reader;
  private final FeedTail tail;

  /** {@code leaderFinder} redirects the requester if it returns null. */
  ShardFeed(
      int shard,
      LaneContext lane,
      ShardState state,
      ShardArchive archive,
      OutcomeOutbox outbox,
      Function<Requester, @Nullable ShardLeader> leaderFinder) {
    this.archive = archive;
    this.outbox = outbox;
    this.leaderFinder = leaderFinder;
    reader = new FeedReader(shard, lane, state, archive);
    tail = new FeedTail(shard, lane, archive, outbox, reader);
    outbox.setSyncObserver(tail);
  }

  FeedReader getReader() {
    return reader;
  }

  /**
   * Any replica that has caught up serves a page that is not the last. A page that uses the account
   * index usually is the last.
   */
  void readPage(Requester requester, Grant grant, FeedQuery query, boolean isCaughtUp) {
    int epochDay = query.filter().epochDay();
    if (archive.isDropped(epochDay)) {
      requester.sendError(
          ErrorCode.TRADE_DATE_DROPPED,
          "tradeDate " + TradeDates.formatEpochDay(epochDay) + " is dropped");
    } else if (isCaughtUp
        && reader.countOutcomesAfter(query.position()) > FeedPage.MAX_SCANNED_COUNT
        && (query.position() == 0
            ? query.filter().sinceMs() == 0
            : !query.filter().isSelective())) {
      sendPage(requester, grant, query, /* isLinearizable= */ false);
    } else {
      sendLinearizablePage(requester, grant, query);
    }
  }

  void readTail(Requester requester, FeedTailQuery query) {
    ShardLeader leader = leaderFinder.apply(requester);
    if (leader != null) {
      tail.onQuery(leader, requester, query);
    }
  }

  /** Must follow the poll of the outbox. Returns the deadline. */
  long poll(@Nullable ShardLeader servingLeader) {
    return Math.min(tail.poll(servingLeader), reader.poll());
  }

  /** Only a leader with a quorum knows that no later outcome has been reported. */
  private void sendLinearizablePage(Requester requester, Grant grant, FeedQuery query) {
    ShardLeader leader = leaderFinder.apply(requester);
    if (leader != null) {
      leader.readLinearizably(
          requester, () -> sendPage(requester, grant, query, /* isLinearizable= */ true));
    }
  }

  private void sendPage(Requester requester, Grant grant, FeedQuery query, boolean isLinearizable) {
    if (reader.countOutcomesAfter(query.position()) < 0) {
      reader.rejectPosition(requester, query.position());
      return;
    }
    long endPosition = reader.getEndPosition();
    reader.readPage(
        requester,
        query.filter().restrictAccounts(AccountSet.ofReadable(grant)),
        query.position(),
        endPosition,
        (entries, nextPosition) -> {
          boolean atEnd = nextPosition == endPosition;
          if (atEnd && !isLinearizable && query.filter().epochDay() != TradeDates.NONE) {
            // A repeated export must have the same pages, however far this replica lags.
            sendLinearizablePage(requester, grant, query);
          } else {
            (tail.isDurable(nextPosition) ? requester : outbox.wrapRequester(requester))
                .sendReply(
                    new FeedPage(
                        query.requestId(), nextPosition, atEnd && isLinearizable, entries));
          }
        });
  }
}
