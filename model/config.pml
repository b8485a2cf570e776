/*
 * The config lease: no process serves under a revision that a completed change has replaced. See
 * docs/model.md.
 *
 * Each shard is one register, since raft.pml checks its log. A linearizable read starts, returns
 * the register at some later step, and arrives at a still later one. A poll takes three steps too.
 * Any process may read any shard, poll any other, fetch the new revision, or restart on an old disk.
 * Time is counted down in ticks, on clocks of one rate.
 * Each MUTANT value removes one rule and must produce a violation.
 */
#ifndef N
#define N 2
#endif
#define SHARDS 2
#define DURATION 2
#ifndef MUTANT
#define MUTANT 0
#endif
#define STALE_READ 1           /* a deposed leader reads without a quorum */
#define LEASE_FROM_ARRIVAL 2   /* the lease starts when the answer arrives */
#define FULL_LEASE_PASSED_ON 3 /* a node passes on the whole duration, and not what remains */
#define IGNORE_REVISION 4      /* a process takes a lease on a revision that it lacks */
#define ONE_SHARD_COMPLETES 5  /* a change is complete without the other shard */
#define SHORT_WAIT 6           /* a change is complete before a lease has ended */

mtype = { IDLE, SENT, ANSWERED };

bool logged[SHARDS];
byte wait = DURATION - (MUTANT == SHORT_WAIT);

/* Of each process: whether it has the new revision, and the ticks that remain of its lease. */
bool hasRevision[N];
byte lease[N];

/* Each process's request: its age, and the revision and the lease of the answer. */
mtype request[N] = IDLE;
byte age[N], answerLease[N];
bool answerRevision[N];

#define IS_LOGGED (logged[0] && (logged[1] || MUTANT == ONE_SHARD_COMPLETES))

inline clearRequest() {
  request[_pid] = IDLE;
  age[_pid] = 0;
  answerLease[_pid] = 0;
  answerRevision[_pid] = false
}

inline readShard(shard) {
  answerRevision[_pid] = logged[shard];
  if
  :: MUTANT == STALE_READ -> answerRevision[_pid] = false
  :: true
  fi;
  answerLease[_pid] = DURATION;
  request[_pid] = ANSWERED
}

inline pollProcess(peer) {
  answerRevision[_pid] = hasRevision[peer];
  answerLease[_pid] = (MUTANT == FULL_LEASE_PASSED_ON && lease[peer] > 0 -> DURATION : lease[peer]);
  request[_pid] = ANSWERED
}

active [N] proctype Process() {
  do
  :: atomic { request[_pid] == IDLE -> request[_pid] = SENT }
  :: atomic { request[_pid] == SENT -> readShard(0) }
  :: atomic { request[_pid] == SENT -> readShard(1) }
  :: atomic { request[_pid] == SENT -> pollProcess((_pid + 1) % N) }
  :: atomic { request[_pid] == SENT -> pollProcess((_pid + N - 1) % N) }
  :: atomic {
       request[_pid] == ANSWERED ->
       age[_pid] = (MUTANT == LEASE_FROM_ARRIVAL -> 0 : age[_pid]);
       if
       :: (hasRevision[_pid] || !answerRevision[_pid] || MUTANT == IGNORE_REVISION) &&
          answerLease[_pid] > age[_pid] + lease[_pid] ->
          lease[_pid] = answerLease[_pid] - age[_pid]
       :: else
       fi;
       clearRequest()
     }
  :: hasRevision[_pid] = true
  :: atomic { hasRevision[_pid] = false; lease[_pid] = 0; clearRequest() }
  :: assert(!(wait == 0 && lease[_pid] > 0 && !hasRevision[_pid]))
  od
}

active proctype Environment() {
  byte process;
  do
  :: logged[0] = true
  :: logged[1] = true
  :: d_step {
       wait = (IS_LOGGED && wait > 0 -> wait - 1 : wait);
       for (process : 0 .. N - 1) {
         lease[process] = (lease[process] > 0 -> lease[process] - 1 : 0);
         age[process] =
           (request[process] != IDLE && age[process] < DURATION -> age[process] + 1 : age[process])
       }
       process = 0
     }
  od
}
