package io.leglock.coordinator.leader;

import io.leglock.coordinator.ArchiveLookups;
import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Flag;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.storage.log.CorruptLogException;
import org.jspecify.annotations.Nullable;

/** Reads groups linearizably, so that no client sees PENDING or NOT_FOUND after an outcome. */
final class StatusReader {
  private static final int MAX_PENDING_READS = 16_384;

  private final ShardContext context;
  private final LeaderGroups groups;
  private final RollbackDetector rollbackDetector;
  private final ArchiveLookups lookups;
  private int pendingReadCount;

  StatusReader(ShardContext context, LeaderGroups groups, RollbackDetector rollbackDetector) {
    this.context = context;
    this.groups = groups;
    lookups = new ArchiveLookups(context.archive());
    this.rollbackDetector = rollbackDetector;
  }

  void readStatus(Requester requester, GroupId id) {
    startRead(
        requester,
        () ->
            lookups.findGroup(
                id,
                archived -> sendStatus(requester, id, archived),
                failure -> failure.sendReply(requester, context.shard(), -1)));
  }

  void poll() {
    lookups.poll();
  }

  /** Runs {@code read}, which claims to have every outcome. */
  void readLinearizably(Requester requester, Runnable read) {
    Refusal awaitedVenue = rollbackDetector.findAwaitedVenueRefusal();
    if (awaitedVenue != null) {
      requester.sendError(ErrorCode.UNKNOWN, awaitedVenue.detail());
    } else {
      startRead(requester, read);
    }
  }

  private void startRead(Requester requester, Runnable read) {

    if (pendingReadCount >= MAX_PENDING_READS) {
      requester.sendError(ErrorCode.OVERLOADED, MAX_PENDING_READS + " reads are waiting");
      return;
    }
    pendingReadCount++;
    context
        .replica()
        .readLinearizably(
            () -> {
              pendingReadCount--;
              try {
                read.run();
              } catch (CorruptLogException e) {
                requester.sendReply(new Redirect(requester.requestId(), context.shard(), -1));
              }
            });
  }

  private void sendStatus(Requester requester, GroupId id, @Nullable FinalGroup archived) {
    LeaderGroupState group = groups.findById(id);
    if (archived != null) {
      context
          .outcomeOutbox()
          .wrapRequester(requester)
          .sendStatus(archived.group(), archived.outcome());
    } else if (context.archive().isDropped(id.epochDay())) {
      requester.sendError(ErrorCode.TRADE_DATE_DROPPED, TradeDateAdmission.describeDrop(id));
    } else if (group != null
        && group.hasFlag(Flag.BEGUN)
        && rollbackDetector.precedesColdStart(group)) {
      requester.sendError(
          ErrorCode.UNKNOWN,
          "the group was open when the shard's replicas restarted, and its venues have not answered yet");
    } else if (group != null && group.hasFlag(Flag.BEGUN)) {
      OpenGroup open = group.getOpenGroup();
      requester.sendPendingStatus(open.getGroup(), open.getSubmitter().details());
    } else {
      String delay = rollbackDetector.findNotFoundDelay();
      requester.sendError(
          delay == null ? ErrorCode.NOT_FOUND : ErrorCode.UNKNOWN,
          delay == null ? describeAbsentId(id) : delay);
    }
  }

  private static String describeAbsentId(GroupId id) {
    return "no group with id \""
        + id.text()
        + (id.tradeDate() == null
            ? "\" and no tradeDate has begun: a group that has a tradeDate is found only with it"
            : "\" and tradeDate " + id.tradeDate() + " has begun");
  }
}
