package io.leglock.consensus.raft;

import io.leglock.consensus.ResumeResult;
import io.leglock.consensus.Resumption;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.raft.PeerMessage.ProbeReply;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a start safe on a disk that may be old or empty.
 *
 * <p>{@code PROBING -> CATCHING_UP -> CAUGHT_UP}, or {@code PROBING -> CAUGHT_UP}. While probing,
 * the replica neither appends nor votes. Replies from enough other replicas to intersect every
 * quorum bound the terms in which it may have voted, and give a minimum position that reaches every
 * committed entry it may have acknowledged. It then votes only in later terms and for logs that
 * reach the minimum position. It has caught up, and may campaign, once its own log does.
 *
 * <p>A {@link StopRecord} replaces those replies after a clean stop, and so can an operator's word.
 *
 * <p>A log that is known to be lost says so until it has caught up. While lost logs may have been
 * the only ones with a committed entry, no replica that starts gets a minimum position.
 */
final class RestartProbe {
  private final int node;
  private final long nonce;
  private final Map<Integer, ProbeReply> replies = new TreeMap<>();
  private final Set<Integer> senders = new TreeSet<>();
  private final boolean startedWithLostLog;
  private @Nullable LogPosition minLogPosition;
  private Set<Integer> skippedNodes = Set.of();
  private int seenTerm;
  private boolean hasReachedMinLogPosition;

  RestartProbe(int node, long nonce, boolean startedWithLostLog) {
    this.node = node;
    this.nonce = nonce;
    this.startedWithLostLog = startedWithLostLog;
  }

  long getNonce() {
    return nonce;
  }

  boolean isProbing() {
    return minLogPosition == null;
  }

  boolean hasReachedMinLogPosition() {
    return hasReachedMinLogPosition;
  }

  boolean isLogLost() {
    return startedWithLostLog && !hasReachedMinLogPosition;
  }

  /** Returns the highest term in which this replica may have voted before its start. */
  int getSeenTerm() {
    return seenTerm;
  }

  /**
   * Returns whether {@code term} began after the probe, or {@code leader} replied as its leader.
   */
  boolean hasLedSinceStart(int leader, int term) {
    ProbeReply reply = replies.get(leader);
    return term > seenTerm
        || (reply != null && reply.leaderCommit() != null && reply.summary().term() == term);
  }

  boolean hasContinuousVoter(LogSummary own) {
    LogSummary latest = findLatest(own);
    return replies.entrySet().stream()
        .anyMatch(reply -> reply.getValue().isPastColdStart() && latest.hasVoter(reply.getKey()));
  }

  /**
   * Returns whether a leader has served since before a majority of the voters restarted, as after a
   * pause. A later leader may have committed entries that those voters have lost.
   */
  boolean hasLeaderOfRestartedMajority(LogSummary own) {
    return replies.values().stream()
            .anyMatch(reply -> reply.leaderCommit() != null && reply.isPastColdStart())
        && findLatest(own)
            .committed()
            .hasMajority(
                voter -> voter == node || matchesReply(voter, reply -> !reply.isPastColdStart()));
  }

  /**
   * Returns whether a majority of the voters have no log although another has served. That voter
   * may lag, and would lead without the checks of a cold start, so no minimum position is set or
   * lowered.
   */
  boolean hasEmptiedMajority(LogSummary own) {
    Predicate<LogSummary> hasNoLog = summary -> summary.position().equals(LogPosition.ORIGIN);
    return !hasReachedMinLogPosition
        && hasContinuousVoter(own)
        && findLatest(own)
            .committed()
            .hasMajority(
                voter ->
                    voter == node
                        ? hasNoLog.test(own)
                        : matchesReply(voter, reply -> hasNoLog.test(reply.summary())));
  }

  boolean permitsVote(VoteRequest request) {
    return minLogPosition != null
        && request.term() > seenTerm
        && (hasReachedMinLogPosition || !request.last().isBefore(minLogPosition));
  }

