package io.leglock.coordinator;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.SequenceGaps;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.storage.archive.ArchivedGroup;
import io.leglock.storage.log.CorruptLogException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves backups and restores on a shard's Raft leader, which a stopped shard has too. */
record RecoveryService(ShardContext context) {
  private static final int PAGE_GROUPS = 1_024;

  void onRequest(Requester requester, RecoveryRequest request) {
    RecoveryChange change = request.change();
    if (change == null) {
      context
          .replica()
          .readLinearizably(
              () -> runOrRedirect(requester, () -> sendPage(requester, request.position())));
    } else {
      runOrRedirect(requester, () -> proposeChange(requester, change));
    }
  }

  private void runOrRedirect(Requester requester, Runnable archiveRead) {
    try {
      archiveRead.run();
    } catch (CorruptLogException e) {
      requestRetry(requester);
    }
  }

  private void sendPage(Requester requester, long position) {
    ShardState state = context.state();
    List<ArchivedGroup> groups =
        context
            .archive()
            .readGroups(
                group -> group.position() >= position, state.getOutcomeCount(), PAGE_GROUPS);
    requester.sendReply(
        new RecoveryReply(
            requester.requestId(),
            state.getStop() != null,
            new ShardControls(state.listHalts(), state.listTradeDates()),
            groups.stream().map(ArchivedGroup::finalGroup).toList(),
            groups.isEmpty()
                ? state.getOutcomeCount()
                : groups.get(groups.size() - 1).position() + 1));
  }

  private void proposeChange(Requester requester, RecoveryChange change) {
    ShardState state = context.state();
    if (state.getStop() == null) {
      sendPage(requester, Long.MAX_VALUE);
      return;
    }
    if (state.isArchiveAhead()) {
      requester.sendError(
          ErrorCode.SHARD_STOPPED,
          ShardStop.LOG_BEHIND_ARCHIVE.detail() + ": rebuild on empty data directories");
      return;
    }
    Command.Recover command =
        new Command.Recover(
            state.getOutcomeCount(),
            change.withGroups(selectNewGroups(change.groups())),
            SequenceGaps.drawLength(context.lane().getRandom()));
    CommandBatch batch =
        new CommandBatch(
            context.replica().getStatus().term(), context.lane().getUnixTimeMs(), List.of(command));
    // The client repeats a request that gets no reply.
    state.setRecoveryListener(
        applied -> {
          if (applied.gapLength() == command.gapLength()) {
            requester.sendReply(
                new RecoveryReply(
                    requester.requestId(),
                    state.getStop() != null,
                    ShardControls.NONE,
                    List.of(),
                    state.getOutcomeCount()));
          }
        });
    if (!context.replica().propose(new Encoder().write(batch).toByteArray())) {
      requestRetry(requester);
    }
  }

  /** An ID keeps the group that the shard has for it, even one that began after the loss. */
  private List<FinalGroup> selectNewGroups(List<FinalGroup> groups) {
    Map<GroupId, Long> sequenceById = new HashMap<>();
    context
        .state()
        .listOpenGroups()
        .forEach(open -> sequenceById.put(open.getId(), open.getSequence()));
    List<FinalGroup> newGroups = new ArrayList<>();
    for (FinalGroup group : groups) {
      GroupId id = group.group().id();
      if (!context.archive().isDropped(id.epochDay())
          && context.archive().find(id) == null
          && sequenceById.computeIfAbsent(id, unused -> group.sequence()) == group.sequence()) {
        newGroups.add(group);
      }
    }
    return newGroups;
  }

  private void requestRetry(Requester requester) {
    requester.sendReply(new Redirect(requester.requestId(), context.shard(), -1));
  }
}
