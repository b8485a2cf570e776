package io.leglock.coordinator;

import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicaHost;
import io.leglock.coordinator.ReplicaLifecycle.Leadership;
import io.leglock.coordinator.leader.LeaderMetrics;
import io.leglock.coordinator.leader.ShardLeader;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.market.Resubmissions;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.CreditQuery;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.FeedTailQuery;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.protocol.message.replica.CreditReport;
import io.leglock.protocol.message.replica.RatePermitReply;
import io.leglock.protocol.message.replica.RatePermitRequest;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.storage.archive.ShardArchive;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one shard. Any replica that has caught up serves archived outcomes, which
 * never change. Everything else goes to the {@link ShardLeader}, here or on another node.
 */
final class ShardReplica {
  final ReplicaLifecycle lifecycle;
  final IdLookupResponder idLookups;

  private final int index;
  private final LaneContext lane;
  private final ShardArchive archive;
  private final ShardState state;
  private final OutcomeOutbox outcomeOutbox;
  private final ShardFeed feed;
  private final ArchiveLookups lookups;
  private final FragmentBuffer recoveryFragments = new FragmentBuffer();

  ShardReplica(
      int index,
      LaneContext lane,
      ReplicaHost host,
      ShardArchive archive,
      Consumer<LeaderNotice> noticeBroadcaster) {
    this.index = index;
    this.lane = lane;
    this.archive = archive;
    this.lifecycle = new ReplicaLifecycle(index, lane, host, archive, noticeBroadcaster);
    this.idLookups = new IdLookupResponder(lifecycle, archive);
    this.lookups = new ArchiveLookups(archive);
    this.state = lifecycle.state;
    this.outcomeOutbox = lifecycle.outcomeOutbox;
    this.feed =
        new ShardFeed(index, lane, state, archive, outcomeOutbox, this::getLeaderOrRedirect);
  }

  void submitGroup(Requester requester, SubmitView submit) {
    GroupKey id = submit.getGroup().id();
    if (lifecycle.getReplica() == null || !archive.mayContain(id)) {
      routeSubmission(requester, submit, null);
      return;
    }
    SubmitView copy = SubmitView.of(submit.toRecord());
    findStored(requester, id.toId(), stored -> routeSubmission(requester, copy, stored));
  }

  private void routeSubmission(
      Requester requester, SubmitView submit, @Nullable FinalGroup stored) {
    FinalGroup archived = resolveIfServing(stored);
    ShardLeader localLeader = lifecycle.getServingLeader();
    if (archived == null && localLeader != null) {
      localLeader.submitGroup(requester, submit);
    } else if (archived == null) {
      boolean hasOutcome = stored != null;
      requester.sendReply(
          new Redirect(requester.requestId(), index, lifecycle.getRemoteLeaderNode(), hasOutcome));
      if (lifecycle.getRemoteLeaderNode() < 0) {
        // The client retries, and reports NO_QUORUM at its timeout.
        LeaderMetrics.countNoQuorum(lane.getMetrics());
      }
    } else {
      answerResubmission(requester, archived, submit.getGroup().toGroup());
    }
  }

  private void answerResubmission(Requester requester, FinalGroup archived, Group submitted) {
    Outcome outcome = Resubmissions.findOutcome(lane.policy.markets(), archived, submitted);
    if (outcome != null) {
      outcomeOutbox.wrapRequester(requester).sendOutcome(outcome);
    } else {
      requester.sendConflict(submitted.id());
    }
  }

  void readStatus(Requester requester, GroupId id) {
    if (canServeArchive()) {
      findStored(requester, id, stored -> routeRead(requester, id, resolveIfServing(stored)));
    } else {
      routeRead(requester, id, null);
    }
  }

