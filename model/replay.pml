/*
 * Forgetting and venue restarts, for one group on N venues: watermarks, FORGOTTEN, the restart
 * boundary, acknowledgement epochs and the replay of executions. See docs/model.md.
 *
 * Venue 0 restarts up to RESTARTS times, each time with any prefix of its ledger: all of it, an old
 * disk or an empty one. The leader changes up to ELECTIONS times, which discards its uncommitted
 * commands and its acknowledgements.
 *
 * A sent message is a flag that stays set, so delivery may be delayed, reordered, repeated or
 * omitted. Ballots, the witness and the decision are one step each; the other models check them.
 * Each MUTANT value removes one rule and must produce a violation.
 */
#ifndef N
#define N 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef MUTANT
#define MUTANT 0
#endif
#define FORGOTTEN_BEFORE_REPLAY 1   /* FORGOTTEN releases a lock before the replay is complete */
#define WATERMARK_BEFORE_REPLAY 2   /* a venue with no lock stores a watermark before its replay */
#define ABORT_BELOW_WATERMARK 3     /* a venue answers ABORT for a group that it has forgotten */
#define RESERVE_BELOW_WATERMARK 4   /* a venue votes on a group that it has forgotten */
#define RESTORE_BELOW_WATERMARK 5   /* a venue restores an execution that it has forgotten */
#define STALE_BOUNDARY 6            /* a deposed leader answers the first page */
#define STALE_PAGE 7                /* a venue uses a page that its earlier process requested */
#define PAGE_BYPASSES_LOG 8         /* the first page does not wait for proposed commands */
#define PAGE_WITHOUT_FILLS 9        /* the replay gives the boundary but no executions */
#define IGNORE_EPOCH 10             /* an acknowledgement from an earlier epoch counts */
#define ACKNOWLEDGE_NO_FILLS 11     /* a venue that lost its lock adopts a peer's COMMIT */
#define TOMBSTONE_BELOW_BOUNDARY 12 /* a venue that may have lost its vote writes a tombstone */
#define VOTE_BELOW_BOUNDARY 13      /* a venue that may have lost its vote locks again */
#define PASS_UNACKNOWLEDGED 14      /* a watermark passes a group that its venue has not executed */
#define FORGOTTEN_IF_UNKNOWN 15     /* a venue answers FORGOTTEN above its watermark */
#define FORGET_PENDING 16           /* a venue forgets a group that a logon lists as pending */
#define REPLAY_OMITS_PENDING 17     /* the replay starts at a watermark that passed the group */

#define BIT(i) (1 << (i))
#define ALL_VENUES (BIT(N) - 1)
/* One epoch for each restart and election, and one for a repeated request. */
#define MAX_EPOCH (RESTARTS + ELECTIONS + 1)

/* What a first page says about the group. */
#define ABOVE_BOUNDARY 1
#define BELOW_BOUNDARY 2
#define WITH_FILLS 4

mtype = { UNUSED, BEGUN, COMMIT_DECIDED, COMMITTED, SETTLED, ABORTED };
mtype = { RECORD_COMMIT, RECORD_ABORT, SETTLE, SEND_PAGE };
mtype = { UNKNOWN, LOCKED, EXECUTED, RELEASED };

/* The shard. proposedPhase is the phase once every command in the channel is applied. */
chan uncommitted = [MAX_EPOCH + 2] of { mtype, byte };
mtype phase = UNUSED, proposedPhase = UNUSED;
byte epoch, acknowledged, electionCount;

/* Each venue's ledger. Below the watermark, state is UNKNOWN again. */
mtype state[N] = UNKNOWN;
byte executionCount[N];
bool belowWatermark[N];

/* Each venue's process. Only venue 0 restarts, and its first process has completed its replay. */
byte seenEpoch[N], incarnation;
bool replaying, belowBoundary;

/* What venue 0's ledger had before its current state. */
bool ledgerHasLock, ledgerListsPending;
mtype forgottenState = UNKNOWN;

/* Messages. commitEpochs[v] is the set of epochs in which venue v acknowledged. */
byte yesVoteCount[N], yesVotes, commitEpochs[N], pages[RESTARTS + 1];
byte forgottenSenders;
bool listedAsUnsettled;
bool confirmSent, venueAbortSent, noIntentReported;

bool abortChosen, commitSeen, abortSeen;
byte venue, index;
mtype command;

#define IS_CLOSED (phase == SETTLED || phase == ABORTED)
#define HAS_COMMIT_OUTCOME (phase == COMMITTED || phase == SETTLED)
#define IS_REPLAYING (venue == 0 && replaying)
#define PRECEDES_RESTART (venue == 0 && (replaying || belowBoundary))
#define IS_LOCKED (state[venue] == LOCKED)
#define IS_UNKNOWN (state[venue] == UNKNOWN && !belowWatermark[venue])
#define IS_FORGOTTEN (state[venue] == UNKNOWN && belowWatermark[venue])

