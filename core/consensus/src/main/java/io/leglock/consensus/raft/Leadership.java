package io.leglock.consensus.raft;

import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.raft.PeerMessage.TimeoutNow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One term as leader: its links, reads, membership steps and transfer. */
final class Leadership {
  private static final int MAX_UNCOMMITTED_COUNT = 1024;
  private static final int STEP_DOWN_MARGIN_TICKS = 2;

  /** 5 s, which outlasts a restart. */
  private static final int DEAD_VOTER_TICKS = 200;

  private static final long TRANSFER_TIMEOUT_NS = 200_000_000;
  private static final long REQUIRED_TRANSFER_TIMEOUT_NS = 2_000_000_000;

  private final ConsensusContext context;
  private final RaftCore core;
  private final EntryBuffer entries;
  private final PeerSender sender;
  private final ShardLog log;
  private final Applier applier;
  private final ReplicaHealth health;
  private final int term;
  private final long termStartIndex;
  private final List<FollowerLink> links = new ArrayList<>();
  private final ReadQueue reads;
  private long recentCommitIndex;
  private long readyIndex;
  private int transferNode = -1;
  private long transferStartNs;
  private boolean isTimeoutNowSent;

  /** Starts a leadership whose first entry is the last of {@code entries}. */
  Leadership(
      ConsensusContext context,
      RaftCore core,
      EntryBuffer entries,
      PeerSender sender,
      ShardLog log,
      Applier applier,
      ReplicaHealth health) {
    this.context = context;
    this.core = core;
    this.entries = entries;
    this.sender = sender;
    this.log = log;
    this.applier = applier;
    this.health = health;
    health.onLeadershipStarted();
    term = core.getTerm();
    termStartIndex = entries.getLastIndex();
    recentCommitIndex = termStartIndex;
    readyIndex = termStartIndex;
    reads = new ReadQueue(core, this::startReadRound);
    updateLinks(core.getEffectiveMembership());
    context.metrics().countEvent("raft_leader_elected");
  }

  boolean isCurrent() {
    return core.isLeader() && core.getTerm() == term;
  }

  @Nullable FollowerLink findLink(int node) {
    for (FollowerLink link : links) {
      if (link.getNode() == node) {
        return link;
      }
    }
    return null;
  }

  boolean propose(byte[] data) {
    if (!canAppend()) {
      return false;
    }
    core.replicate(data);
    return true;
  }

  void addRead(Runnable read) {
    if (isAnnounced() && !reads.addRead(read)) {
      context.metrics().countEvent("raft_read_dropped");
    }
  }

  /** Counts the leader's own copy of {@code entry} once it is durable. */
  void onEntryWritten(Entry entry) {
    if (entry.membership() != null) {
      updateLinks(entry.membership());
    }
    log.runWhenDurable(
        () -> {
          if (isCurrent()) {
            core.recordMatch(context.getNode(), entry.index());
          }
        });
  }

  /** Discards every acknowledgement, and asks the followers again. */
  void verifyMatches() {
    links.forEach(FollowerLink::verifyMatch);
  }

  boolean canTransfer(int node) {
    return isAnnounced()
        && node != context.getNode()
        && !core.isChangingMembership()
        && core.isVoter(node)
        && isComplete(node)
        && isReady(node);
  }

  void startTransfer(int node) {
    if (transferNode < 0 && canTransfer(node)) {
      transferNode = node;
      transferStartNs = context.clock().getNowNs();
      isTimeoutNowSent = false;
      context.metrics().countEvent("raft_transfer_started");
    }
  }

  void sendEntries() {
    links.forEach(FollowerLink::sendEntries);
  }

  void poll() {
    sendEntries();
    for (FollowerLink link : links) {
      link.sendSnapshotIfNeeded(applier);
    }
    reads.poll(applier.getAppliedIndex());
    long lastIndex = entries.getLastIndex();
    if (transferNode >= 0
        && !isTimeoutNowSent
        && core.getCommitIndex() == lastIndex
        && core.getMatchIndex(transferNode) == lastIndex) {
      isTimeoutNowSent = true;
      health.onTransferStarted(Objects.requireNonNull(findLink(transferNode)).getHealth());
      sender.send(transferNode, new TimeoutNow(term, entries.getLastPosition()));
    }
  }

  boolean isTransferring() {
    return transferNode >= 0;
  }

  /** With {@code isHandoverDelegated}, the state machine transfers an undesired leadership. */
  void onTick(List<Integer> desiredNodes, boolean isHandoverDelegated) {
    links.forEach(FollowerLink::onTick);
    if (log.isBacklogged()) {
      // This leader refuses proposals until its disk recovers, so a follower takes over.
      desiredNodes.forEach(this::startTransfer);
    } else if (!core.mayLead()) {
      // It was elected to commit its own removal (thesis 4.2.2).
      core.getEffectiveMembership().voters().forEach(this::startTransfer);
    } else if (canAppend() && core.canChangeMembership()) {
      changeMembership(desiredNodes, isHandoverDelegated);
    }
    if (transferNode >= 0 && hasTransferTimedOut(desiredNodes)) {
      transferNode = -1;
      context.metrics().countEvent("raft_transfer_abandoned");
    }
    readyIndex = recentCommitIndex;
    recentCommitIndex = Math.max(termStartIndex, core.getCommitIndex());
  }

