package io.leglock.coordinator;

import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.storage.archive.ArchivedGroup;
import io.leglock.storage.archive.GroupPage;
import io.leglock.storage.archive.OutcomeArchive;
import io.leglock.storage.archive.ShardArchive;
import java.util.List;
import java.util.function.Predicate;

/** Answers reads of a shard's outcome feed, which omits the outcomes of dropped trade dates. */
final class FeedPages {
  private static final int PAGE_GROUPS = 1_024;

  private final ShardState state;
  private final ShardArchive archive;

  FeedPages(ShardState state, ShardArchive archive) {
    this.state = state;
    this.archive = archive;
  }

  /** Sends the page unless it is the last, and returns whether it did. */
  boolean trySendInnerPage(Requester requester, Grant grant, FeedQuery query) {
    long position = toArchivePosition(query);
    if (position < 0 || position >= state.getOutcomeCount() - PAGE_GROUPS) {
      return false;
    }
    FeedPage page = readPage(grant, query);
    if (!page.atEnd()) {
      requester.sendReply(page);
    }
    return !page.atEnd();
  }

  /** The last page is right only if this replica has applied every outcome that was reported. */
  void sendPage(Requester requester, Grant grant, FeedQuery query) {
    long position = toArchivePosition(query);
    if (position < 0 || position > state.getOutcomeCount()) {
      requester.sendError(
          ErrorCode.INVALID,
          ("the cursor's position %d is not among the shard's %d outcomes, as after a recovery:"
                  + " read again without a cursor, and skip the IDs that you have")
              .formatted(query.position(), state.getOutcomeCount()));
    } else {
      requester.sendReply(readPage(grant, query));
    }
  }

  private FeedPage readPage(Grant grant, FeedQuery query) {
    GroupPage page = readGroups(query, toArchivePosition(query));
    long nextPosition = page.nextPosition();
    List<FinalGroup> visibleGroups =
        page.groups().stream()
            .map(group -> state.getCompletedGroups().resolveGroup(group.finalGroup()))
            .filter(entry -> grant.allowsAccount(entry.group().id().account()))
            .filter(entry -> getDecidedAtMs(entry) >= query.sinceMs())
            .toList();
    return new FeedPage(
        query.requestId(),
        state.getFeedOffset() + nextPosition,
        nextPosition == state.getOutcomeCount(),
        visibleGroups);
  }

  /**
   * A recovery can reorder the outcomes, so it moves all earlier cursors out of the valid range.
   */
  private long toArchivePosition(FeedQuery query) {
    return query.position() == 0 ? 0 : query.position() - state.getFeedOffset();
  }

  private GroupPage readGroups(FeedQuery query, long position) {
    Predicate<ArchivedGroup> startCondition =
        group -> group.position() >= position && group.maxDecidedAtMs() >= query.sinceMs();
    if (query.epochDay() == TradeDates.NONE) {
      return archive.readGroups(startCondition, state.getOutcomeCount(), PAGE_GROUPS);
    }
    OutcomeArchive partition = archive.findPartition(query.epochDay());
    return partition == null
        ? new GroupPage(List.of(), state.getOutcomeCount())
        : partition.readGroups(startCondition, state.getOutcomeCount(), PAGE_GROUPS);
  }

  private static long getDecidedAtMs(FinalGroup entry) {
    Provenance provenance = entry.outcome().provenance();
    return provenance == null ? 0 : provenance.decidedAtMs();
  }
}
