/*
 * RaftCore with the rules for old disks. See docs/model.md.
 *
 * An append is any entry that a leader ever logged, so it may be delayed, reordered, repeated or
 * lost. A reply is a bit at its receiver, which acts on it at any later step. CRASHES=1 lets a
 * candidate or leader lose its unsynced writes. With OLD_DISK=1, node 0 restarts once with any
 * prefix of its log and without its vote. With CHANGES=1, a leader may add or remove one voter.
 * MOVE=1 needs N=4 and both of those. The voters then go from {0, 1, 2} to {0, 2, 3}, node 1 may
 * lose its disk after its removal, and both may restart with the placement from before the move.
 * With UPGRADE=1, release 0.3.0 makes the move, and node 1 keeps its placement.
 * STOP=1 needs OLD_DISK=1. Node 0 then stops cleanly before its restart, and restarts twice.
 * With N=3, an operator may resume a start on a current disk without one node, which keeps running.
 * Each MUTANT value removes one rule and must produce a violation.
 */
#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef CANDIDATES
#define CANDIDATES N
#endif
#ifndef CRASHES
#define CRASHES 0
#endif
#ifndef OLD_DISK
#define OLD_DISK 0
#endif
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef MOVE
#define MOVE 0
#endif
#ifndef UPGRADE
#define UPGRADE 0
#endif
#ifndef STOP
#define STOP 0
#endif
#ifndef MUTANT
#define MUTANT 0
#endif
#define VOTE_TWICE 1             /* a node votes for two candidates in one term */
#define VOTE_FOR_ANY_LOG 2       /* a node votes for a log that is behind its own */
#define APPEND_UNMATCHED 3       /* a follower does not compare the preceding entry */
#define FOLLOW_ENDED_TERM 4      /* a follower accepts the entries of an earlier term's leader */
#define COMMIT_EARLIER_TERM 5    /* a majority commits an entry of an earlier term */
#define CRASH_LOSES_OWN_VOTE 6   /* a candidate wins before its own vote is durable */
#define CRASH_LOSES_OWN_COPY 7   /* a leader counts its own copy before it is durable */
#define CHANGE_BEFORE_COMMIT 8   /* a leader changes the voters before a commit in its term */
#define CHANGE_DURING_CHANGE 9   /* a leader changes the voters before the last change commits */
#define OLD_DISK_ANY_LOG 10      /* a restarted node votes for a log below its minimum */
#define OLD_DISK_SEEN_TERM 11    /* a restarted node votes in a term that its probe saw */
#define OLD_DISK_CAMPAIGNS 12    /* a restarted node campaigns with a log below its minimum */
#define OLD_DISK_FEW_REPLIES 13  /* a probe counts its sender toward the majority */
#define NO_REPLY_FENCE 14        /* replies from before a restart count with those after it */
#define MOVE_OWN_MEMBERSHIP 15   /* a probe ignores the membership of a more advanced reply */
#define MOVE_COUNTS_ERASED 16    /* a probe counts a desired voter that has no record */
#define MOVE_SKIPS_PLACEMENT 17  /* a probe with an erased voter does not ask the desired nodes */
#define MOVE_REMOVES_EARLY 18    /* a leader removes a voter before all others have its successor */
#define STOP_REUSED 19           /* a holder gives a stop record to a second start */
#define STOP_DELAYED 20          /* a holder accepts a record after a probe of the next start */
#define STOP_ANY_HOLDERS 21      /* all peers hold a record, and any majority may use it */
#define STOP_CONTINUES 22        /* a node votes and acknowledges after it has sent its record */
#define STOP_IGNORES_RECORD 23   /* a start takes no term or position from its record */
#define STOP_RESUME_SKIPS 24     /* an operator resumes a start that has reached no holder */

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define ALL_NODES ((1 << N) - 1)
#define BIT(node) (1 << (node))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define INITIAL_VOTERS (MOVE -> 7 : ALL_NODES)
#define MOVED_VOTERS 13
#define FORMER_VOTER 1

/* An entry is its term and the nodes that differ from the initial voters. Entry 0 is the origin. */
#define TERM_OF(entry) ((entry) >> 5)
#define VOTERS_OF(entry) (ALL_NODES & ((entry) ^ INITIAL_VOTERS))
#define LAST_ENTRY(node) nodes[node].entries[nodes[node].lastIndex]
#define VOTERS(node) VOTERS_OF(LAST_ENTRY(node))
#define POSITION(node) (TERM_OF(LAST_ENTRY(node)) * 8 + nodes[node].lastIndex)
#define SELF nodes[_pid]

