/*
 * One counter of a credit limit, which two shards divide. See docs/model.md.
 *
 * A shard has a committed state and a proposed one, which an election replaces by the committed one.
 * Any report that was ever sent can arrive, at any time and any number of times. The limit is
 * lowered once, which each node learns in its own time, and a new leader may not know it yet.
 * No shard may commit beyond the limit that it knows, counting the commits of both shards.
 * Each MUTANT value removes one rule and must produce a violation.
 */
#define FIRST_SHARE 2
#define LOWER_SHARE 1
#define MAX_GIVEN 2
#ifndef MUTANT
#define MUTANT 0
#endif
#define REPORT_BEFORE_COMMIT 1 /* a donor reports a transfer that its log has not committed */
#define ADD_EACH_REPORT 2      /* a report adds its total, so a repeated one adds it again */
#define IGNORE_PROPOSED 3      /* the balance omits the charges that are proposed and not applied */
#define SKIP_SOLVENCY 4        /* a shard commits under a lower limit without asking its peer */
#define MERGE_EPOCHS 5         /* a transfer of the first epoch counts in the second */
#define USE_OUTDATED_LIMIT 6   /* a new leader uses a limit of an earlier epoch than its log's */

#define PEER (1 - _pid)
#define SHARE (knowsLowerLimit -> LOWER_SHARE : FIRST_SHARE)
#define BALANCE (SHARE + received - given - \
  (MUTANT == IGNORE_PROPOSED -> loggedUsed[_pid] : used))
#define IS_CURRENT (epoch == knowsLowerLimit || MUTANT == USE_OUTDATED_LIMIT)
#define IS_USABLE (IS_CURRENT && (!knowsLowerLimit || isPeerSolvent || MUTANT == SKIP_SOLVENCY))

byte loggedUsed[2];
byte maxReportedTotal[4]; /* by 2 * shard + epoch */
bool hasReportedSolvency[2];

inline sendReport() {
  maxReportedTotal[2 * _pid + epoch] = (given > maxReportedTotal[2 * _pid + epoch] ->
    given : maxReportedTotal[2 * _pid + epoch]);
  hasReportedSolvency[_pid] = hasReportedSolvency[_pid] || (epoch == 1 && BALANCE >= 0)
}

active [2] proctype Shard() {
  byte used, given, received, loggedGiven, loggedReceived, total;
  bool epoch, loggedEpoch, knowsLowerLimit, isPeerSolvent, hasLowerCharge;
  do
  :: d_step { IS_USABLE && BALANCE > 0 && used < 2 * FIRST_SHARE ->
      used++; hasLowerCharge = hasLowerCharge || epoch }
  :: d_step { /* The log commits. */
      assert(used <= loggedUsed[_pid] ||
        used + loggedUsed[PEER] <= 2 * (hasLowerCharge -> LOWER_SHARE : FIRST_SHARE));
      loggedUsed[_pid] = used; loggedGiven = given; loggedReceived = received; loggedEpoch = epoch;
      hasLowerCharge = false;
      if
      :: IS_CURRENT -> sendReport()
      :: else
      fi
    }
  :: d_step { /* The venues abort a group after its COMMIT decision. */
      loggedUsed[_pid] > 0 -> loggedUsed[_pid]--; used-- }
  :: d_step { IS_CURRENT && BALANCE > 0 && given < MAX_GIVEN ->
      given++;
      if
      :: MUTANT == REPORT_BEFORE_COMMIT -> sendReport()
      :: else
      fi
    }
  :: atomic { IS_CURRENT ->
      select(total : 0 .. MAX_GIVEN);
      if
      :: total > maxReportedTotal[2 * PEER + (MUTANT == MERGE_EPOCHS -> 0 : epoch)]
      :: else -> received = (MUTANT == ADD_EACH_REPORT && received < 2 * MAX_GIVEN ->
          received + total : (total > received -> total : received))
      fi;
      total = 0
    }
  :: d_step { knowsLowerLimit && hasReportedSolvency[PEER] -> isPeerSolvent = true }
  :: d_step { !knowsLowerLimit ->
      knowsLowerLimit = true;
      if
      :: epoch == 0 -> epoch = 1; given = 0; received = 0
      :: else
      fi
    }
  :: d_step { /* An election. */
      used = loggedUsed[_pid]; given = loggedGiven; received = loggedReceived; epoch = loggedEpoch;
      knowsLowerLimit = false; isPeerSolvent = false; hasLowerCharge = false
    }
  od
}