  /** An undesired leader has no alternative, so it waits for the syncs of a slow target. */
  private boolean hasTransferTimedOut(List<Integer> desiredNodes) {
    FollowerLink link = findLink(transferNode);
    boolean isRequired =
        !desiredNodes.contains(context.getNode()) && link != null && link.isResponsive();
    return context.clock().getNowNs() - transferStartNs
        >= (isRequired ? REQUIRED_TRANSFER_TIMEOUT_NS : TRANSFER_TIMEOUT_NS);
  }

  /**
   * Returns whether a majority answered within the timeout. Learners do not count. The first
   * replies of a term take a round trip, so until its first commit {@code voteDelayTicks} is added.
   */
  boolean hasQuorumContact(long voteDelayTicks) {
    long timeoutTicks =
        context.clock().getTimeoutTicks()
            + STEP_DOWN_MARGIN_TICKS
            + (isAnnounced() ? 0 : voteDelayTicks);
    return hasMajorityWith(link -> link.getSilentTicks() < timeoutTicks);
  }

  private BooleanSupplier startReadRound() {
    long startSequence = sender.takeSequence();
    links.forEach(FollowerLink::sendHeartbeat);
    return () -> hasMajorityWith(link -> link.getAnsweredSequence() > startSequence);
  }

  /** Returns whether this node and the voters that {@code isCounted} accepts are a majority. */
  private boolean hasMajorityWith(Predicate<FollowerLink> isCounted) {
    return core.hasQuorum(
        node ->
            node == context.getNode() || isCounted.test(Objects.requireNonNull(findLink(node))));
  }

  /** Returns the highest index that no follower needs, among those that memory can still serve. */
  long findUnneededIndex() {
    long unneededIndex = applier.getAppliedIndex();
    for (FollowerLink link : links) {
      long previousIndex = link.getReceivedIndex();
      if (previousIndex >= entries.getBaseIndex()) {
        unneededIndex = Math.min(unneededIndex, previousIndex);
      }
    }
    return unneededIndex;
  }

  private void changeMembership(List<Integer> desiredNodes, boolean isHandoverDelegated) {
    Membership current = core.getEffectiveMembership();
    if (current.learners().isEmpty()
        && current.voters().size() == desiredNodes.size()
        && current.voters().containsAll(desiredNodes)) {
      return;
    }
    Membership next =
        MembershipPlanner.planStep(
            current,
            desiredNodes,
            context.getNode(),
            this::isKeepingUp,
            node -> core.getMatchIndex(node) >= current.index(),
            this::isComplete,
            this::isDead,
            entries.getLastIndex() + 1);
    if (next != null) {
      context.metrics().countEvent("raft_membership_step");
      core.changeMembership(next);
    } else if (!isHandoverDelegated
        && !desiredNodes.contains(context.getNode())
        && current.voters().size() > desiredNodes.size()) {
      desiredNodes.forEach(this::startTransfer);
    }
  }

  /** Returns whether {@code node} responds, and has what was committed one to two ticks ago. */
  private boolean isReady(int node) {
    FollowerLink link = findLink(node);
    return node == context.getNode()
        || (link != null && link.isResponsive() && core.getMatchIndex(node) >= readyIndex);
  }

  /** Under load, a follower with a slow disk or link is never ready, but does not fall behind. */
  private boolean isKeepingUp(int node) {
    FollowerLink link = findLink(node);
    return isReady(node) || (link != null && link.isResponsive() && link.hasBoundedLag());
  }

  private boolean isComplete(int node) {
    FollowerLink link = findLink(node);
    return link == null ? health.isComplete() : link.isComplete();
  }

  private boolean isDead(int node) {
    FollowerLink link = findLink(node);
    return link != null && link.getSilentTicks() >= DEAD_VOTER_TICKS;
  }

  private boolean isAnnounced() {
    return applier.getAnnouncedTerm() == term;
  }

  private boolean canAppend() {
    return isAnnounced()
        && transferNode < 0
        && !log.isBacklogged()
        && entries.getLastIndex() - core.getCommitIndex() < MAX_UNCOMMITTED_COUNT;
  }

  private void updateLinks(Membership membership) {
    links.removeIf(link -> !membership.contains(link.getNode()));
    for (int member : membership.listMembers()) {
      if (member != context.getNode() && findLink(member) == null) {
        links.add(new FollowerLink(member, context, core, entries, sender));
      }
    }
  }
}
