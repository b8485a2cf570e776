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

  private static final int MAX_WAITING_POLLS = 1_024;

  private record Poll(Requester requester, FeedTailQuery query, long position, long deadlineNs) {}

  /** The gateways usually ask for the same page. */
  private record CachedPage(long position, long nextPosition, FeedEntries entries) {}

  private final int shard;
  private final LaneContext lane;
  private final ShardArchive archive;
  private final OutcomeOutbox outbox;
  private final FeedReader reader;
  private final Queue<Poll> waitingPolls = new ArrayDeque<>();
  private final Set<Address> markedPeers = new HashSet<>();

  /** The leadership that has passed a linearizable read, and so the checks of a cold start. */
  private @Nullable ShardLeader source;

  private long sourceId;
  private @Nullable CachedPage cachedPage;
  private long syncingPosition;
  private long durablePosition;
  private long markExpiryNs;

  FeedTail(
      int shard, LaneContext lane, ShardArchive archive, OutcomeOutbox outbox, FeedReader reader) {
    this.shard = shard;
    this.lane = lane;
    this.archive = archive;
    this.outbox = outbox;
    this.reader = reader;
  }

  void onQuery(ShardLeader leader, Requester requester, FeedTailQuery query) {
    if (leader.equals(source) && isValid(query)) {
      addPoll(requester, query);
    } else {
      leader.readLinearizably(requester, () -> onConfirmedQuery(leader, requester, query));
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
    if (waitingPolls.size() >= MAX_WAITING_POLLS) {
      requester.sendError(ErrorCode.OVERLOADED, MAX_WAITING_POLLS + " feed polls are waiting");
      return;
    }
    long deadlineNs = lane.getNowNs() + POLL_TIMEOUT_NS;
    markExpiryNs = deadlineNs + POLL_TIMEOUT_NS;
    waitingPolls.add(new Poll(requester, query, selectPosition(query), deadlineNs));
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
    for (int count = waitingPolls.size(); count > 0; count--) {
      Poll poll = waitingPolls.remove();
      if (poll.position() < syncingPosition) {
        sendOutcomes(poll);
      } else if (poll.query().durablePosition() < Math.min(durablePosition, poll.position())
          || lane.getNowNs() >= poll.deadlineNs()) {
        sendPage(poll, poll.position(), FeedEntries.EMPTY);
      } else {
        waitingPolls.add(poll);
      }
    }
    return waitingPolls.isEmpty() ? Actor.NO_DEADLINE : waitingPolls.element().deadlineNs();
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
            redirectPoll(poll);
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
    waitingPolls.forEach(this::redirectPoll);
    waitingPolls.clear();
  }

  private void redirectPoll(Poll poll) {
    poll.requester().sendReply(new Redirect(poll.query().requestId(), shard, -1));
  }
}