  /**
   * Returns whether all logs are empty, none is lost, only undesired nodes are silent, and no
   * election can start the shard. Only the lowest desired node bootstraps, since two nodes that
   * reach different tombstones would commit different entries.
   */
  boolean permitsBootstrap(LogSummary own, List<Integer> desiredNodes) {
    if (isLogLost()
        || replies.values().stream().anyMatch(ProbeReply::isLogLost)
        || Collections.min(desiredNodes) != node) {
      return false;
    }
    LogSummary latest = findLatest(own);
    if (!latest.position().equals(LogPosition.ORIGIN)) {
      // Otherwise the voters that a tombstone names may still have a quorum, or the initial voters
      // may elect a leader.
      return latest
              .committed()
              .hasMajority(voter -> desiredNodes.contains(voter) && !own.hasVoter(voter))
          && hasOnlyTombstones(own, desiredNodes);
    }
    return findSilentNodes(desiredNodes, selectCountedReplies(latest.committed(), desiredNodes))
            .isEmpty()
        && !findSilentNodes(latest.committed().voters(), replies).isEmpty();
  }

  /** Returns whether each desired node has an empty replica, and no member reports a log. */
  private boolean hasOnlyTombstones(LogSummary own, List<Integer> desiredNodes) {
    for (Map.Entry<Integer, ProbeReply> reply : replies.entrySet()) {
      LogSummary summary = reply.getValue().summary();
      boolean hasEntries = !summary.position().equals(LogPosition.ORIGIN);
      boolean isMember =
          summary.committed().contains(reply.getKey())
              || summary.effective().contains(reply.getKey());
      if (desiredNodes.contains(reply.getKey())
          ? hasEntries || summary.equals(LogSummary.EMPTY)
          : hasEntries && isMember) {
        return false;
      }
    }
    return own.position().equals(LogPosition.ORIGIN)
        && findSilentNodes(desiredNodes, replies).isEmpty();
  }

  /** Returns the most advanced position that another node has reported. */
  LogPosition getLatestReplyPosition() {
    return findLatest(LogSummary.EMPTY).position();
  }

  /** Adds {@code sender} to the next probe, since it may belong to a membership unknown here. */
  void addTarget(int sender) {
    senders.add(sender);
  }

  /** Returns the nodes to probe now. */
  Set<Integer> takeTargets(LogSummary own, List<Integer> desiredNodes) {
    LogSummary latest = findLatest(own);
    Set<Integer> targets = new TreeSet<>(senders);
    senders.clear();
    targets.addAll(desiredNodes);
    targets.addAll(latest.committed().listMembers());
    targets.addAll(latest.effective().listMembers());
    targets.remove(node);
    return targets;
  }

  void addReply(int sender, ProbeReply reply) {
    replies.put(sender, reply);
  }

  /** Sets the minimum position if the replies suffice. */
  void evaluateReplies(LogSummary own, List<Integer> desiredNodes) {
    if (hasReachedMinLogPosition
        || hasEmptiedMajority(own)
        || !findMissingNodes(own, desiredNodes).isEmpty()
        || !findUnrecoverableNodes(own, desiredNodes).isEmpty()) {
      return;
    }
    LogSummary latest = findLatest(own);
    // If another disk is the old one, only this replica's own state covers its promises. After a
    // removal that state is the tombstone, since the log is discarded.
    LogPosition highest = own.position();
    if (minLogPosition == null) {
      seenTerm = own.term();
    }
    for (Map.Entry<Integer, ProbeReply> reply : replies.entrySet()) {
      LogSummary summary = reply.getValue().summary();
      if (minLogPosition == null) {
        seenTerm = Math.max(seenTerm, summary.term());
      }
      // A learner counts in no quorum and cannot be elected, so nobody may have to reach its log.
      if (latest.hasVoter(reply.getKey()) && highest.isBefore(summary.position())) {
        highest = summary.position();
      }
    }
    StopRecord stopRecord = findStopRecord(latest);
    if (stopRecord != null) {
      LogSummary stopped = stopRecord.summary();
      seenTerm = minLogPosition == null ? Math.max(seenTerm, stopped.term()) : seenTerm;
      highest = highest.isBefore(stopped.position()) ? stopped.position() : highest;
    }
    // Each sufficient set of replies gives a safe minimum position. The lowest one stays reachable
    // when the
    // only copy of an uncommitted entry is lost.
    if (minLogPosition == null || highest.isBefore(minLogPosition)) {
      minLogPosition = highest;
    }
  }

