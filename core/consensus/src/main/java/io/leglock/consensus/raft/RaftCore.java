package io.leglock.consensus.raft;

import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.consensus.log.StoredShard;
import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rules on which Raft's safety rests: terms, votes, log matching, commitment and membership. It
 * has no clock, network or disk. Section numbers refer to Ongaro's thesis.
 *
 * <p>The caller stores what the {@link Listener} reports. It reveals a vote or a match, to a peer
 * or to this class, only once that is durable.
 *
 * <pre>
 * FOLLOWER | CANDIDATE -> CANDIDATE  on starting an election
 * CANDIDATE            -> LEADER     with a majority of the votes
 * any                  -> FOLLOWER
 * </pre>
 */
final class RaftCore {
  static final int NO_NODE = -1;

  /** The index of a bootstrap entry. A leader's entry at this index is never a membership. */
  static final long BOOTSTRAP_INDEX = LogPosition.ORIGIN.index() + 1;

  /** Receives each change of the state that must survive a restart. */
  interface Listener {
    void onTermChanged(int term, int votedNode);

    /** {@code entry} has replaced the entries at and after its index. */
    void onEntryAppended(Entry entry);
  }

  private enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  private final int localNode;
  private final EntryBuffer entries;
  private final Listener listener;
  private final IntHashSet votes = new IntHashSet();

  /** For a leader, the last index that each node holds durably, or 0. */
  private final Long2LongHashMap matchIndexByNode = new Long2LongHashMap(0);

  private Role role = Role.FOLLOWER;
  private int term;
  private int votedNode;
  private int leaderNode = NO_NODE;
  private long commitIndex;
  private Membership committedMembership;

  /** The last membership in the log, which decides every quorum (4.1). */
  private Membership effectiveMembership;

  /** Restores {@code stored} into the empty {@code entries}, whose base has {@code membership}. */
  RaftCore(
      int localNode,
      StoredShard stored,
      Membership membership,
      EntryBuffer entries,
      Listener listener) {
    this.localNode = localNode;
    this.entries = entries;
    this.listener = listener;
    term = stored.getTerm();
    votedNode = stored.getVotedNode();
    committedMembership = membership;
    effectiveMembership = membership;
    stored.getEntries().forEach(this::addEntry);
    commitUpTo(stored.getCommitIndex());
  }

  int getTerm() {
    return term;
  }

  int getVotedNode() {
    return votedNode;
  }

