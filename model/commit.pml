/*
 * Ballots and quorums: the Paxos instance of one group on N venues. See docs/model.md.
 *
 * The shard's replicated log is one durable acceptor. A sent message is a flag that stays set,
 * so delivery may be delayed, reordered, repeated or omitted. Timers fire at any step, which
 * covers all clock behaviour. All state is durable before a message reveals it, so a crash or a
 * pause is a process that takes no step.
 *
 * With RESTARTS=1 any venue may restart, and venue 0 may return with a disk that has its yes vote
 * but none of its later promises, accepts or outcome. With EMPTY_DISK=1 that disk lacks the vote
 * too, and venue 0 then answers ballots without keeping any state.
 *
 * The LIMIT mutants show that no rule can end a lock in two states while the shard is down. A rule
 * sees only that state, so it must release or execute there, and both violate an assertion.
 * INTACT_DISKS=1 is the control of the second: without old disks, the release is safe.
 *
 * decision.pml refines the shard's decision, and replay.pml what follows the outcome.
 * Each MUTANT value removes one rule and must produce a violation.
 */
#ifndef N
#define N 2
#endif
#ifndef ROUNDS
#define ROUNDS 1
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef EMPTY_DISK
#define EMPTY_DISK 0
#endif
#ifndef INTACT_DISKS
#define INTACT_DISKS 0
#endif
#ifndef MUTANT
#define MUTANT 0
#endif
#define TIMER_RELEASE 1      /* venue releases when the TTL ends, asking nobody */
#define CONFIRM_UNFENCED 2   /* venue obeys CONFIRM after promising a higher ballot */
#define REPORT_AT_DECISION 3 /* COMMITTED is reported before any venue has executed */
#define VENUE_MAJORITY 4     /* a majority of the venues counts as a quorum */
#define NO_TOMBSTONE 5       /* venue answers "never reserved", then accepts a late RESERVE */
#define TRUST_OLD_DISK 6     /* a restarted venue counts like any other */
#define IGNORE_ACCEPTED 7    /* a ballot's owner always proposes ABORT */
#define REUSE_BALLOT 8       /* a venue on an old disk proposes again in a ballot that it used */
#define PROMISE_UNDECIDED 9  /* the shard joins a ballot before it has a decision */
#define LEARN_WITHOUT_OWNER 10 /* a venue ends its lock on an ACCEPT that the owner has not accepted */
#define LIMIT_DEAD_PEER_RELEASE 11 /* a venue that has heard only RESERVE releases */
#define LIMIT_DEAD_PEER_EXECUTE 12 /* or it executes */
#define LIMIT_RESTART_RELEASE 13 /* both ledgers have only the vote, one has restarted, both release */
#define LIMIT_RESTART_EXECUTE 14 /* or both execute */

#define SHARD N
#define BALLOTS (N * ROUNDS)
#define NONE 0
#define COMMIT 1
#define ABORT 2
#define BIT(i) (1 << (i))
#define ALL_VENUES (BIT(N) - 1)
#define SLOT(b, a) ((b) * (N + 1) + (a))
#define OWNER(b) (((b) - 1) % N)
#define VENUE_COUNT(s) (((s) & 1) + (((s) >> 1) & 1) + (((s) >> 2) & 1))
#define IS_QUORUM(s) ((((s) & BIT(SHARD)) && ((s) & ALL_VENUES)) \
    || ((s) & ALL_VENUES) == ALL_VENUES \
    || (MUTANT == VENUE_MAJORITY && 2 * VENUE_COUNT((s) & ALL_VENUES) > N))
/* Replies sent after a restart (the set r) count only in the full set of acceptors. */
#define HAS_QUORUM(s, r) (IS_QUORUM((s) & ~(r)) || (s) == BIT(N + 1) - 1)

/* Acceptor state; index SHARD is the coordinator shard, and outcome[SHARD] is what clients see. */
byte yesVotes, outcome[N + 1], promised[N + 1], acceptedBallot[N + 1], acceptedValue[N + 1];

/* Messages. */
bool confirmSent, neverReservedSent;
byte promiseSenders[BALLOTS + 1], proposal[BALLOTS + 1], acceptedSenders[BALLOTS + 1];
byte promiseBallot[(BALLOTS + 1) * (N + 1)], promiseValue[(BALLOTS + 1) * (N + 1)];
byte restartedPromisers[BALLOTS + 1], restartedAccepters[BALLOTS + 1];

byte restarted, firstOutcome;
byte a, b, i, quorum, bestBallot, bestValue;

inline setOutcome(node, value) {
  assert(firstOutcome == NONE || firstOutcome == value);
  firstOutcome = value;
  assert(value == ABORT || yesVotes == ALL_VENUES);
  outcome[node] = value;
  promised[node] = 0; acceptedBallot[node] = 0; acceptedValue[node] = NONE
}

#define HAS_LOST_LOCK (EMPTY_DISK && a == 0 && (restarted & BIT(0)))

inline sendPromise() {
  promised[a] = (HAS_LOST_LOCK -> 0 : b);
  promiseSenders[b] = promiseSenders[b] | BIT(a);
  restartedPromisers[b] = restartedPromisers[b] | (restarted & BIT(a));
  promiseBallot[SLOT(b, a)] = acceptedBallot[a];
  promiseValue[SLOT(b, a)] = acceptedValue[a]
}

#define IS_RESERVED (a != SHARD && (yesVotes & BIT(a)))
#define IS_ACCEPTOR (IS_RESERVED || (a == SHARD && (confirmSent || MUTANT == PROMISE_UNDECIDED)))