typedef Node {
  byte role, term, votedSet, voteSet, lastIndex, commitIndex;
  byte entries[ENTRIES + 1];
  byte matchSet[ENTRIES + 1] /* at a leader, the nodes that hold each index durably */
};
typedef Term { byte leaderSet; byte sent[ENTRIES + 1] };
Node nodes[N];
Term terms[TERMS + 1];
byte committed[ENTRIES + 1], commitTerm[ENTRIES + 1];

/* RestartProbe of node 0. ReplyFence: who has a new restart token, and who a new challenge. */
bool hasRestarted, isProbing;
byte seenTerm, minLogPosition, newTokenSet, newChallengeSet;
byte oldTokenSet, oldChallengeSet; /* the same, of the first of two restarts */
byte replyPositions[N], latestPosition, latestCommitted, latestEffective;
bool isErased, hasErasedReply;
/* StopRecord of node 0: where it is in flight or held, and who has replied with it. */
bool isStopped, isDiskCurrent, hasLoggedHolders;
byte restartCount, stopTerm, stopPosition, sentSet, heldSet, recordReplySet;
hidden byte i, j;

#define RESUME (STOP && N == 3) /* five voters would exceed the memory */
#define HOLDERS (MUTANT == STOP_ANY_HOLDERS -> ALL_NODES - 1 : (N == 3 -> 2 : 6))
#define HAS_RECORD (STOP && IS_MAJORITY(recordReplySet | BIT(0), ALL_NODES))
#define CAN_RESUME (isDiskCurrent && IS_MAJORITY(newTokenSet | BIT(0), ALL_NODES) && \
  (!hasLoggedHolders || (newTokenSet & HOLDERS) || MUTANT == STOP_RESUME_SKIPS))
#define IS_ACTIVE ((_pid != 0 || (!isProbing && (!isStopped || MUTANT == STOP_CONTINUES))) && \
  (_pid != FORMER_VOTER || !isErased))
#define COUNTED_SET(placement) (newTokenSet | (MUTANT == OLD_DISK_FEW_REPLIES)) & \
  ~(hasErasedReply && MUTANT != MOVE_COUNTS_ERASED -> (placement) & BIT(FORMER_VOTER) : 0)
#define HAS_REPLIES(voters, placement) (IS_MAJORITY(COUNTED_SET(placement), voters) && \
  (!hasErasedReply || !((voters) & BIT(FORMER_VOTER)) || MUTANT == MOVE_SKIPS_PLACEMENT || \
    ((placement) & ~newTokenSet) == BIT(0)))
/* Node 0 leads a move in term 1, and the other elections follow its restart. */
#define MAY_CAMPAIGN (MOVE && !hasRestarted -> _pid == 0 && SELF.term == 0 : _pid >= N - CANDIDATES)
#define MIN_LOG_POSITION (_pid == 0 -> minLogPosition : 0)
/* A reply with a new token is not counted under the challenge that precedes that token. */
#define PASSES_FENCE(receiver) \
  ((newChallengeSet & BIT(receiver)) || MUTANT == NO_REPLY_FENCE || (!(newTokenSet & BIT(_pid)) && \
    (!(oldTokenSet & BIT(_pid)) || (oldChallengeSet & BIT(receiver)))))

inline becomeFollower(newTerm) {
  if
  :: newTerm > SELF.term -> SELF.term = newTerm; SELF.votedSet = 0
  :: else
  fi;
  for (i : 1 .. ENTRIES) { SELF.matchSet[i] = 0 }
  SELF.role = FOLLOWER; SELF.voteSet = 0; SELF.commitIndex = 0
}

inline truncateAfter(index) {
  for (i : index + 1 .. ENTRIES) { SELF.entries[i] = 0 }
  SELF.lastIndex = index
}

inline appendAsLeader(voters) {
  SELF.entries[SELF.lastIndex + 1] = SELF.term << 5 | ((voters) ^ INITIAL_VOTERS);
  SELF.lastIndex++;
  for (i : 1 .. ENTRIES) { terms[SELF.term].sent[i] = SELF.entries[i] }
  skip
}

