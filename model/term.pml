/*
 * How a cold start tells a lost group from an uncommitted one. See docs/model.md.
 *
 * Leaders assign sequence numbers, of which one venue learns some. The venue takes the logon of any
 * earlier leader too, as after its restart. At one step the log is copied with up to two uncommitted
 * groups, which the later terms replace. A cold start on that copy must stop if the venue got a lost
 * number from the leader that assigned it, and must not if it knows only committed numbers.
 * Each MUTANT value removes one rule and must produce a violation.
 */
#define TERMS 4
#define GROUPS 4
#ifndef MUTANT
#define MUTANT 0
#endif
#define COMPARE_ONLY_SEQUENCES 1 /* a cold start ignores the venue's term */
#define REPORT_LOGON_TERM 2      /* a venue reports a term of which it knows no number */
#define FORGET_EARLIER_TERM 3    /* a logon replaces the term that the venue reports */
#define ACCEPT_DEPOSED_LOGON 4   /* so does the logon of an earlier leader */

#define KNOWS_LAST (venueNext > lastStart || MUTANT == REPORT_LOGON_TERM)
#define VENUE_TERM (KNOWS_LAST -> lastTerm : earlierTerm)
#define VENUE_START (KNOWS_LAST -> lastStart : earlierStart)
#define HAS_EVIDENCE (venueNext > copiedNext || (MUTANT != COMPARE_ONLY_SEQUENCES && \
  VENUE_TERM > copiedTerm && VENUE_START >= starts[copiedTerm]))

byte term = 1, next, starts[TERMS + 1];
byte venueNext, earlierTerm, earlierStart, lastTerm, lastStart;
byte copiedTerm, copiedNext, copiedCommit;
bool isLoggedOn, isDeposed, hasLostGroup;

inline logOn(logonTerm, start) {
  if
  :: (logonTerm != lastTerm || start != lastStart) && (MUTANT == ACCEPT_DEPOSED_LOGON ||
      start > VENUE_START || (start == VENUE_START && logonTerm >= VENUE_TERM)) ->
    earlierTerm = (MUTANT == FORGET_EARLIER_TERM -> 0 : VENUE_TERM);
    earlierStart = VENUE_START; lastTerm = logonTerm; lastStart = start
  :: else
  fi
}

inline checkColdStart() {
  assert(HAS_EVIDENCE || !hasLostGroup);
  assert(!HAS_EVIDENCE || venueNext > copiedCommit)
}

active proctype Shard() {
  byte choice;
  do
  :: atomic { term < TERMS -> term++; starts[term] = next; isLoggedOn = false; isDeposed = false }
  :: atomic { !isDeposed && next < GROUPS -> next++ }
  :: atomic {
      select(choice : 1 .. TERMS);
      if
      :: choice <= term -> logOn(choice, starts[choice]); isLoggedOn = choice == term
      :: else
      fi;
      choice = 0
    }
  :: atomic {
      isLoggedOn && venueNext < next -> venueNext++;
      hasLostGroup = hasLostGroup ||
        (copiedTerm > 0 && venueNext > copiedCommit && venueNext > starts[term])
    }
  :: atomic { /* A log with uncommitted groups is that of a leader which commits no more. */
      copiedTerm == 0 ->
      select(choice : 0 .. 2);
      copiedTerm = term; copiedCommit = next; copiedNext = next + choice; isDeposed = choice > 0;
      choice = 0
    }
  :: atomic { /* The rollback. Its first term can repeat a lost one. */
      copiedTerm > 0 -> checkColdStart(); logOn(copiedTerm + 1, copiedNext); checkColdStart(); break
    }
  od
}
