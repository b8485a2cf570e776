package io.leglock.coordinator;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.SequenceGaps;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryFragment;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.storage.log.CorruptLogException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Serves backups and recoveries on a shard's Raft leader, which a stopped shard has too. */
record RecoveryService(ShardContext context, FeedReader feedReader, FragmentBuffer fragments) {
  private static final int LOOKUP_BYTES = 256 << 10;
  private static final Outcome PLACEHOLDER_OUTCOME =
      Outcome.ofAbort(AbortReason.of(AbortCode.REASON_LOST));

  void onRequest(Requester requester, RecoveryRequest request) {
    if (request.readsPageBelow(context.state().getOutcomeCount())) {
      sendPage(requester, request);
      return;
    }
    Runnable reply = () -> runOrRedirect(requester, () -> sendReply(requester, request));
    RecoveryFragment fragment = request.fragment();
    if (fragment != null && context.state().getStop() != null) {
      onFragment(requester, fragment, reply);
      return;
    }
    RecoveryChange change = request.change();
    if (change == null ? !request.stopsShard() : context.state().getStop() == null) {
      context.replica().readLinearizably(reply);
    } else if (change == null) {
      long feedOffset =
          context.lane().getRandom().nextLong(FeedPage.MIN_RECOVERED_POSITION, 1L << 62);
      proposeCommands(
          requester,
          List.of(
              Command.StartHistory.createRandom(context.lane().getRandom()),
              new Command.BeginRecovery(feedOffset)),
          reply);
    } else {
      runOrRedirect(requester, () -> proposeChange(requester, change, reply));
    }
  }

  /** An applied outcome is final, so even a deposed leader may send it. */
  private void sendPage(Requester requester, RecoveryRequest request) {
    ShardState state = context.state();
    long feedOffset = state.getFeedOffset();
    feedReader.readPage(
        requester,
        FeedFilter.ALL,
        feedOffset + request.position(),
        feedOffset + Math.min(request.endPosition(), state.getOutcomeCount()),
        (entries, nextPosition) ->
            requester.sendReply(
                new RecoveryReply(
                    requester.requestId(),
                    state.getStop(),
                    ShardControls.NONE,
                    entries,
                    List.of(),
                    List.of(),
                    /* answeredIdCount= */ 0,
                    nextPosition - feedOffset,
                    feedOffset,
                    state.getNextSequence(),
                    /* pendingSequence= */ 0,
                    HistoryPath.NONE)));
  }

  private void onFragment(Requester requester, RecoveryFragment fragment, Runnable reply) {
    if (!fragments.tryAddFragment(fragment)) {
      requester.sendError(
          ErrorCode.INVALID,
          "the leader cannot add a change's fragment at offset %d: repeat the command"
              .formatted(fragment.offset()));
    } else if (!fragment.isLast()) {
      reply.run();
    } else {
      RecoveryChange change;
      try {
        change = fragments.decodeChange();
      } catch (MalformedDataException e) {
        requester.sendError(ErrorCode.INVALID, "the fragments are no change: " + e.getMessage());
        return;
      }
      Runnable finalReply =
          () -> {
            fragments.releaseBytes();
            reply.run();
          };
      runOrRedirect(requester, () -> proposeChange(requester, change, finalReply));
    }
  }

  private void runOrRedirect(Requester requester, Runnable archiveRead) {
    try {
      archiveRead.run();
    } catch (CorruptLogException e) {
      requestRetry(requester);
    }
  }

  private void sendReply(Requester requester, RecoveryRequest request) {
    ShardState state = context.state();
    if (request.readsPageBelow(state.getOutcomeCount())) {
      sendPage(requester, request);
      return;
    }
    List<FinalGroup> groups = new ArrayList<>();
    List<FinalGroup> openGroups = new ArrayList<>();
    int answeredIdCount = findGroups(request.ids(), groups, openGroups);
    if (request.stopsShard()) {
      state.getGroups().listOpenGroups().stream()
          .filter(open -> open.getPhase() != OpenGroup.Phase.COMMITTED)
          .map(
              open ->
                  new FinalGroup(
                      open.getSequence(), new Group(open.getId(), List.of()), PLACEHOLDER_OUTCOME))
          .forEach(openGroups::add);
    }
    boolean readsControls =
        request.position() == Long.MAX_VALUE
            && request.ids().isEmpty()
            && request.fragment() == null;
    requester.sendReply(
        new RecoveryReply(
            requester.requestId(),
            state.getStop(),
            readsControls
                ? new ShardControls(
                    state.getControls().listHalts(), state.getControls().listTradeDates())
                : ShardControls.NONE,
            FeedEntries.EMPTY,
            groups,
            openGroups,
            answeredIdCount,
            state.getOutcomeCount(),
            state.getFeedOffset(),
            state.getNextSequence(),
            state.getGroups().listOpenGroups().stream()
                .filter(open -> open.getPhase() != OpenGroup.Phase.COMMITTED)
                .mapToLong(OpenGroup::getSequence)
                .min()
                .orElse(state.getNextSequence()),
            readsControls ? state.getHistory().getPath() : HistoryPath.NONE));
  }