inline recordMatch(leader, index) {
  for (i : 1 .. index) { nodes[leader].matchSet[i] = nodes[leader].matchSet[i] | BIT(_pid) }
  skip
}

inline drawChallenge(challengeSet) {
  if
  :: !((newChallengeSet | challengeSet) & BIT(_pid)) && MUTANT != NO_REPLY_FENCE ->
    for (i : 1 .. ENTRIES) { SELF.matchSet[i] = SELF.matchSet[i] & BIT(_pid) }
    SELF.voteSet = SELF.voteSet & BIT(_pid);
    challengeSet = challengeSet | BIT(_pid)
  :: else
  fi
}

inline adoptLatestLog() {
  latestPosition = POSITION(_pid); latestEffective = VOTERS(_pid); latestCommitted = INITIAL_VOTERS;
  for (i : 1 .. SELF.lastIndex) {
    latestCommitted = (committed[i] == SELF.entries[i] -> VOTERS_OF(committed[i]) : latestCommitted)
  }
  skip
}

inline evaluateReplies(placement) {
  d_step {
    isProbing && _pid == 0 &&
    (HAS_RECORD || CAN_RESUME ||
      (HAS_REPLIES(latestCommitted, placement) && HAS_REPLIES(latestEffective, placement))) ->
    if
    :: HAS_RECORD && MUTANT != STOP_IGNORES_RECORD ->
      minLogPosition = stopPosition; seenTerm = MAX(seenTerm, stopTerm)
    :: else
    fi;
    recordReplySet = 0; isDiskCurrent = false; hasLoggedHolders = false;
    for (i : 1 .. N - 1) {
      minLogPosition = ((latestCommitted | latestEffective) & BIT(i) ->
        MAX(minLogPosition, replyPositions[i]) : minLogPosition);
      replyPositions[i] = 0
    }
    latestPosition = 0; latestCommitted = 0; latestEffective = 0; hasErasedReply = false;
    isProbing = false; becomeFollower(seenTerm)
  }
}

inline handlePeer(peer) {
  if
  :: d_step { /* grantVote */
      peer < N && peer != _pid && IS_ACTIVE && nodes[peer].role == CANDIDATE &&
      (nodes[peer].term > SELF.term || (nodes[peer].term == SELF.term &&
        (!(SELF.votedSet & ~BIT(peer)) || MUTANT == VOTE_TWICE))) &&
      (POSITION(peer) >= POSITION(_pid) || MUTANT == VOTE_FOR_ANY_LOG) &&
      (POSITION(peer) >= MIN_LOG_POSITION || MUTANT == OLD_DISK_ANY_LOG) &&
      (_pid != 0 || nodes[peer].term > seenTerm || MUTANT == OLD_DISK_SEEN_TERM) ->
      becomeFollower(nodes[peer].term);
      SELF.votedSet = BIT(peer);
      nodes[peer].voteSet = nodes[peer].voteSet | (PASSES_FENCE(peer) -> BIT(_pid) : 0)
    }
  :: d_step { /* any message with a higher term */
      peer < N && IS_ACTIVE && nodes[peer].term > SELF.term -> becomeFollower(nodes[peer].term)
    }
  fi
}

inline acceptEntry(leaderTerm, index) {
  d_step {
    leaderTerm <= TERMS && index <= ENTRIES && IS_ACTIVE && terms[leaderTerm].sent[index] != 0 &&
    (leaderTerm >= SELF.term || MUTANT == FOLLOW_ENDED_TERM) && index <= SELF.lastIndex + 1 &&
    (TERM_OF(SELF.entries[index - 1]) == TERM_OF(terms[leaderTerm].sent[index - 1]) ||
      MUTANT == APPEND_UNMATCHED) &&
    terms[leaderTerm].leaderSet != BIT(_pid) ->
    becomeFollower(leaderTerm);
    if
    :: TERM_OF(SELF.entries[index]) != TERM_OF(terms[leaderTerm].sent[index]) ->
      truncateAfter(index);
      SELF.entries[index] = terms[leaderTerm].sent[index]
    :: else
    fi;
    /* Log matching, which also makes a follower's commit index as safe as its leader's. */
    for (i : 1 .. index) { assert(SELF.entries[i] == terms[leaderTerm].sent[i]) }
    for (j : 0 .. N - 1) {
      if
      :: nodes[j].role == LEADER && nodes[j].term == leaderTerm && PASSES_FENCE(j) ->
        recordMatch(j, index)
      :: else
      fi
    }
    minLogPosition = (_pid == 0 && POSITION(0) >= minLogPosition -> 0 : minLogPosition)
  }
}