  void onLogAdvanced(LogPosition last) {
    hasReachedMinLogPosition |= minLogPosition != null && !last.isBefore(minLogPosition);
  }

  /** Returns the silent nodes of which a reply is still needed, or none if the replies suffice. */
  Set<Integer> findMissingNodes(LogSummary own, List<Integer> desiredNodes) {
    LogSummary latest = findLatest(own);
    Set<Integer> missingNodes = new TreeSet<>();
    if (findStopRecord(latest) != null) {
      return missingNodes;
    }
    for (Membership membership : List.of(latest.committed(), latest.effective())) {
      Map<Integer, ProbeReply> counted = selectCountedReplies(membership, desiredNodes);
      if (!hasMajority(membership, counted)) {
        // Replies from all other voters always suffice, so that all can restart at once.
        missingNodes.addAll(findSilentNodes(membership.voters(), counted));
      }
      if (latest.position().equals(LogPosition.ORIGIN) || mayBeSuperseded(membership, own)) {
        missingNodes.addAll(findSilentNodes(membership.learners(), replies));
        missingNodes.addAll(findSilentNodes(desiredNodes, replies));
      }
    }
    missingNodes.removeAll(skippedNodes);
    return missingNodes;
  }

  /**
   * Takes the operator's word that this disk is current, so that the dead nodes need not reply. The
   * replies of the others still bound the terms and the log position.
   */
  ResumeResult skipNodes(
      Resumption resumption,
      List<Integer> stopHolders,
      LogSummary own,
      List<Integer> desiredNodes) {
    Set<Integer> missingNodes = findMissingNodes(own, desiredNodes);
    if (!isProbing() || missingNodes.isEmpty()) {
      return ResumeResult.NOT_WAITING;
    }
    if (!resumption.deadNodes().containsAll(missingNodes)) {
      return ResumeResult.WAITS_FOR_OTHER_NODES;
    }
    LogSummary latest = findLatest(own);
    IntPredicate hasReplied =
        voter ->
            voter == node
                || matchesReply(voter, reply -> !reply.summary().equals(LogSummary.EMPTY));
    if (latest.position().equals(LogPosition.ORIGIN)
        || !latest.committed().hasMajority(hasReplied)
        || !latest.effective().hasMajority(hasReplied)) {
      return ResumeResult.NO_MAJORITY;
    }
    if (!resumption.acceptsLostLog()
        && (isLogLost() || own.position().equals(LogPosition.ORIGIN))) {
      return ResumeResult.LOG_LOST;
    }
    boolean isRecordSpent =
        stopHolders.isEmpty() || stopHolders.stream().anyMatch(replies::containsKey);
    if (!isRecordSpent && !resumption.confirmsExit()) {
      return ResumeResult.STOP_RECORD_HELD;
    }
    skippedNodes = missingNodes;
    return ResumeResult.RESUMED;
  }

  /** Returns the record of this replica's last stop if all its holders have replied with it. */
  private @Nullable StopRecord findStopRecord(LogSummary latest) {
    for (ProbeReply reply : replies.values()) {
      StopRecord record = reply.stopRecord();
      if (record != null
          && record.hasMembershipOf(latest)
          && record.holders().stream()
              .allMatch(
                  holder -> matchesReply(holder, other -> record.equals(other.stopRecord())))) {
        return record;
      }
    }
    return null;
  }

  /** Returns the nodes with lost logs if no other log is sure to have all committed entries. */
  Set<Integer> findUnrecoverableNodes(LogSummary own, List<Integer> desiredNodes) {
    if (!findMissingNodes(own, desiredNodes).isEmpty()) {
      return Set.of();
    }
    Set<Integer> lostNodes = new TreeSet<>(isLogLost() ? Set.of(node) : Set.of());
    for (Map.Entry<Integer, ProbeReply> reply : replies.entrySet()) {
      if (reply.getValue().isLogLost()) {
        lostNodes.add(reply.getKey());
      }
    }
    LogSummary latest = findLatest(own);
    for (Membership membership : List.of(latest.committed(), latest.effective())) {
      long lostCount = membership.voters().stream().filter(lostNodes::contains).count();
      if (2 * lostCount > membership.voters().size()) {
        return lostNodes;
      }
    }
    // A majority of its voters had the entry of a committed membership.
    Predicate<LogSummary> hasMembership =
        summary -> summary.position().index() >= latest.committed().index();
    boolean hasVoterWithMembership =
        latest.committed().voters().stream()
            .anyMatch(
                voter ->
                    voter == node
                        ? hasMembership.test(own)
                        : matchesReply(voter, reply -> hasMembership.test(reply.summary())));
    return latest.position().equals(LogPosition.ORIGIN) || !hasVoterWithMembership
        ? lostNodes
        : Set.of();
  }