  int getLeaderNode() {
    return leaderNode;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getMatchIndex(int node) {
    return matchIndexByNode.get(node);
  }

  boolean isLeader() {
    return role == Role.LEADER;
  }

  boolean isCandidate() {
    return role == Role.CANDIDATE;
  }

  boolean isVoter(int node) {
    return effectiveMembership.voters().contains(node);
  }

  /** A voter whose removal is not yet committed may have the only log that can win (4.2.2). */
  boolean mayLead() {
    return isVoter(localNode) || committedMembership.voters().contains(localNode);
  }

  boolean hasQuorum(IntPredicate isCounted) {
    return effectiveMembership.hasMajority(isCounted);
  }

  Membership getCommittedMembership() {
    return committedMembership;
  }

  Membership getEffectiveMembership() {
    return effectiveMembership;
  }

  boolean isChangingMembership() {
    return committedMembership.index() != effectiveMembership.index();
  }

  /** Forgets the leader and any candidacy, and adopts {@code seenTerm} if it is higher. */
  void becomeFollower(int seenTerm) {
    role = Role.FOLLOWER;
    leaderNode = NO_NODE;
    if (seenTerm > term) {
      setTerm(seenTerm, NO_NODE);
    }
  }

  /** Votes for this replica in a new term. That vote too must be passed to {@link #countVote}. */
  void becomeCandidate() {
    role = Role.CANDIDATE;
    leaderNode = NO_NODE;
    votes.clear();
    setTerm(Math.incrementExact(term), localNode);
  }

  /**
   * Returns whether a log that ends at {@code last} is at least as up to date as this one (3.6.1).
   */
  boolean isUpToDate(LogPosition last) {
    return !last.isBefore(entries.getLastPosition());
  }

  /** Returns whether {@code candidate} has this replica's only vote in the term of its request. */
  boolean grantVote(int candidate, VoteRequest request) {
    if (request.term() > term) {
      becomeFollower(request.term());
    }
    if (request.term() == term && votedNode == NO_NODE && isUpToDate(request.last())) {
      setTerm(term, candidate);
    }
    return request.term() == term && votedNode == candidate;
  }

  /** A candidate needs its own vote, even outside the membership: it proves the term durable. */
  void countVote(int voter, int voteTerm) {
    if (role != Role.CANDIDATE || voteTerm != term) {
      return;
    }
    votes.add(voter);
    if (votes.contains(localNode) && hasQuorum(votes::contains)) {
      role = Role.LEADER;
      leaderNode = localNode;
      matchIndexByNode.clear();
      // Earlier entries commit only together with one of this term.
      appendAsLeader(null, null);
    }
  }

  /** Discards the votes of other nodes, which may have lost them. */
  void forgetVotes() {
    votes.removeIfInt(voter -> voter != localNode);
  }

  /** Returns whether a node other than {@code leader} is known to lead {@code leaderTerm}. */
  boolean hasOtherLeader(int leader, int leaderTerm) {
    return leaderTerm == term && leaderNode != NO_NODE && leaderNode != leader;
  }

  /** Follows {@code leader}, or returns false if {@code leaderTerm} has ended. */
  boolean followLeader(int leader, int leaderTerm) {
    if (leaderTerm < term) {
      return false;
    }
    if (hasOtherLeader(leader, leaderTerm)) {
      throw new IllegalStateException(
          "nodes " + leaderNode + " and " + leader + " both lead term " + term);
    }
    becomeFollower(leaderTerm);
    leaderNode = leader;
    return true;
  }

  /**
   * Adds the current leader's entries, or returns false if the log lacks their predecessor (3.5).
   */
  boolean acceptEntries(Append append) {
    if (!containsEntry(append.previous())) {
      return false;
    }
    for (Entry entry : append.entries()) {
      // A delayed append must not remove the entries after its own.
      if (!containsEntry(entry.getPosition())) {
        addEntry(entry);
        listener.onEntryAppended(entry);
      }
    }
    commitUpTo(Math.min(append.commitIndex(), append.getLastIndex()));
    return true;
  }

  /** Returns whether {@code append} has another entry at an index that is committed here. */
  boolean contradictsCommit(Append append) {
    return contradictsCommit(append.previous())
        || (append.previous().index() < commitIndex
            && append.entries().stream().anyMatch(entry -> contradictsCommit(entry.getPosition())));
  }

  private boolean contradictsCommit(LogPosition position) {
    return position.index() <= commitIndex && !containsEntry(position);
  }

  /** Commits up to the leader's {@code committed} entry, if the log has it. */
  void acceptCommit(LogPosition committed) {
    if (containsEntry(committed)) {
      commitUpTo(committed.index());
    }
  }

  /** Commits up to the {@code committed} entry of a peer that need not lead, if the log has it. */
  void acceptStoredCommit(int peerTerm, LogPosition committed) {
    if (committed.index() > commitIndex && containsEntry(committed) && peerTerm > term) {
      // The leader of an earlier term may lack that entry, and would overwrite it.
      becomeFollower(peerTerm);
    }
    acceptCommit(committed);
  }

  /** Adopts the state of {@code image}, which has replaced the whole log. */
  void onSnapshotInstalled(SnapshotImage image) {
    effectiveMembership = image.membership();
    commitUpTo(image.position().index());
  }

  /**
   * Starts an empty log with a committed membership of {@code voters}. Its term is 0, or above that
   * of {@code tombstonePosition}, so the entry follows every tombstone and cannot match one of an
   * earlier history.
   */
  void bootstrap(List<Integer> voters, LogPosition tombstonePosition) {
    int entryTerm = tombstonePosition.equals(LogPosition.ORIGIN) ? 0 : tombstonePosition.term() + 1;
    becomeFollower(entryTerm + 1);
    long index = BOOTSTRAP_INDEX;
    Entry entry = new Entry(entryTerm, index, null, new Membership(index, voters, List.of()));
    addEntry(entry);
    commitUpTo(index);
    listener.onEntryAppended(entry);
  }

  void replicate(byte[] data) {
    appendAsLeader(data, null);
  }

  /**
   * Returns whether a leader may log a membership. Without a commit in its own term, an earlier
   * leader's uncommitted change could later form a majority that is disjoint from the new one.
   */
  boolean canChangeMembership() {
    return !isChangingMembership() && entries.getPosition(commitIndex).term() == term;
  }

  /** Logs {@code membership}, whose voters differ from the present ones by at most one. */
  void changeMembership(Membership membership) {
    if (!canChangeMembership()) {
      throw new IllegalStateException(
          "membership " + membership + " precedes a commit in term " + term);
    }
    appendAsLeader(null, membership);
  }

  /**
   * Records that {@code node}, which may be this leader, durably holds its log up to {@code index}.
   */
  void recordMatch(int node, long index) {
    matchIndexByNode.put(node, Math.max(index, getMatchIndex(node)));
    for (int voter : effectiveMembership.voters()) {
      long matchIndex = getMatchIndex(voter);
      // A majority does not protect an entry of an earlier term (3.6.2).
      if (matchIndex > commitIndex
          && entries.getEntry(matchIndex).term() == term
          && hasQuorum(other -> getMatchIndex(other) >= matchIndex)) {
        commitUpTo(matchIndex);
      }
    }
  }

  /** Discards the acknowledgements of {@code node}, which may have lost those entries. */
  void forgetMatch(int node) {
    matchIndexByNode.remove(node);
  }

  private void setTerm(int newTerm, int newVotedNode) {
    term = newTerm;
    votedNode = newVotedNode;
    listener.onTermChanged(term, votedNode);
  }

  /** The entries that have left the buffer are committed, so every later leader has them too. */
  private boolean containsEntry(LogPosition position) {
    return position.index() < entries.getBaseIndex()
        || (position.index() <= entries.getLastIndex()
            && entries.getPosition(position.index()).equals(position));
  }

  private void appendAsLeader(byte @Nullable [] data, @Nullable Membership membership) {
    Entry entry = new Entry(term, entries.getLastIndex() + 1, data, membership);
    addEntry(entry);
    listener.onEntryAppended(entry);
  }

  private void addEntry(Entry entry) {
    if (entry.index() <= commitIndex || entry.index() > entries.getLastIndex() + 1) {
      throw new IllegalStateException(
          "entry index %d is outside %d to %d"
              .formatted(entry.index(), commitIndex + 1, entries.getLastIndex() + 1));
    }
    if (entry.index() <= effectiveMembership.index()) {
      effectiveMembership = committedMembership;
    }
    entries.append(entry);
    if (entry.membership() != null) {
      // Its leader logged it only after the previous one had committed.
      commitUpTo(effectiveMembership.index());
      effectiveMembership = entry.membership();
    }
  }

  private void commitUpTo(long index) {
    commitIndex = Math.max(commitIndex, index);
    if (effectiveMembership.index() <= commitIndex) {
      committedMembership = effectiveMembership;
    }
  }
}
