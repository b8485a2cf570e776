/*
 * The outcome of a group on one venue: abort intents and the witness. See docs/model.md.
 *
 * The venue and its witness restart at any step. With LOST_DISK=VENUE the venue may return with any
 * prefix of its ledger, and with LOST_DISK=WITNESS the witness may. HAS_WITNESS=0 is a cluster of
 * one venue. With UPGRADE=1 the venue's first process follows ledger format 1: it releases the lock
 * alone, and the witness's watermark ignores the group. No disk is lost in that instance.
 * With ADDED=1 the cluster gets the witness at any step, and the venue's config may lack it after
 * any restart. With SUBSTITUTE=1 the default witness is closed, so the RESERVE names another. A
 * restarted venue still asks the default one, and the substitute only at the shard's query.
 *
 * A sent message is a flag that stays set, so delivery may be delayed, reordered, repeated or
 * omitted. The decision and the replay are one step each; decision.pml and replay.pml check them.
 * Each MUTANT value removes one rule and must produce a violation.
 */
#define VENUE 1
#define WITNESS 2
#ifndef UPGRADE
#define UPGRADE 0
#endif
#ifndef LOST_DISK
#define LOST_DISK (UPGRADE -> 0 : VENUE)
#endif
#ifndef HAS_WITNESS
#define HAS_WITNESS 1
#endif
#ifndef ADDED
#define ADDED 0
#endif
#ifndef SUBSTITUTE
#define SUBSTITUTE 0
#endif
#ifndef MUTANT
#define MUTANT 0
#endif
#define RELEASE_ALONE 1         /* the venue releases before another node has its intent */
#define CONFIRM_AFTER_INTENT 2  /* the venue obeys CONFIRM after it has sent an intent */
#define INTENT_AFTER_RESTART 3  /* a restarted venue sends an intent */
#define INTENT_NOT_DURABLE 4    /* the witness reports an intent that its ledger lacks */
#define RELEASE_AFTER_RESTART 5 /* a restarted venue releases on the witness's report */
#define COMMIT_WITHOUT_WITNESS 6 /* a restarted venue reports no intent without a query */
#define FORGET_OPEN_INTENT 7    /* the witness forgets the intent of a group that is open */
#define ADDED_STALE_REPORT 8    /* the shard trusts a venue whose config lacks the witness */
#define ADDED_BEFORE_LOG 9      /* a new witness stores an intent before the shard knows of it */
#define SUBSTITUTE_IGNORED 10   /* the shard trusts the report of the closed default witness */

mtype = { BEGUN, COMMIT_DECIDED, COMMITTED, SETTLED, ABORTED };
mtype = { UNKNOWN, LOCKED, EXECUTED, RELEASED };

/* The shard's log, the venue's ledger and the witness's ledger. The venue has voted yes. */
mtype phase = BEGUN, state = LOCKED;
bool intentStored, witnessLogged = !ADDED && HAS_WITNESS;

/* The venue's process. */
bool restarted, hasAbortIntent, knowsWitness = !ADDED && HAS_WITNESS;

/* Messages. Each report array is indexed by whether the report has an intent. */
bool confirmSent, intentSent, querySent, executedSent, releasedSent, noWitnessSent;
bool witnessReports[2], venueReports[2];
bool witnessQuerySent, closedWitnessReported;

#define HAS_COMMIT_OUTCOME (phase == COMMITTED || phase == SETTLED)
#define IS_CLOSED (phase == SETTLED || phase == ABORTED)
#define HAS_NO_OUTCOME (state == LOCKED || state == UNKNOWN)

inline executeGroup() {
  state = EXECUTED; executedSent = true
}

inline releaseGroup() {
  state = RELEASED; releasedSent = true
}

active proctype Protocol() {
  do
  :: atomic {
    if
    /* The venue. */
    :: confirmSent && state == LOCKED && !restarted &&
        (!hasAbortIntent || MUTANT == CONFIRM_AFTER_INTENT) ->
      executeGroup()
    :: state == LOCKED && !UPGRADE && (!restarted || MUTANT == INTENT_AFTER_RESTART) ->
      hasAbortIntent = true; intentSent = intentSent || knowsWitness; venueReports[true] = true
    :: witnessReports[true] && state == LOCKED &&
        (hasAbortIntent || MUTANT == RELEASE_AFTER_RESTART) ->
      releaseGroup()
    :: state == LOCKED && !restarted && (UPGRADE || MUTANT == RELEASE_ALONE) -> releaseGroup()
    :: restarted && HAS_NO_OUTCOME ->
      if
      :: !knowsWitness -> noWitnessSent = true
      :: SUBSTITUTE -> closedWitnessReported = true
      :: knowsWitness && (!SUBSTITUTE || witnessQuerySent) && MUTANT != COMMIT_WITHOUT_WITNESS ->
        querySent = true
      :: else -> venueReports[false] = true
      fi
    :: ADDED && !knowsWitness -> knowsWitness = true
    :: witnessReports[false] && HAS_NO_OUTCOME -> venueReports[false] = true
    :: witnessReports[true] && HAS_NO_OUTCOME -> venueReports[true] = true
    :: HAS_COMMIT_OUTCOME && HAS_NO_OUTCOME -> executeGroup()
    :: phase == ABORTED && state == LOCKED -> releaseGroup()
    :: restarted = true; hasAbortIntent = false; knowsWitness = knowsWitness && !ADDED;
      if
      :: skip
      :: LOST_DISK == VENUE -> state = LOCKED
      :: LOST_DISK == VENUE -> state = UNKNOWN
      fi

    /* The witness. */
    :: intentSent && (witnessLogged || MUTANT == ADDED_BEFORE_LOG) ->
      intentStored = MUTANT != INTENT_NOT_DURABLE; witnessReports[true] = true
    :: querySent -> witnessReports[intentStored] = true
    :: IS_CLOSED || UPGRADE || LOST_DISK == WITNESS || MUTANT == FORGET_OPEN_INTENT ->
      intentStored = false

    /* The shard. Its first logged outcome is the only one. */
    :: ADDED && !witnessLogged -> witnessLogged = true
    :: phase == BEGUN -> phase = ABORTED
    :: phase == BEGUN -> phase = COMMIT_DECIDED; confirmSent = true
    :: phase == COMMIT_DECIDED && (executedSent || venueReports[false]) -> phase = COMMITTED
    :: phase == COMMIT_DECIDED && SUBSTITUTE -> witnessQuerySent = true
    :: phase == COMMIT_DECIDED && closedWitnessReported && MUTANT == SUBSTITUTE_IGNORED ->
      phase = COMMITTED
    :: phase == COMMIT_DECIDED && noWitnessSent &&
        (!witnessLogged || MUTANT == ADDED_STALE_REPORT) ->
      phase = COMMITTED
    :: phase == COMMIT_DECIDED && (releasedSent || venueReports[true]) -> phase = ABORTED
    :: phase == COMMITTED && executedSent -> phase = SETTLED
    fi;
    /* The flags outlive the disk, so the events of a lost disk count. */
    assert(!((executedSent || HAS_COMMIT_OUTCOME) && (releasedSent || phase == ABORTED)))
  }
  od
}
