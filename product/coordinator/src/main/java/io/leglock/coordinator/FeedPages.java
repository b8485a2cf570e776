package io.leglock.coordinator;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.storage.archive.OutcomeArchive;
import java.util.List;

/** Answers reads of a shard's outcome feed. */
final class FeedPages {
  private static final int PAGE_GROUPS = 1_024;

  private FeedPages() {}

  static boolean isLastPage(OutcomeArchive archive, long position) {
    return position >= archive.getSize() - PAGE_GROUPS;
  }

  /** The last page is right only if {@code archive} has every outcome that was reported. */
  static void sendPage(Requester requester, Grant grant, OutcomeArchive archive, long position) {
    if (position > archive.getSize()) {
      requester.sendError(
          ErrorCode.INVALID,
          "the cursor's position "
              + position
              + " is beyond the shard's "
              + archive.getSize()
              + " outcomes");
      return;
    }
    List<FinalGroup> groups = archive.read(position, PAGE_GROUPS);
    long nextPosition = position + groups.size();
    List<FinalGroup> visibleGroups =
        groups.stream().filter(entry -> grant.allowsAccount(entry.group().id().account())).toList();
    requester.sendReply(
        new FeedPage(
            requester.requestId(), nextPosition, nextPosition == archive.getSize(), visibleGroups));
  }
}
