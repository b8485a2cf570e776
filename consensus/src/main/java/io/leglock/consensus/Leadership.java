package io.leglock.consensus;

import io.leglock.consensus.PeerMessage.AppendReply;
import io.leglock.consensus.PeerMessage.TimeoutNow;
import io.leglock.protocol.actor.Actor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a replica does in one term as leader, beyond MicroRaft's rules. */
final class Leadership {
  private static final int STEP_DOWN_MARGIN_TICKS = 2;
  private static final long TRANSFER_TIMEOUT_NS = 200_000_000;

  private final ConsensusContext context;
  private final RaftCore core;
  private final EntryBuffer entries;
  private final PeerSender sender;
  private final ShardLog log;
  private final Applier applier;
  private final int term;
  private final long termStartIndex;
  private final List<FollowerLink> links = new ArrayList<>();
  private final ReadQueue reads;
  private long recentCommitIndex;
  private long readyIndex;
  private int transferNode = -1;
  private long transferDeadlineNs;
  private boolean isTimeoutNowSent;

  /** Starts a leadership whose first entry is the last of {@code entries}. */
  Leadership(
      ConsensusContext context,
      RaftCore core,
      EntryBuffer entries,
      PeerSender sender,
      ShardLog log,
      Applier applier) {
    this.context = context;
    this.core = core;
    this.entries = entries;
    this.sender = sender;
    this.log = log;
    this.applier = applier;
    term = core.getTerm();
    termStartIndex = entries.getLastIndex();
    recentCommitIndex = termStartIndex;
    readyIndex = termStartIndex;
    reads = new ReadQueue(core);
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
            core.countOwnCopy(entry.index(), termStartIndex);
          }
        });
  }

  void onAppendReply(FollowerLink link, AppendReply reply, BooleanSupplier isCurrentEpoch) {
    link.recordContact();
    Runnable delivery =
        () -> {
          if (isCurrent() && isCurrentEpoch.getAsBoolean() && links.contains(link)) {
            link.onAppendReply(reply);
          }
        };
    if (core.hasMajorityQuorum()) {
      delivery.run();
    } else if (!log.isBacklogged()) {
      // The leader's durable copy completes the majority: see RaftCore.countOwnCopy.
      log.runWhenDurable(delivery);
    }
  }

  boolean canTransfer(int node) {
    return isAnnounced()
        && node != context.getNode()
        && !core.isChangingMembership()
        && core.isVoter(node)
        && isReady(node);
  }

  void startTransfer(int node) {
    if (transferNode < 0 && canTransfer(node)) {
      transferNode = node;
      transferDeadlineNs = context.clock().getNowNs() + TRANSFER_TIMEOUT_NS;
      isTimeoutNowSent = false;
      context.metrics().countEvent("raft_transfer_started");
    }
  }

  /** Returns the next deadline. */
  long poll() {
    long deadlineNs = Actor.NO_DEADLINE;
    for (FollowerLink link : links) {
      deadlineNs = Math.min(deadlineNs, link.poll());
      link.sendSnapshotIfNeeded(applier);
    }
    reads.poll(applier.getAppliedIndex());
    long lastIndex = entries.getLastIndex();
    if (transferNode >= 0
        && !isTimeoutNowSent
        && core.getCommitIndex() == lastIndex
        && core.getMatchIndex(transferNode) == lastIndex) {
      isTimeoutNowSent = true;
      sender.send(transferNode, new TimeoutNow(term, entries.getLastPosition()));
    }
    return deadlineNs;
  }

  void onTick(List<Integer> desiredNodes) {
    links.forEach(FollowerLink::onTick);
    if (log.isBacklogged()) {
      // This leader refuses proposals until its disk recovers, so a follower takes over.
      desiredNodes.forEach(this::startTransfer);
    } else if (canAppend() && !core.isChangingMembership()) {
      changeMembership(desiredNodes);
    }
    if (transferNode >= 0 && context.clock().getNowNs() >= transferDeadlineNs) {
      transferNode = -1;
      context.metrics().countEvent("raft_transfer_abandoned");
    }
    readyIndex = recentCommitIndex;
    recentCommitIndex = Math.max(termStartIndex, core.getCommitIndex());
  }

  /** Returns whether a majority answered within the timeout. Learners do not count. */
  boolean hasQuorumContact() {
    long timeoutTicks = context.clock().getTimeoutTicks() + STEP_DOWN_MARGIN_TICKS;
    return hasMajorityWith(link -> link.getSilentTicks() < timeoutTicks);
  }

  /** Returns whether a majority without {@code node} would answer even if every disk stalled. */
  private boolean hasQuorumContactWithout(int node) {
    return hasMajorityWith(link -> link.getNode() != node && link.answersDuringDiskStall());
  }

  /** Returns whether this node and the voters that {@code isCounted} accepts are a majority. */
  private boolean hasMajorityWith(Predicate<FollowerLink> isCounted) {
    int voterCount = 1;
    for (FollowerLink link : links) {
      if (isCounted.test(link) && core.isVoter(link.getNode())) {
        voterCount++;
      }
    }
    return voterCount >= core.getMajority();
  }

  /** Returns the highest index that no follower needs, among those that memory can still serve. */
  long findUnneededIndex() {
    long unneededIndex = applier.getAppliedIndex();
    for (FollowerLink link : links) {
      long previousIndex = core.getNextIndex(link.getNode()) - 1;
      if (previousIndex >= entries.getBaseIndex()) {
        unneededIndex = Math.min(unneededIndex, previousIndex);
      }
    }
    return unneededIndex;
  }

  private void changeMembership(List<Integer> desiredNodes) {
    Membership current = applier.findMembership(entries.getLastIndex());
    if (current.learners().isEmpty()
        && current.voters().size() == desiredNodes.size()
        && current.voters().containsAll(desiredNodes)) {
      return;
    }
    Membership next =
        MembershipPlanner.planStep(
            current, desiredNodes, context.getNode(), this::isReady, entries.getLastIndex() + 1);
    if (next != null) {
      context.metrics().countEvent("raft_membership_step");
      core.changeMembership(next);
    } else if (!desiredNodes.contains(context.getNode())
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

  private boolean isAnnounced() {
    return applier.getAnnouncedTerm() == term;
  }

  private boolean canAppend() {
    return isAnnounced()
        && transferNode < 0
        && !log.isBacklogged()
        && entries.getLastIndex() - core.getCommitIndex() < RaftCore.MAX_UNCOMMITTED_COUNT;
  }

  private void updateLinks(Membership membership) {
    links.removeIf(link -> !membership.contains(link.getNode()));
    for (int member : membership.listMembers()) {
      if (member != context.getNode() && findLink(member) == null) {
        links.add(
            new FollowerLink(
                member, context, core, entries, sender, this::hasQuorumContactWithout));
      }
    }
  }
}