  private List<Integer> findSilentNodes(List<Integer> nodes, Map<Integer, ProbeReply> counted) {
    return nodes.stream().filter(other -> other != node && !counted.containsKey(other)).toList();
  }

  /**
   * Returns the replies without those that show {@code membership} or {@code desiredNodes} to be
   * outdated. Only a minority of the current voters can be erased, and a node with neither a
   * replica nor a tombstone has a placement that omits it.
   */
  private Map<Integer, ProbeReply> selectCountedReplies(
      Membership membership, List<Integer> desiredNodes) {
    // The voters of a bootstrap entry start without a log.
    boolean isOutdated =
        membership.index() != RaftCore.BOOTSTRAP_INDEX && membership.hasMajority(this::isErased);
    Map<Integer, ProbeReply> counted = new TreeMap<>(replies);
    replies.forEach(
        (voter, reply) -> {
          boolean hasNoRecord = reply.summary().equals(LogSummary.EMPTY);
          if ((isOutdated && isErased(voter)) || (hasNoRecord && desiredNodes.contains(voter))) {
            counted.remove(voter);
          }
        });
    return counted;
  }

  /**
   * Returns whether {@code voter} has lost its log without knowing it. An empty replica reports the
   * initial membership, and every other voter had a log when it was promoted.
   */
  private boolean isErased(int voter) {
    return matchesReply(
        voter,
        reply ->
            reply.summary().position().equals(LogPosition.ORIGIN)
                && !reply.summary().hasVoter(voter)
                && !reply.isLogLost());
  }

  /**
   * Returns whether a later membership may have committed although no other voter of {@code
   * membership} reports it: they are no majority, or one may have lost its log after its removal.
   */
  private boolean mayBeSuperseded(Membership membership, LogSummary own) {
    Predicate<LogSummary> hasNoLog = summary -> summary.position().equals(LogPosition.ORIGIN);
    boolean hasVoterWithoutLog =
        hasNoLog.test(own)
            || membership.voters().stream()
                .anyMatch(voter -> matchesReply(voter, reply -> hasNoLog.test(reply.summary())));
    return membership.voters().size() <= 2
        || (hasVoterWithoutLog
            && !membership.hasMajority(
                voter -> matchesReply(voter, ProbeReply::hasReachedMinLogPosition)));
  }

  private boolean matchesReply(int sender, Predicate<ProbeReply> condition) {
    ProbeReply reply = replies.get(sender);
    return reply != null && condition.test(reply);
  }

  /** Returns whether a majority replied, not counting replies that may come from old disks. */
  private static boolean hasMajority(Membership membership, Map<Integer, ProbeReply> counted) {
    int replyCount = 0;
    int possiblyOldCount = 0;
    for (int voter : membership.voters()) {
      ProbeReply reply = counted.get(voter);
      if (reply != null) {
        replyCount++;
        possiblyOldCount += reply.hasReachedMinLogPosition() ? 0 : 1;
      }
    }
    // A minority of the disks may be old, and this replica's is assumed to be one of them.
    int otherOldDiskCount = Math.max(0, (membership.voters().size() - 1) / 2 - 1);
    return replyCount - Math.min(possiblyOldCount, otherOldDiskCount) >= membership.getMajority();
  }

  /**
   * Returns the most advanced log. If a membership after its own had committed, one of any majority
   * of its voters would have reported a more advanced log, unless {@link #mayBeSuperseded}.
   */
  private LogSummary findLatest(LogSummary own) {
    LogSummary latest = own;
    for (ProbeReply reply : replies.values()) {
      LogSummary summary = reply.summary();
      if (latest.position().isBefore(summary.position())
          || (latest.position().equals(summary.position())
              && latest.committed().index() < summary.committed().index())) {
        latest = summary;
      }
    }
    return latest;
  }
}
