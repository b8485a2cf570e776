package io.leglock.consensus.raft;

import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.StoredShard;
import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The cores of one group. A test delivers each message, and every write is durable at once. */
final class ScriptedGroup implements RaftCore.Listener {
  private final List<RaftCore> cores = new ArrayList<>();
  private final List<EntryBuffer> logs = new ArrayList<>();

  ScriptedGroup(int nodeCount, int voterCount) {
    Membership initial = Membership.createInitial(IntStream.range(0, voterCount).boxed().toList());
    for (int node = 0; node < nodeCount; node++) {
      logs.add(new EntryBuffer(LogPosition.ORIGIN));
      cores.add(new RaftCore(node, new StoredShard(), initial, getLog(node), this));
    }
  }

  RaftCore getCore(int node) {
    return cores.get(node);
  }

  EntryBuffer getLog(int node) {
    return logs.get(node);
  }

  /** Returns the index of the last of {@code entryCount} entries. */
  static long toIndex(int entryCount) {
    return LogPosition.ORIGIN.index() + entryCount;
  }

  long getCommittedCount(int node) {
    return getCore(node).getCommitIndex() - toIndex(0);
  }

  List<Integer> listTerms(int node) {
    return getLog(node).listEntriesAfter(toIndex(0)).stream().map(Entry::term).toList();
  }

  /** Gives {@code node} one uncommitted entry for each of {@code terms}. */
  void fillLog(int node, int... terms) {
    List<Entry> entries =
        IntStream.range(0, terms.length)
            .mapToObj(offset -> new Entry(terms[offset], toIndex(offset + 1), null, null))
            .toList();
    int lastTerm = terms[terms.length - 1];
    getCore(node).becomeFollower(lastTerm);
    getCore(node).acceptEntries(new Append(lastTerm, LogPosition.ORIGIN, entries, 0, 0));
  }

  /** Asks {@code voters} for their votes in {@code term}, and returns those that grant it. */
  List<Integer> runElection(int candidate, int term, int... voters) {
    RaftCore core = getCore(candidate);
    core.becomeFollower(term - 1);
    core.becomeCandidate();
    core.countVote(candidate, term);
    VoteRequest request = new VoteRequest(term, getLog(candidate).getLastPosition(), false);
    List<Integer> grantingVoters = new ArrayList<>();
    for (int voter : voters) {
      if (getCore(voter).grantVote(candidate, request)) {
        grantingVoters.add(voter);
        core.countVote(voter, term);
      }
    }
    return grantingVoters;
  }

  /**
   * Returns the append of the entries after the first {@code startCount}, up to {@code endCount}.
   */
  Append createAppend(int leader, int startCount, int endCount) {
    return new Append(
        getCore(leader).getTerm(),
        getLog(leader).getPosition(toIndex(startCount)),
        getLog(leader).listEntriesAfter(toIndex(0)).subList(startCount, endCount),
        getCore(leader).getCommitIndex(),
        0);
  }

  /** Delivers {@code append} and its acknowledgement, or returns false if it is rejected. */
  boolean deliverAppend(int leader, int follower, Append append) {
    if (!getCore(follower).followLeader(leader, append.term())
        || !getCore(follower).acceptEntries(append)) {
      return false;
    }
    getCore(leader).recordMatch(follower, append.getLastIndex());
    return true;
  }

  /** Copies the whole log of {@code leader}, from the last entry that each follower shares. */
  void replicateLog(int leader, int... followers) {
    int entryCount = listTerms(leader).size();
    getCore(leader).recordMatch(leader, toIndex(entryCount));
    for (int follower : followers) {
      int startCount = entryCount;
      while (!deliverAppend(leader, follower, createAppend(leader, startCount, entryCount))) {
        startCount--;
      }
    }
  }

  void changeVoters(int leader, Integer... voters) {
    getCore(leader)
        .changeMembership(
            new Membership(getLog(leader).getLastIndex() + 1, List.of(voters), List.of()));
  }

  @Override
  public void onTermChanged(int term, int votedNode) {}

  @Override
  public void onEntryAppended(Entry entry) {}
}
