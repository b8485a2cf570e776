package io.leglock.coordinator;

import io.leglock.coordinator.leader.ShardLeader;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.message.MessageBuffer;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedMark;
import io.leglock.protocol.message.client.FeedTailPage;
import io.leglock.protocol.message.client.FeedTailQuery;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.storage.archive.ShardArchive;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers the gateways' long polls for a shard's newest outcomes. Each gateway process costs one
 * page for each sync of the archive, however many streams it serves.
 */
final class FeedTail implements OutcomeOutbox.SyncObserver {
  /** Below a client's attempt timeout. */
  private static final long POLL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** News of a sync alone waits this long for the next outcomes, which can carry it. */
  private static final long DURABILITY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(4);

  /** The queries that need a linearizable read share one round of heartbeats in this interval. */
  private static final long CONFIRMATION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int MAX_WAITING_POLLS = 1_024;

  private record Poll(Requester requester, FeedTailQuery query, long position, long deadlineNs) {}

  private record UnconfirmedQuery(Requester requester, FeedTailQuery query) {}

  /** The gateways usually ask for the same page. */
  private record CachedPage(long position, long nextPosition, FeedEntries entries) {}

  private final int shard;
  private final LaneContext lane;
  private final ShardArchive archive;
  private final OutcomeOutbox outbox;
  private final FeedReader reader;
  private final Queue<Poll> waitingPolls = new ArrayDeque<>();
  private final Queue<UnconfirmedQuery> unconfirmedQueries = new ArrayDeque<>();
  private final Set<Address> markedPeers = new HashSet<>();

  /** The leadership that has passed a linearizable read, and so the checks of a cold start. */
  private @Nullable ShardLeader source;

  private long sourceId;
  private @Nullable CachedPage cachedPage;
  private long syncingPosition;
  private long durablePosition;
  private long durableSinceNs;
  private long markExpiryNs;
  private long nextConfirmationNs;

  FeedTail(
      int shard, LaneContext lane, ShardArchive archive, OutcomeOutbox outbox, FeedReader reader) {
    this.shard = shard;
    this.lane = lane;
    this.archive = archive;
    this.outbox = outbox;
    this.reader = reader;
  }

  void onQuery(ShardLeader leader, Requester requester, FeedTailQuery query) {
    if (waitingPolls.size() + unconfirmedQueries.size() >= MAX_WAITING_POLLS) {
      requester.sendError(ErrorCode.OVERLOADED, MAX_WAITING_POLLS + " feed polls are waiting");
    } else if (leader.equals(source) && isValid(query)) {
      addPoll(requester, query);
    } else {
      unconfirmedQueries.add(new UnconfirmedQuery(requester, query));
    }
  }

  /** Returns the deadline. */
  private long confirmQueries(@Nullable ShardLeader leader) {
    if (unconfirmedQueries.isEmpty()) {
      return Actor.NO_DEADLINE;
    } else if (lane.getNowNs() < nextConfirmationNs) {
      return nextConfirmationNs;
    }
    startConfirmations(leader);
    return Actor.NO_DEADLINE;
  }

  /** In {@link #confirmQueries}, the first use of the lambda would deoptimize the shard's poll. */
  private void startConfirmations(@Nullable ShardLeader leader) {
    nextConfirmationNs = lane.getNowNs() + CONFIRMATION_INTERVAL_NS;
    while (!unconfirmedQueries.isEmpty()) {
      UnconfirmedQuery next = unconfirmedQueries.remove();
      if (leader == null) {
        redirectRequester(next.requester());
      } else {
        leader.readLinearizably(
            next.requester(), () -> onConfirmedQuery(leader, next.requester(), next.query()));
      }
    }
  }

  private void onConfirmedQuery(ShardLeader leader, Requester requester, FeedTailQuery query) {
    if (!leader.equals(source)) {
      redirectPolls();
      source = leader;
      sourceId = lane.getRandom().nextLong();
      // A recovery may have changed the offset of the positions.
      syncingPosition = 0;
      durablePosition = 0;
      cachedPage = null;
    }
    if (query.durablePosition() == FeedTailQuery.END) {
      long endPosition = reader.getEndPosition();
      outbox
          .wrapRequester(requester)
          .sendReply(createPage(query, endPosition, endPosition, FeedEntries.EMPTY));
    } else if (isValid(query)) {
      addPoll(requester, query);
    } else {
      reader.rejectPosition(requester, selectPosition(query));
    }
  }