inline checkInvariants() {
  assert(!((commitSeen || HAS_COMMIT_OUTCOME) && (abortSeen || phase == ABORTED)));
  /* Once neither side will send the fills again, the ledger must have them. */
  assert(phase != SETTLED || replaying || executionCount[0] == 1)
}

inline executeGroup() {
  assert(executionCount[venue] == 0);
  /* A second lock would have other fills than the ones that the shard logged. */
  assert(yesVoteCount[venue] == 1);
  state[venue] = EXECUTED; executionCount[venue]++; commitSeen = true
}

inline releaseGroup() {
  state[venue] = RELEASED; abortSeen = true
}

inline voteYes() {
  state[venue] = LOCKED; yesVoteCount[venue]++; yesVotes = yesVotes | BIT(venue);
  ledgerHasLock = ledgerHasLock || venue == 0
}

inline adoptExecution() {
  if
  :: IS_LOCKED || IS_UNKNOWN || (IS_FORGOTTEN && MUTANT == RESTORE_BELOW_WATERMARK) -> executeGroup()
  :: else
  fi
}

inline advanceWatermark() {
  if :: IS_LOCKED -> releaseGroup() :: else fi;
  if :: venue == 0 -> forgottenState = state[0] :: else fi;
  state[venue] = UNKNOWN; belowWatermark[venue] = true
}

inline restartVenue() {
  if
  :: skip
  :: belowWatermark[0] -> belowWatermark[0] = false; state[0] = forgottenState
  :: ledgerHasLock -> belowWatermark[0] = false; state[0] = LOCKED; executionCount[0] = 0
  :: belowWatermark[0] = false; state[0] = UNKNOWN; executionCount[0] = 0; ledgerHasLock = false
  fi;
  if :: !belowWatermark[0] -> forgottenState = UNKNOWN :: else fi;
  incarnation++; seenEpoch[0] = 0; replaying = true; belowBoundary = false
}

inline receivePage(page) {
  if
  :: page & ABOVE_BOUNDARY -> replaying = false
  :: page & BELOW_BOUNDARY -> replaying = false; belowBoundary = true
  :: page & WITH_FILLS -> replaying = false; belowBoundary = true; adoptExecution()
  :: else
  fi
}

inline runVenueStep() {
  if
  /* RESERVE gets a yes vote; or a no vote or a PREPARE leaves a tombstone. */
  :: phase != UNUSED && IS_UNKNOWN && !IS_REPLAYING &&
      (!PRECEDES_RESTART || MUTANT == VOTE_BELOW_BOUNDARY) ->
    voteYes()
  :: phase != UNUSED && IS_UNKNOWN && !IS_REPLAYING &&
      (!PRECEDES_RESTART || MUTANT == TOMBSTONE_BELOW_BOUNDARY) ->
    releaseGroup()
  /* CONFIRM. */
  :: confirmSent && IS_LOCKED && !PRECEDES_RESTART && !abortChosen -> executeGroup()
  /* A ballot among several venues. */
  :: N > 1 && IS_LOCKED && !commitSeen -> abortChosen = true; releaseGroup()
  :: N > 1 && IS_LOCKED && confirmSent && !abortChosen -> executeGroup()
  /* A sole venue's witness stores its abort intent, and reports it after a restart. */
  :: N == 1 && IS_LOCKED && !PRECEDES_RESTART -> abortChosen = true; releaseGroup()
  :: N == 1 && confirmSent && (IS_LOCKED || IS_UNKNOWN) && PRECEDES_RESTART ->
    if :: abortChosen -> venueAbortSent = true :: else -> noIntentReported = true fi
  /* Outcomes, sent and adopted. */
  :: state[venue] == EXECUTED -> commitEpochs[venue] = commitEpochs[venue] | BIT(seenEpoch[venue])
  :: state[venue] == RELEASED -> venueAbortSent = true
  :: IS_FORGOTTEN || (IS_UNKNOWN && MUTANT == FORGOTTEN_IF_UNKNOWN) ->
    forgottenSenders = forgottenSenders | BIT(venue)
  :: N > 1 && venueAbortSent && (IS_LOCKED || IS_UNKNOWN) -> releaseGroup()
  :: HAS_COMMIT_OUTCOME -> adoptExecution()
  /* FORGOTTEN, and a logon's watermark and epoch. */
  :: IS_CLOSED && IS_LOCKED && (!IS_REPLAYING || MUTANT == FORGOTTEN_BEFORE_REPLAY) -> releaseGroup()
  /* Any page of a replay can name the group as aborted. */
  :: phase == ABORTED && IS_LOCKED -> releaseGroup()
  :: IS_CLOSED && !belowWatermark[venue] && !IS_REPLAYING -> advanceWatermark()
  /* A venue answers COMMIT for an unsettled group below its watermark, and takes no more fills. */
  :: venue == 0 && listedAsUnsettled && !replaying -> assert(executionCount[0] == 1)
  :: venue == 0 && seenEpoch[0] < epoch -> seenEpoch[0]++
  :: IS_REPLAYING -> receivePage(pages[incarnation])
  :: venue == 0 && incarnation < RESTARTS -> restartVenue()
  :: MUTANT == WATERMARK_BEFORE_REPLAY && IS_CLOSED && IS_UNKNOWN -> advanceWatermark()
  /* A watermark that lists the group as pending changes nothing, except in these mutants. */
  :: MUTANT == FORGET_PENDING && phase == COMMIT_DECIDED && !IS_REPLAYING -> advanceWatermark()
  :: MUTANT == REPLAY_OMITS_PENDING && phase == COMMIT_DECIDED -> ledgerListsPending = true
  :: MUTANT == ABORT_BELOW_WATERMARK && IS_FORGOTTEN -> venueAbortSent = true
  :: MUTANT == RESERVE_BELOW_WATERMARK && IS_FORGOTTEN -> voteYes()
  :: MUTANT == STALE_PAGE && IS_REPLAYING -> receivePage(pages[incarnation - 1])
  :: MUTANT == ACKNOWLEDGE_NO_FILLS && IS_UNKNOWN && commitEpochs[N - 1] != 0 ->
    state[venue] = EXECUTED
  :: else
  fi
}