inline handleIndex(index) {
  if
  :: acceptEntry(1, index)
  :: acceptEntry(2, index)
  :: acceptEntry(3, index)
  :: acceptEntry(4, index)
  :: d_step { /* the leader's own sync */
      SELF.role == LEADER && index <= SELF.lastIndex -> recordMatch(_pid, index)
    }
  :: d_step { /* commit */
      SELF.role == LEADER && index <= SELF.lastIndex && index > SELF.commitIndex &&
      (TERM_OF(SELF.entries[index]) == SELF.term || MUTANT == COMMIT_EARLIER_TERM) &&
      IS_MAJORITY(SELF.matchSet[index] | (MUTANT == CRASH_LOSES_OWN_COPY) << _pid, VOTERS(_pid)) ->
      for (i : 1 .. index) {
        assert(committed[i] == 0 || committed[i] == SELF.entries[i]);
        commitTerm[i] = (committed[i] == 0 || SELF.term < commitTerm[i] -> SELF.term : commitTerm[i]);
        committed[i] = SELF.entries[i]
      }
      SELF.commitIndex = index
    }
  :: d_step { /* a leader crashes and loses this entry */
      CRASHES && SELF.role == LEADER && index <= SELF.lastIndex &&
      !(SELF.matchSet[index] & BIT(_pid)) ->
      truncateAfter(index - 1); becomeFollower(0)
    }
  :: d_step { /* node 0 restarts on a disk that ends before this index */
      OLD_DISK && _pid == 0 && restartCount <= STOP && !isProbing && index <= SELF.lastIndex + 1 &&
      (!STOP || hasRestarted || isStopped) ->
      /* A current disk has the whole log, the term and the vote, and lacks no earlier entry. */
      isDiskCurrent = RESUME && index > SELF.lastIndex && minLogPosition == 0 &&
        SELF.term == TERM_OF(LAST_ENTRY(0));
      restartCount++; isStopped = false; minLogPosition = 0;
      /* Three voters need no fence, and its history would only multiply the states. */
      oldTokenSet = (N > 3 -> newTokenSet : 0); oldChallengeSet = (N > 3 -> newChallengeSet : 0);
      newTokenSet = 0; newChallengeSet = 0;
      truncateAfter(index - 1); becomeFollower(0);
      SELF.term = TERM_OF(LAST_ENTRY(0)); SELF.votedSet = 0;
      seenTerm = SELF.term; hasRestarted = true; isProbing = true; adoptLatestLog()
    }
  fi
}

inline toggleVoter(node) {
  d_step {
    CHANGES && node < N && node != _pid && SELF.role == LEADER && SELF.lastIndex < ENTRIES &&
    (!MOVE || ((VOTERS(_pid) ^ MOVED_VOTERS) & BIT(node) && COUNT(VOTERS(_pid) ^ BIT(node)) >= 3)) &&
    (!MOVE || node != FORMER_VOTER || UPGRADE || MUTANT == MOVE_REMOVES_EARLY ||
      (SELF.matchSet[SELF.lastIndex] & MOVED_VOTERS) == MOVED_VOTERS) &&
    (TERM_OF(SELF.entries[SELF.commitIndex]) == SELF.term || MUTANT == CHANGE_BEFORE_COMMIT) &&
    (VOTERS_OF(SELF.entries[SELF.commitIndex]) == VOTERS(_pid) || MUTANT == CHANGE_DURING_CHANGE) ->
    appendAsLeader(VOTERS(_pid) ^ BIT(node))
  }
}

