/*
 * Forgetting and venue restarts, for one group on N venues: watermarks, FORGOTTEN, the restart
 * boundary, acknowledgement epochs, the replay of executions and their backfill. See docs/model.md.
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
#define GAP_RELEASES_LOCK 18        /* FORGOTTEN or a watermark releases a lock within a gap */
#define GAP_FORGETS_VERDICT 19      /* a watermark removes a verdict within a gap */
#define GAP_NOT_STORED 20           /* a restart forgets the gap below the stored watermark */
#define GAP_BEFORE_FIRST_PAGE 21    /* a gap opens before a first page has given its end position */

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

/* The gap in venue 0's ledger. With WITH_FILLS, its positions include the group's execution. */
byte gap;

/* Each venue's process. Only venue 0 restarts, and its first process has completed its replay. */
byte seenEpoch[N], incarnation;
bool replaying, belowBoundary;

/* What venue 0's ledger had before its current state. */
bool ledgerHasLock, ledgerListsPending;
mtype forgottenState = UNKNOWN;
byte openedGap;
mtype stateAtGap = UNKNOWN;
bool belowWatermarkAtGap;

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
#define IS_IN_GAP (venue == 0 && gap != 0)
#define HAS_OR_GETS_EXECUTION (executionCount[0] == 1 || (gap & WITH_FILLS))
#define IS_FORGOTTEN (state[venue] == UNKNOWN && belowWatermark[venue])

inline checkInvariants() {
  assert(!((commitSeen || HAS_COMMIT_OUTCOME) && (abortSeen || phase == ABORTED)));
  /* Once neither side will send the fills again, the ledger must have them. */
  assert(phase != SETTLED || replaying || HAS_OR_GETS_EXECUTION)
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
  if :: IS_LOCKED && !IS_IN_GAP -> releaseGroup() :: else fi;
  if :: venue == 0 -> forgottenState = state[0] :: else fi;
  if
  :: !IS_IN_GAP || (MUTANT == GAP_FORGETS_VERDICT && !IS_LOCKED) -> state[venue] = UNKNOWN
  :: else
  fi;
  belowWatermark[venue] = true
}

/* The rest of the replay becomes a gap, in one record with a watermark that may pass the group. */
inline openGap(page) {
  if
  :: page & WITH_FILLS -> gap = gap | WITH_FILLS
  :: page & BELOW_BOUNDARY -> gap = gap | BELOW_BOUNDARY
  fi;
  replaying = false; belowBoundary = true;
  if :: IS_CLOSED -> advanceWatermark() :: skip fi;
  if
  :: incarnation < RESTARTS ->
    openedGap = gap; stateAtGap = state[0]; belowWatermarkAtGap = belowWatermark[0]
  :: else
  fi
}

/* Unlike any other message, a page of the backfill restores a group below the watermark. */
inline fillGap() {
  if
  :: (gap & WITH_FILLS) && state[0] != EXECUTED -> assert(state[0] != RELEASED); executeGroup()
  :: else
  fi;
  gap = 0;
  if :: belowWatermark[0] && !IS_LOCKED -> state[0] = UNKNOWN :: else fi
}

inline restartVenue() {
  if
  :: skip
  :: openedGap != 0 ->
    gap = openedGap; state[0] = stateAtGap; belowWatermark[0] = belowWatermarkAtGap;
    executionCount[0] = (state[0] == EXECUTED)
  :: if
    :: belowWatermark[0] -> state[0] = forgottenState
    :: ledgerHasLock -> state[0] = LOCKED
    :: state[0] = UNKNOWN; ledgerHasLock = false
    fi;
    belowWatermark[0] = false; executionCount[0] = (state[0] == EXECUTED);
    gap = 0
  fi;
  if
  :: gap == 0 || incarnation == RESTARTS - 1 ->
    openedGap = 0; stateAtGap = UNKNOWN; belowWatermarkAtGap = false
  :: else
  fi;
  if :: MUTANT == GAP_NOT_STORED -> gap = 0 :: else fi;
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
  :: belowWatermark[venue] || (IS_UNKNOWN && MUTANT == FORGOTTEN_IF_UNKNOWN) ->
    forgottenSenders = forgottenSenders | BIT(venue)
  :: N > 1 && venueAbortSent && (IS_LOCKED || IS_UNKNOWN) -> releaseGroup()
  :: HAS_COMMIT_OUTCOME -> adoptExecution()
  /* FORGOTTEN, and a logon's watermark and epoch. */
  :: IS_CLOSED && IS_LOCKED && (!IS_REPLAYING || MUTANT == FORGOTTEN_BEFORE_REPLAY) &&
      (!IS_IN_GAP || MUTANT == GAP_RELEASES_LOCK) ->
    releaseGroup()
  /* Any page of a replay can name the group as aborted. */
  :: phase == ABORTED && IS_LOCKED -> releaseGroup()
  :: IS_CLOSED && !belowWatermark[venue] && !IS_REPLAYING -> advanceWatermark()
  /* A venue answers COMMIT for an unsettled group below its watermark, and takes no more fills. */
  :: venue == 0 && listedAsUnsettled && !replaying -> assert(HAS_OR_GETS_EXECUTION)
  :: venue == 0 && seenEpoch[0] < epoch -> seenEpoch[0]++
  :: IS_REPLAYING -> receivePage(pages[incarnation])
  /* The replay of a group below the watermark has nothing to defer. */
  :: IS_REPLAYING && !belowWatermark[0] && pages[incarnation] > ABOVE_BOUNDARY ->
    openGap(pages[incarnation])
  :: IS_IN_GAP && !replaying -> fillGap()
  :: venue == 0 && incarnation < RESTARTS -> restartVenue()
  :: MUTANT == WATERMARK_BEFORE_REPLAY && IS_CLOSED && IS_UNKNOWN -> advanceWatermark()
  /* A watermark that lists the group as pending changes nothing, except in these mutants. */
  :: MUTANT == FORGET_PENDING && phase == COMMIT_DECIDED && !IS_REPLAYING -> advanceWatermark()
  :: MUTANT == REPLAY_OMITS_PENDING && phase == COMMIT_DECIDED -> ledgerListsPending = true
  :: MUTANT == ABORT_BELOW_WATERMARK && IS_FORGOTTEN -> venueAbortSent = true
  :: MUTANT == RESERVE_BELOW_WATERMARK && IS_FORGOTTEN -> voteYes()
  :: MUTANT == STALE_PAGE && IS_REPLAYING -> receivePage(pages[incarnation - 1])
  :: MUTANT == GAP_BEFORE_FIRST_PAGE && IS_REPLAYING && phase != UNUSED -> openGap(BELOW_BOUNDARY)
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