inline sendPage(requester) {
  if
  :: phase == UNUSED -> pages[requester] = pages[requester] | ABOVE_BOUNDARY
  :: HAS_COMMIT_OUTCOME && MUTANT != PAGE_WITHOUT_FILLS && !ledgerListsPending ->
    pages[requester] = pages[requester] | WITH_FILLS
  :: else -> pages[requester] = pages[requester] | BELOW_BOUNDARY
  fi
}

/* The request of any process of venue 0, dead or alive, may arrive. */
inline receiveReplayRequest() {
  select(index : 1 .. incarnation);
  epoch++;
  acknowledged = acknowledged & ~BIT(0);
  if
  :: MUTANT == PAGE_BYPASSES_LOG -> sendPage(index)
  :: else -> uncommitted ! SEND_PAGE, index
  fi
}

inline applyCommand() {
  uncommitted ? command, index;
  if
  :: command == RECORD_COMMIT -> phase = COMMITTED
  :: command == RECORD_ABORT -> phase = ABORTED
  :: command == SETTLE -> phase = SETTLED
  :: command == SEND_PAGE -> sendPage(index)
  fi
}

/* The other venues keep their disks, so the epochs of their acknowledgements do not matter. */
#define HAS_VALID_ACKNOWLEDGEMENT \
    (venue != 0 || MUTANT == IGNORE_EPOCH -> commitEpochs[venue] : commitEpochs[0] & BIT(epoch))

inline runShardStep() {
  if
  :: phase == UNUSED -> phase = BEGUN; proposedPhase = phase
  :: phase == BEGUN -> phase = ABORTED; proposedPhase = phase
  :: phase == BEGUN && yesVotes == ALL_VENUES ->
    phase = COMMIT_DECIDED; proposedPhase = phase; confirmSent = true
  /* The first outcome from a venue. A sole venue that restarted leaves the choice to the shard. */
  :: proposedPhase == COMMIT_DECIDED && (commitEpochs[venue] != 0 || noIntentReported) ->
    proposedPhase = COMMITTED; uncommitted ! RECORD_COMMIT, 0
  :: proposedPhase == COMMIT_DECIDED && venueAbortSent ->
    proposedPhase = ABORTED; uncommitted ! RECORD_ABORT, 0
  :: proposedPhase == COMMITTED &&
      (HAS_VALID_ACKNOWLEDGEMENT || (phase == COMMITTED && (forgottenSenders & BIT(venue)))) ->
    acknowledged = acknowledged | BIT(venue);
    if :: acknowledged == ALL_VENUES -> proposedPhase = SETTLED; uncommitted ! SETTLE, 0 :: else fi
  :: phase == COMMITTED && ((acknowledged & BIT(0)) || MUTANT == PASS_UNACKNOWLEDGED) ->
    listedAsUnsettled = true
  :: incarnation > 0 && epoch < MAX_EPOCH -> receiveReplayRequest()
  :: len(uncommitted) > 0 -> applyCommand()
  :: electionCount < ELECTIONS && epoch < MAX_EPOCH ->
    do :: len(uncommitted) > 0 -> uncommitted ? command, index :: else -> break od;
    electionCount++; epoch++; acknowledged = 0; proposedPhase = phase
  :: MUTANT == STALE_BOUNDARY -> pages[incarnation] = pages[incarnation] | ABOVE_BOUNDARY
  :: else
  fi
}

active proctype Protocol() {
  pages[0] = ABOVE_BOUNDARY;
  do
  :: atomic {
    select(venue : 0 .. N - 1);
    if
    :: true -> runVenueStep()
    :: true -> runShardStep()
    fi;
    checkInvariants();
    venue = 0; index = 0; command = 0
  }
  od
}
