/*
 * One committed outcome, while new replicas vote before they have copied it. See docs/model.md.
 *
 * The shard starts on nodes 0 to 2, and moves between all N nodes without limit. A removed node is
 * erased at once. One node at a time loses its disk, and the leader may still have its earlier report.
 * Any voter can be taken for dead. raft.pml checks the log, so replication is one step here.
 * Each MUTANT value removes one rule and must produce a violation.
 */
#ifndef N
#define N 4
#endif
#ifndef MUTANT
#define MUTANT 0
#endif
#define GAP_REPLACES_LOG 1     /* a replica with a log installs a snapshot before the copy */
#define GAP_SERVES 2           /* a leader with a gap serves */
#define GAP_REPLACES_RUNNING 3 /* a running voter is removed while its replacement has a gap */
#define GAP_MAJORITY 4         /* a dead voter is removed while a majority of the rest has gaps */

#define NO_NODE 255
#define HAS_OUTCOME(n) (state[n] == LOGGED || state[n] == ARCHIVED)
#define HAS_CURRENT_LOG(n) (HAS_OUTCOME(n) || state[n] == GAP)

/* BEHIND is a log without the entry, LOGGED one with the unapplied entry, and GAP a later snapshot. */
mtype = { EMPTY, BEHIND, LOGGED, ARCHIVED, GAP };
mtype state[N];
bool isVoter[N], isReportedComplete[N];
byte voterCount = 3, lostNode = NO_NODE;

hidden byte other, copyCount, sourceCount, completeCount, currentCount, staleCount;

/* Counts over the nodes other than n. The last three counts cover only voters. */
inline countOthers(n) {
  copyCount = 0; sourceCount = 0; completeCount = 0; currentCount = 0; staleCount = 0;
  for (other : 0 .. N - 1) {
    if
    :: other != n ->
       copyCount = copyCount + HAS_OUTCOME(other);
       sourceCount = sourceCount + (state[other] == ARCHIVED);
       completeCount = completeCount + (isVoter[other] && isReportedComplete[other]);
       currentCount = currentCount + (isVoter[other] && (HAS_CURRENT_LOG(other) || other == lostNode));
       staleCount = staleCount + (isVoter[other] && isReportedComplete[other] && !HAS_OUTCOME(other))
    :: else
    fi
  }
}

inline removeVoter(n, isDead) {
  d_step {
    countOthers(n);
    if
    :: currentCount == 3 &&
       (completeCount >= 2 || MUTANT == GAP_MAJORITY) &&
       (completeCount == 3 || isDead || MUTANT == GAP_REPLACES_RUNNING) ->
       assert(copyCount >= 1);
       assert(isDead || copyCount + staleCount >= 3);
       isVoter[n] = false; voterCount--; state[n] = EMPTY; isReportedComplete[n] = false;
       lostNode = (lostNode == n -> NO_NODE : lostNode)
    :: else
    fi
  }
}

proctype Node(byte n) {
  do
  :: d_step { state[n] == LOGGED -> state[n] = ARCHIVED }
  :: d_step { /* It gets the entry from a log. */
       state[n] == EMPTY || state[n] == BEHIND ->
       countOthers(n); state[n] = (copyCount > 0 -> LOGGED : state[n])
     }
  :: d_step { /* It installs a snapshot, and leaves the copy for later. */
       state[n] == EMPTY || (MUTANT == GAP_REPLACES_LOG && state[n] != ARCHIVED) ->
       state[n] = GAP; isReportedComplete[n] = isReportedComplete[n] && lostNode == n
     }
  :: d_step { countOthers(n); state[n] = (sourceCount > 0 -> ARCHIVED : state[n]) }
  :: d_step { HAS_CURRENT_LOG(n) -> isReportedComplete[n] = state[n] != GAP }
  :: d_step { lostNode == n && HAS_OUTCOME(n) -> lostNode = NO_NODE }
  :: d_step {
       lostNode == NO_NODE ->
       lostNode = n; state[n] = EMPTY; countOthers(n); assert(copyCount >= 1)
     }
  :: d_step { !isVoter[n] && voterCount == 3 && HAS_CURRENT_LOG(n) -> isVoter[n] = true; voterCount++ }
  :: atomic { isVoter[n] && voterCount == 4 -> removeVoter(n, false) }
  :: atomic { isVoter[n] && voterCount == 4 -> removeVoter(n, true) }
  :: d_step { /* As leader it has applied its log, and looks up the ID. */
       isVoter[n] && HAS_CURRENT_LOG(n) && state[n] != LOGGED && (state[n] != GAP || MUTANT == GAP_SERVES) ->
       assert(state[n] == ARCHIVED)
     }
  od
}

init {
  byte n;
  atomic {
    for (n : 0 .. N - 1) { state[n] = EMPTY; isVoter[n] = n < 3 }
    state[0] = ARCHIVED; state[1] = LOGGED; state[2] = BEHIND;
    for (n : 0 .. N - 1) { run Node(n) }
  }
}