  private void routeRead(Requester requester, GroupId id, @Nullable FinalGroup archived) {
    if (archived != null) {
      outcomeOutbox.wrapRequester(requester).sendStatus(archived.group(), archived.outcome());
      return;
    }
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      localLeader.readStatus(requester, id);
    }
  }

  void readFeed(Requester requester, Grant grant, FeedQuery query) {
    feed.readPage(requester, grant, query, lifecycle.isCaughtUp());
  }

  void readFeedTail(Requester requester, FeedTailQuery query) {
    feed.readTail(requester, query);
  }

  void readPosition(Requester requester) {
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      localLeader.readPosition(requester);
    }
  }

  void setHalted(Requester requester, Grant grant, HaltRequest request) {
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      localLeader.setHalted(requester, grant, request);
    }
  }

  /** Runs {@code action} if this replica leads, and else redirects {@code requester}. */
  void runAtLeader(Requester requester, Consumer<ShardLeader> action) {
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      action.accept(localLeader);
    }
  }

  void readCredit(Requester requester, CreditQuery query) {
    Runnable read =
        () ->
            new CreditReader(lane.policy.creditLimits(), state.getCredit())
                .sendUses(requester, query);
    runAtLeader(requester, leader -> leader.readLinearizably(requester, read));
  }

  void changeTradeDate(Requester requester, TradeDateRequest request) {
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      localLeader.changeTradeDate(requester, request);
    }
  }

  void waiveVenues(Requester requester, WaiverRequest request) {
    ShardLeader localLeader = getLeaderOrRedirect(requester);
    if (localLeader != null) {
      localLeader.waiveVenues(requester, request);
    }
  }

  void onRecoveryRequest(Requester requester, RecoveryRequest request) {
    ShardStop localStop = lifecycle.getLocalStop();
    Replica replica = lifecycle.getReplica();
    ShardLeader leader = lifecycle.getLeader();
    if (localStop != null) {
      requester.sendError(ErrorCode.SHARD_STOPPED, localStop.describeShard(index));
    } else if (lifecycle.getLeadership() == Leadership.BEHIND_ARCHIVE && replica != null) {
      String detail = ShardStop.LOG_BEHIND_ARCHIVE.describeShard(index);
      replica.readLinearizably(() -> requester.sendError(ErrorCode.SHARD_STOPPED, detail));
    } else if (lifecycle.getLeadership() == Leadership.LEADING && replica != null) {
      RecoveryService service =
          new RecoveryService(
              new ShardContext(index, lane, replica, state, archive, outcomeOutbox),
              feed.getReader(),
              recoveryFragments);
      if (leader != null
          && !request.stopsShard()
          && request.change() == null
          && !request.readsPageBelow(state.getOutcomeCount())) {
        // This waits for a venue, without which the shard may be about to stop.
        leader.readLinearizably(requester, () -> service.onRequest(requester, request));
      } else {
        service.onRequest(requester, request);
      }
    } else {
      if (request.stopsShard() && replica != null) {
        // Empty replicas otherwise wait for an initial node that has been replaced.
        replica.bootstrapOnDesiredNodes();
      }
      requester.sendReply(
          new Redirect(requester.requestId(), index, lifecycle.getRemoteLeaderNode()));
    }
  }

  /** Searches the archive even before this replica has caught up. A damaged record counts. */
  CompletableFuture<Boolean> checkForOutcome(GroupId id) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    if (lifecycle.getReplica() == null) {
      result.complete(false);
    } else {
      lookups.findGroup(
          id, stored -> result.complete(stored != null), failure -> result.complete(true));
    }
    return result;
  }

  private void findStored(
      Requester requester, GroupId id, Consumer<@Nullable FinalGroup> listener) {
    lookups.findGroup(
        id,
        listener,
        failure -> failure.sendReply(requester, index, lifecycle.getRemoteLeaderNode()));
  }

  /** The shard may have stopped during a lookup. */
  private boolean canServeArchive() {
    return lifecycle.getLeader() != null || (lifecycle.isCaughtUp() && lifecycle.getStop() == null);
  }

  private @Nullable FinalGroup resolveIfServing(@Nullable FinalGroup stored) {
    return stored == null || !canServeArchive()
        ? null
        : state.getCompletedGroups().resolveGroup(stored);
  }

  private @Nullable ShardLeader getLeaderOrRedirect(Requester requester) {
    ShardLeader localLeader = lifecycle.getServingLeader();
    if (localLeader == null) {
      requester.sendReply(
          new Redirect(requester.requestId(), index, lifecycle.getRemoteLeaderNode()));
    }
    return localLeader;
  }

  void onNodeMessage(Address sender, ShardMessage message) {
    ShardLeader leader = lifecycle.getLeader();
    if (sender.role() == Address.Role.VENUE) {
      onVenueMessage(sender, message);
    } else if (message instanceof Relay relay) {
      if (relay.toVenue()) {
        lane.getNetwork().send(Address.ofVenue(relay.venue()), relay.body());
      } else if (leader != null) {
        leader.onVenueMessage(relay.venue(), sender, relay.body());
      }
    } else if (message instanceof RatePermitRequest request && leader != null) {
      leader.onRatePermitRequest(sender, request);
    } else if (message instanceof RatePermitReply reply && leader != null) {
      leader.onRatePermitReply(reply);
    } else if (message instanceof CreditReport report && leader != null) {
      leader.onCreditReport(report);
    } else if (message instanceof ArchiveRequest request) {
      lifecycle.archiveSource.onRequest(sender, request);
    } else if (message instanceof ArchivePage page) {
      lifecycle.archiveTransfer.onPage(sender, page);
    }
  }

  private void onVenueMessage(Address venue, ShardMessage message) {
    ShardLeader leader = lifecycle.getLeader();
    if (leader != null) {
      leader.onVenueMessage(venue.index(), venue, message);
      return;
    }
    boolean canAnswer = lifecycle.canAnswerVenues();
    boolean isAnswered =
        canAnswer && new FollowerResponder(index, lane, state).trySendOutcome(venue, message);
    if (!isAnswered && lifecycle.getRemoteLeaderNode() >= 0) {
      lane.getMetrics().countEvent("venue_message_relayed");
      Address leaderAddress =
          lane.topology.getReplicaAddress(index, lifecycle.getRemoteLeaderNode());
      lane.getNetwork().send(leaderAddress, new Relay(venue.index(), false, message));
    }
  }

  void onVenueDisconnect(int venue) {
    ShardLeader leader = lifecycle.getLeader();
    if (leader != null) {
      leader.onVenueDisconnect(venue);
    }
  }

  void sendLeaderNotice(Address client) {
    ShardLeader leader = lifecycle.getLeader();
    if (leader != null) {
      lane.getNetwork().send(client, new LeaderNotice(index, leader.getTerm()));
    }
  }

  void markArchiveRemoved() {
    archive.markRemoved();
  }

  /** Does the part of {@link #proposeCommands} that precedes the proposal. */
  void handleAnswers() {
    ShardLeader leader = lifecycle.getLeader();
    if (leader != null) {
      leader.handleAnswers();
    }
  }

  void proposeCommands() {
    ShardLeader leader = lifecycle.getLeader();
    if (leader != null) {
      leader.proposeCommands();
    }
  }

  long poll() {
    lifecycle.pollTransfers();
    lookups.poll();
    if (lifecycle.getReplica() == null) {
      return lifecycle.pollOpening();
    }
    ShardLeader leader = lifecycle.getLeader();
    long deadlineNs = leader == null ? Actor.NO_DEADLINE : leader.poll();
    outcomeOutbox.poll();
    deadlineNs = Math.min(deadlineNs, feed.poll(lifecycle.getServingLeader()));
    // A page that the feed has just read waits for a sync.
    outcomeOutbox.poll();
    return deadlineNs;
  }

  long getOutcomeCount() {
    return archive.getSize();
  }
}