  /** Adds the groups of a prefix of {@code ids} that fits one reply, and returns its length. */
  private int findGroups(
      List<GroupId> ids, List<FinalGroup> archivedGroups, List<FinalGroup> openGroups) {
    Map<GroupId, Long> sequenceById = ids.isEmpty() ? Map.of() : mapOpenSequences();
    Encoder replyBytes = new Encoder();
    int idCount = 0;
    while (idCount < ids.size() && replyBytes.getLength() < LOOKUP_BYTES) {
      GroupId id = ids.get(idCount++);
      FinalGroup archived = context.archive().find(id);
      OpenGroup open =
          sequenceById.containsKey(id)
              ? context.state().getGroups().findOpenGroup(sequenceById.get(id))
              : null;
      if (archived != null) {
        FinalGroup group = context.state().getCompletedGroups().resolveGroup(archived);
        archivedGroups.add(group);
        replyBytes.write(group);
      } else if (open != null) {
        FinalGroup group = open.toFinalGroup();
        openGroups.add(group);
        replyBytes.write(group);
      }
    }
    return idCount;
  }

  /** An ID keeps the group that the shard has for it, even one that began after the loss. */
  private void proposeChange(Requester requester, RecoveryChange change, Runnable reply) {
    try {
      change.validateRanges();
    } catch (IllegalArgumentException e) {
      requester.sendError(ErrorCode.INVALID, String.valueOf(e.getMessage()));
      return;
    }
    ShardState state = context.state();
    Map<GroupId, Long> sequenceById = mapOpenSequences();
    List<FinalGroup> newGroups = new ArrayList<>();
    List<FinalGroup> completedGroups = new ArrayList<>();
    for (FinalGroup group : change.groups()) {
      GroupId id = group.group().id();
      FinalGroup archived = context.archive().find(id);
      if (archived != null) {
        if (group.completes(state.getCompletedGroups().resolveGroup(archived))) {
          completedGroups.add(group);
        }
      } else if (!context.archive().isDropped(id.epochDay())
          && sequenceById.computeIfAbsent(id, unused -> group.sequence()) == group.sequence()) {
        newGroups.add(group);
      }
    }
    String excess = state.getCompletedGroups().findExceededLimit(completedGroups);
    if (excess != null) {
      requester.sendError(
          ErrorCode.SHARD_STOPPED,
          "more than "
              + excess
              + " rebuilt groups are incomplete: repeat the command on empty data directories");
      return;
    }
    CreditRecovery credit =
        new CreditRecovery(context.lane().getPolicy(), context.lane().getUnixTimeMs());
    newGroups.forEach(credit::addGroup);
    completedGroups.forEach(credit::addGroup);
    completedGroups.addAll(listOpenGroupsToDrop(change));
    proposeCommands(
        requester,
        List.of(
            new Command.CompleteGroups(completedGroups),
            new Command.RestoreCredit(state.getOutcomeCount(), credit.listCharges()),
            new Command.Recover(
                state.getOutcomeCount(),
                change.withGroups(newGroups),
                SequenceGaps.drawLength(context.lane().getRandom()))),
        reply);
  }

  /**
   * A rolled-back log can have open groups of a date that {@code change} drops, and they would
   * prevent the drop. Completing them closes them, and the drop in the same entry deletes the
   * placeholder outcomes.
   */
  private List<FinalGroup> listOpenGroupsToDrop(RecoveryChange change) {
    Set<Integer> droppedEpochDays = change.controls().listDroppedEpochDays();
    return context.state().getGroups().listOpenGroups().stream()
        .filter(open -> droppedEpochDays.contains(open.getId().epochDay()))
        .map(open -> new FinalGroup(open.getSequence(), open.getGroup(), PLACEHOLDER_OUTCOME))
        .toList();
  }

  /** Runs {@code reply} if the last command takes effect. Otherwise the client repeats it. */
  private void proposeCommands(Requester requester, List<Command> commands, Runnable reply) {
    context
        .state()
        .setRecoveryListener(
            applied -> {
              if (applied.equals(commands.get(commands.size() - 1))) {
                reply.run();
              }
            });
    CommandBatch batch =
        new CommandBatch(
            context.replica().getStatus().term(), context.lane().getUnixTimeMs(), commands);
    if (!context.replica().propose(new Encoder().write(batch).toByteArray())) {
      requestRetry(requester);
    }
  }

  private Map<GroupId, Long> mapOpenSequences() {
    Map<GroupId, Long> sequenceById = new HashMap<>();
    context
        .state()
        .getGroups()
        .listOpenGroups()
        .forEach(open -> sequenceById.put(open.getId(), open.getSequence()));
    return sequenceById;
  }

  private void requestRetry(Requester requester) {
    requester.sendReply(new Redirect(requester.requestId(), context.shard(), -1));
  }
}