#define HAS_ONLY_VOTE(v) ((yesVotes & BIT(v)) && outcome[v] == NONE && promised[v] == 0)
#define IS_DEAD_PEER_STATE (a == 1 && HAS_ONLY_VOTE(1))
#define IS_RESTART_STATE (HAS_ONLY_VOTE(0) && HAS_ONLY_VOTE(1) && restarted == BIT(0))

active proctype Protocol() {
  do
  :: atomic {
    select(a : 0 .. N);
    select(b : 1 .. BALLOTS);
    if
    :: RESTARTS && IS_RESERVED && !(restarted & BIT(a)) ->
      if :: MUTANT != TRUST_OLD_DISK -> restarted = restarted | BIT(a) :: else fi;
      if
      :: a == 0 && !INTACT_DISKS ->
        outcome[a] = NONE; promised[a] = 0; acceptedBallot[a] = 0; acceptedValue[a] = NONE;
        if :: MUTANT == REUSE_BALLOT -> proposal[1] = NONE :: else fi
      :: skip
      fi
    :: outcome[a] != NONE -> skip
    :: outcome[a] == NONE ->
      if
      /* RESERVE: vote yes. */
      :: a != SHARD && !IS_RESERVED -> yesVotes = yesVotes | BIT(a)
      /* Vote no, or write a tombstone when asked about an unknown group. */
      :: a != SHARD && !IS_RESERVED -> setOutcome(a, ABORT)
      /* The shard decides; COMMIT is its accepted value at ballot 0. */
      :: a == SHARD && !confirmSent && yesVotes == ALL_VENUES ->
        acceptedValue[a] = COMMIT; confirmSent = true
      :: a == SHARD && !confirmSent -> setOutcome(a, ABORT)
      /* CONFIRM: the shard and this venue form a quorum. */
      :: IS_RESERVED && confirmSent && !(restarted & BIT(a)) &&
          (promised[a] == 0 || MUTANT == CONFIRM_UNFENCED) ->
        setOutcome(a, COMMIT)
      /* Learn the outcome from any node that has one. */
      :: select(quorum : 0 .. N); bestValue = outcome[quorum];
        if :: bestValue != NONE -> setOutcome(a, bestValue) :: else fi
      /* PREPARE of ballot b, which its owner may send before its own promise is durable. */
      :: IS_ACCEPTOR && promised[a] < b -> sendPromise()
      /* The owner proposes the highest accepted value in a quorum, else ABORT. */
      :: OWNER(b) == a && proposal[b] == NONE && promiseSenders[b] ->
        select(quorum : 1 .. (BIT(N + 1) - 1));
        if
        :: (quorum & promiseSenders[b]) == quorum && HAS_QUORUM(quorum, restartedPromisers[b]) ->
          bestValue = ABORT;
          for (i : 0 .. N) {
            if
            :: (quorum & BIT(i)) && promiseValue[SLOT(b, i)] != NONE &&
                promiseBallot[SLOT(b, i)] >= bestBallot ->
              bestBallot = promiseBallot[SLOT(b, i)]; bestValue = promiseValue[SLOT(b, i)]
            :: else
            fi
          }
          proposal[b] = (MUTANT == IGNORE_ACCEPTED -> ABORT : bestValue)
        :: else
        fi
      /* ACCEPT. */
      :: IS_ACCEPTOR && proposal[b] != NONE && promised[a] <= b ->
        if
        :: HAS_LOST_LOCK
        :: else -> promised[a] = b; acceptedBallot[a] = b; acceptedValue[a] = proposal[b]
        fi;
        restartedAccepters[b] = restartedAccepters[b] | (restarted & BIT(a));
        acceptedSenders[b] = acceptedSenders[b] | BIT(a)
      /* The owner learns the chosen value. So does the second of two venues, on ACCEPT. */
      :: (OWNER(b) == a || (N == 2 && IS_RESERVED)) &&
          HAS_QUORUM(acceptedSenders[b], restartedAccepters[b]) ->
        setOutcome(a, proposal[b])
      :: MUTANT == LEARN_WITHOUT_OWNER && IS_RESERVED && OWNER(b) != a &&
          (acceptedSenders[b] & BIT(a)) ->
        setOutcome(a, proposal[b])
      :: MUTANT == LIMIT_DEAD_PEER_RELEASE && IS_DEAD_PEER_STATE -> setOutcome(1, ABORT)
      :: MUTANT == LIMIT_DEAD_PEER_EXECUTE && IS_DEAD_PEER_STATE -> setOutcome(1, COMMIT)
      :: (MUTANT == LIMIT_RESTART_RELEASE || INTACT_DISKS) && IS_RESTART_STATE ->
        setOutcome(0, ABORT); setOutcome(1, ABORT)
      :: MUTANT == LIMIT_RESTART_EXECUTE && IS_RESTART_STATE ->
        setOutcome(0, COMMIT); setOutcome(1, COMMIT)
      :: MUTANT == TIMER_RELEASE && IS_RESERVED -> setOutcome(a, ABORT)
      :: MUTANT == REPORT_AT_DECISION && a == SHARD && confirmSent -> setOutcome(a, COMMIT)
      :: MUTANT == NO_TOMBSTONE && a != SHARD && !IS_RESERVED -> neverReservedSent = true
      :: neverReservedSent && IS_RESERVED -> setOutcome(a, ABORT)
      fi
    fi;
    a = 0; b = 0; i = 0; quorum = 0; bestBallot = 0; bestValue = NONE
  }
  od
}