active [N] proctype Replica() {
end:
  do
  :: handlePeer(0) :: handlePeer(1) :: handlePeer(2) :: handlePeer(3) :: handlePeer(4)
  :: handleIndex(1) :: handleIndex(2) :: handleIndex(3) :: handleIndex(4)
  :: toggleVoter(0) :: toggleVoter(1) :: toggleVoter(2) :: toggleVoter(3)
  :: d_step { /* becomeCandidate */
      IS_ACTIVE && MAY_CAMPAIGN && SELF.term < TERMS &&
      (POSITION(_pid) >= MIN_LOG_POSITION || MUTANT == OLD_DISK_CAMPAIGNS) ->
      becomeFollower(SELF.term + 1); SELF.role = CANDIDATE; SELF.votedSet = BIT(_pid)
    }
  :: d_step { /* the candidate's own sync */
      SELF.role == CANDIDATE -> SELF.voteSet = SELF.voteSet | BIT(_pid)
    }
  :: d_step { /* a crash before that sync */
      CRASHES && SELF.role != FOLLOWER && !(SELF.voteSet & BIT(_pid)) ->
      becomeFollower(0); SELF.term--
    }
  :: d_step { /* countVote */
      SELF.role == CANDIDATE && IS_MAJORITY(SELF.voteSet, VOTERS(_pid)) &&
      ((SELF.voteSet & BIT(_pid)) || MUTANT == CRASH_LOSES_OWN_VOTE) ->
      assert(terms[SELF.term].leaderSet == 0);
      for (i : 1 .. ENTRIES) {
        assert(committed[i] == 0 || commitTerm[i] > SELF.term || committed[i] == SELF.entries[i])
      }
      terms[SELF.term].leaderSet = BIT(_pid);
      SELF.role = LEADER; SELF.voteSet = SELF.voteSet & BIT(_pid);
      recordMatch(_pid, SELF.lastIndex);
      if
      :: SELF.lastIndex < ENTRIES -> appendAsLeader(VOTERS(_pid))
      :: else
      fi
    }
  :: d_step { /* replicate */
      !MOVE && SELF.role == LEADER && SELF.lastIndex < ENTRIES -> appendAsLeader(VOTERS(_pid))
    }
  :: d_step { /* answerProbe */
      isProbing && _pid != 0 && !(newTokenSet & BIT(_pid)) ->
      drawChallenge(newChallengeSet);
      newTokenSet = newTokenSet | BIT(_pid);
      /* The new restart token invalidates a record that is still in flight. */
      sentSet = (MUTANT == STOP_DELAYED -> sentSet : sentSet & ~BIT(_pid));
      recordReplySet = recordReplySet | (heldSet & BIT(_pid));
      heldSet = (MUTANT == STOP_REUSED -> heldSet : heldSet & ~BIT(_pid));
      seenTerm = MAX(seenTerm, SELF.term);
      replyPositions[_pid] = POSITION(_pid);
      /* With the earlier placement, an erased node replies like a voter with an empty disk. */
      hasErasedReply = hasErasedReply || (UPGRADE && !IS_ACTIVE);
      if
      :: POSITION(_pid) > latestPosition && MUTANT != MOVE_OWN_MEMBERSHIP -> adoptLatestLog()
      :: else
      fi
    }
  :: d_step { /* beginStop */
      STOP && _pid == 0 && !isStopped && !hasRestarted ->
      becomeFollower(0); isStopped = true;
      stopTerm = SELF.term; stopPosition = POSITION(0); sentSet = HOLDERS; hasLoggedHolders = RESUME
    }
  :: d_step { /* beginStop, while more voters run than a record needs */
      RESUME && _pid == 0 && !isStopped && !hasRestarted -> becomeFollower(0); isStopped = true
    }
  :: d_step { /* tryHoldRecord */
      sentSet & BIT(_pid) -> sentSet = sentSet & ~BIT(_pid); heldSet = heldSet | BIT(_pid)
    }
  :: evaluateReplies(INITIAL_VOTERS)
  :: evaluateReplies((MOVE -> MOVED_VOTERS : ALL_NODES))
  :: d_step { /* a removed node loses its disk, and opens no replica */
      MOVE && _pid == FORMER_VOTER && !isErased && VOTERS_OF(committed[ENTRIES]) == MOVED_VOTERS ->
      truncateAfter(0); becomeFollower(0); SELF.term = 0; SELF.votedSet = 0; isErased = true
    }
  :: d_step { /* detectRestart */
      newTokenSet != 0 && SELF.role != FOLLOWER -> drawChallenge(newChallengeSet)
    }
  :: d_step { oldTokenSet != 0 && SELF.role != FOLLOWER -> drawChallenge(oldChallengeSet) }
  od
}
