/*
 * Which venues a cold start must verify. See docs/model.md.
 *
 * A shard trades and changes its open venues. At one step its replicas are copied, and at any later
 * step a majority of them is restored from that copy. The new leader then hears from any set of
 * venues. If it would begin groups, it must have lost no trade.
 *
 * A venue's ledger is one bit: whether it has a sequence number that the copy lacks. A change of the
 * members that nobody confirms is a stated limit, so the model has neither its timeout nor an empty
 * set of members. Nor has it the other limit, a lagging voter with fewer than three members. N is the number of venues.
 * Each MUTANT value removes one rule and must produce a violation.
 */
#ifndef N
#define N 3
#endif
#ifndef MUTANT
#define MUTANT 0
#endif
#define TRADE_AT_ONE_VENUE 1    /* a group trades before a second member has its number */
#define TWO_VENUES_MISSING 2    /* a cold start goes on without two members */
#define ONE_OF_TWO_MISSING 3    /* a cold start goes on without one of two members */
#define UNCONFIRMED_CHANGE 4    /* the members change before the earlier ones have the marker */
#define IGNORE_NEXT_MEMBERS 5   /* a cold start during a change verifies only the earlier members */
#define DIRECT_TO_ONE_COPY 6    /* the members shrink below three without a marker */
#define TRUST_LAGGING_VOTER 7   /* a voter that kept running leads without a cold start */

#define ALL ((1 << N) - 1)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define COPIES(set) (COUNT(set) >= 3 -> 2 : 1)
#define IS_WRITE_QUORUM(venues, set) (COUNT((venues) & (set)) >= COPIES(set))
#define TOLERATED(set) (MUTANT == TWO_VENUES_MISSING -> 2 * (COPIES(set) - 1) : \
    (MUTANT == ONE_OF_TWO_MISSING -> COUNT(set) > 1 : COPIES(set) - 1))
#define IS_READ_QUORUM(venues, set) (COUNT((set) & ~(venues)) <= TOLERATED(set))

/* The log. Each set is a bit mask, and 0 is none: a trade then needs one venue, and a start all. */
byte members, nextMembers;

/* The venues that have stored the marker of the change, and whether the copy lacks that marker. */
byte markerHolders;
bool isMarkerLost;

/* The copy, the venues that are ahead of it, and whether it lacks a trade. */
bool isCopied, isTradeLost;
byte copiedMembers, copiedNextMembers, aheadVenues;

inline chooseVenues(venues) {
  venues = 0;
  do
  :: venues < ALL -> venues++
  :: break
  od
}

active proctype Shard() {
  byte venues;
  bool hasLaggingLeader;
  do
  :: atomic {
    chooseVenues(venues);
    if
    /* The venues of a group, and those that store its marker, sync before it trades. */
    :: venues != 0 &&
        (members == 0 || IS_WRITE_QUORUM(venues, members) ||
         (MUTANT == TRADE_AT_ONE_VENUE && (venues & members) != 0)) ->
      aheadVenues = (isCopied -> aheadVenues | venues : 0);
      isTradeLost = isCopied

    /* The members change at once if each old read quorum meets each new write quorum. */
    :: venues != 0 &&
        (members == 0 ||
         ((venues & ~members) == 0 &&
          (COPIES(venues) >= COPIES(members) || MUTANT == DIRECT_TO_ONE_COPY))) ->
      members = venues; nextMembers = 0; markerHolders = 0
    :: venues != 0 && members != 0 ->
      nextMembers = venues; markerHolders = 0; isMarkerLost = isCopied
    :: nextMembers != 0 ->
      markerHolders = markerHolders | venues;
      aheadVenues = (isMarkerLost -> aheadVenues | venues : aheadVenues)
    :: nextMembers != 0 &&
        (IS_WRITE_QUORUM(markerHolders, members) || MUTANT == UNCONFIRMED_CHANGE) ->
      members = nextMembers; nextMembers = 0; markerHolders = 0

    :: !isCopied ->
      isCopied = true; copiedMembers = members;
      copiedNextMembers = (MUTANT == IGNORE_NEXT_MEMBERS -> 0 : nextMembers)

    /* The rollback. A voter that lags at the copy may win with the vote of a restored one. */
    :: isCopied && (venues & aheadVenues) == 0 ->
      if
      :: hasLaggingLeader = true
      :: skip
      fi;
      if
      :: (hasLaggingLeader && MUTANT == TRUST_LAGGING_VOTER) ||
          (copiedMembers == 0 -> venues == ALL :
            IS_READ_QUORUM(venues, copiedMembers) && IS_READ_QUORUM(venues, copiedNextMembers)) ->
        assert(!isTradeLost)
      :: else
      fi
    :: skip
    fi;
    venues = 0; hasLaggingLeader = false
  }
  od
}