  private boolean isValid(FeedTailQuery query) {
    return query.durablePosition() != FeedTailQuery.END
        && reader.countOutcomesAfter(selectPosition(query)) >= 0;
  }

  private long selectPosition(FeedTailQuery query) {
    return query.sourceId() == sourceId ? query.position() : query.durablePosition();
  }

  private void addPoll(Requester requester, FeedTailQuery query) {
    long deadlineNs = lane.getNowNs() + POLL_TIMEOUT_NS;
    markExpiryNs = deadlineNs + POLL_TIMEOUT_NS;
    waitingPolls.add(new Poll(requester, query, selectPosition(query), deadlineNs));
  }

  /** Returns whether a sync since the last recovery covers the outcomes before {@code position}. */
  boolean isDurable(long position) {
    return position <= durablePosition && reader.countOutcomesAfter(durablePosition) >= 0;
  }

  @Override
  public boolean needsSync() {
    return !waitingPolls.isEmpty() && reader.getEndPosition() > syncingPosition;
  }

  @Override
  public void onSyncStart() {
    syncingPosition = reader.getEndPosition();
  }

  @Override
  public void onSyncEnd(MessageBuffer replies) {
    if (syncingPosition == durablePosition) {
      return;
    }
    durablePosition = syncingPosition;
    durableSinceNs = lane.getNowNs();
    if (source != null && lane.getNowNs() < markExpiryNs) {
      FeedMark mark = new FeedMark(shard, sourceId, durablePosition);
      for (int index = 0; index < replies.getMessageCount(); index++) {
        if (markedPeers.add(replies.getPeer(index))) {
          lane.getNetwork().send(replies.getPeer(index), mark);
        }
      }
      markedPeers.clear();
    }
  }

  /** Answers the polls that are due, and returns the deadline. */
  long poll(@Nullable ShardLeader leader) {
    if (source != null && !source.equals(leader)) {
      source = null;
      redirectPolls();
    }
    long deadlineNs = confirmQueries(leader);
    for (int count = waitingPolls.size(); count > 0; count--) {
      Poll poll = waitingPolls.remove();
      long dueNs =
          poll.query().durablePosition() < Math.min(durablePosition, poll.position())
              ? Math.min(poll.deadlineNs(), durableSinceNs + DURABILITY_DELAY_NS)
              : poll.deadlineNs();
      if (poll.position() < syncingPosition) {
        sendOutcomes(poll);
      } else if (lane.getNowNs() >= dueNs) {
        sendPage(poll, poll.position(), FeedEntries.EMPTY);
      } else {
        waitingPolls.add(poll);
        deadlineNs = Math.min(deadlineNs, dueNs);
      }
    }
    return deadlineNs;
  }

  private void sendOutcomes(Poll poll) {
    if (cachedPage != null && cachedPage.position() == poll.position()) {
      sendPage(poll, cachedPage.nextPosition(), cachedPage.entries());
      return;
    }
    long readSourceId = sourceId;
    reader.readTail(
        poll.requester(),
        poll.position(),
        syncingPosition,
        (entries, nextPosition) -> {
          if (sourceId == readSourceId) {
            cachedPage = new CachedPage(poll.position(), nextPosition, entries);
            sendPage(poll, nextPosition, entries);
          } else {
            redirectRequester(poll.requester());
          }
        });
  }

  private void sendPage(Poll poll, long nextPosition, FeedEntries entries) {
    poll.requester().sendReply(createPage(poll.query(), durablePosition, nextPosition, entries));
  }

  private FeedTailPage createPage(
      FeedTailQuery query, long pageDurablePosition, long nextPosition, FeedEntries entries) {
    return new FeedTailPage(
        query.requestId(),
        sourceId,
        pageDurablePosition,
        nextPosition,
        archive.countDroppedDates() == query.droppedDateCount()
            ? List.of()
            : archive.listDroppedEpochDays(),
        entries);
  }

  private void redirectPolls() {
    waitingPolls.forEach(poll -> redirectRequester(poll.requester()));
    waitingPolls.clear();
  }

  private void redirectRequester(Requester requester) {
    requester.sendReply(new Redirect(requester.requestId(), shard, -1));
  }
}
