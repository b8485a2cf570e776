# A venue's restart on one core, with 293 peers

## Problem

[On 300 one-core machines](peak-through-faults.md#300-machines-again-p3-failed-again), restarted venues listened after 6 to 18 s, and ended
their last lock 2.5 to 12.6 s later. The checker excuses 10 s. [Start-up](start-up.md#one-core) and [handshakes](handshakes.md) had been timed
separately, and without locks.

## Method

```sh
taskset -c 25-31 experiments/power-loss/restart_benchmark DIRECTORY 24 OLD_HOME NEW_HOME "NEW_HOME JVM_OPTION..."
```

It starts a real venue on one core through the launcher, as its systemd unit does, with a class archive. One JVM stands in for 180 nodes and 113 venues, which all
redial over TLS. The ledger has a lock in each of the last 20 of 90 shards, and each lock needs a replay page, an inquiry and a whole ballot.
The stand-ins serve no config. The page cache is warm, and there is no network tunnel on the core.

## Profile

The old build, on a core that other work shared, ended its last lock after 13.4, 14.0 and 24.2 s. That reproduces the failure.

| CPU time of the venue's JVM until every peer is answered | Both compilers, % | C1 alone, % |
|---|---|---|
| Compilers | 39 | 31 |
| Handshake thread | 28 | 34 |
| Of the total: certificate paths | 12 | 16 |
| Main thread, until it listens | 15 | 20 |
| Of the total: the config; the command line; class preloading; TLS keys | | 7; 4; 3; 3 |
| The venue's own thread, with its sockets and the ballots | 14 | 12 |
| Samples | 1,981 | 1,020 |

Two costs were in no earlier profile. The launcher's first JVM parses the whole config to choose the options, for 1.8 to 2.1 CPU seconds without the
archive. And the last lock ended with the last handshake, because the venue dialed all 90 leaders in shard order while they dialed it.

## Changes

Milliseconds on a core of its own, on a machine with a load average of 60 to 85. The variants alternated. The old build ran three times and the others twice, so differences under a second mean little.

| Variant | Listens | From there to the last lock | Last lock |
|---|---|---|---|
| Old | 4,538, 4,058, 4,027 | 2,529, 3,290, 4,279 | 7,067, 7,348, 8,306 |
| The launcher's JVM uses C1 and the archive, as in all rows below | 2,434, 3,258 | 2,608, 4,120 | 5,042, 7,378 |
| Only shards with locks are dialed | 3,409, 3,539 | 2,140, 2,611 | 5,549, 6,150 |
| Accepted handshakes are queued, one for each loop iteration | 2,720, 3,725 | 2,141, 4,164 | 4,861, 7,889 |
| Those two | 2,561, 3,741 | 1,348, 1,879 | 3,909, 5,620 |
| C1 alone | 2,275, 2,692 | 1,454, 1,735 | 3,729, 4,427 |
| **C1 alone, and only shards with locks** | 1,891, 3,160 | 1,054, 1,766 | 2,945, 4,926 |
| And the queue | 2,854, 2,547 | 1,674, 1,666 | 4,528, 4,213 |
| And the queue, with a pause of up to 2 ms after each | 2,588, 2,371 | 769, 1,219 | 3,357, 3,590 |
| And the queue, and no relays before the first answers | 3,035, 3,004 | 1,166, 1,136 | 4,201, 4,140 |

The bold row is adopted. The queue alone gains nothing with C1. With the pause it may gain half a second, but it would slow every reconnection between servers, as after a failover.

C1 alone applies only to a venue with one core and without `highLoad`. Its cost in the steady state was not measured, and `LEGLOCK_VENUE_OPTIONS=-XX:TieredStopAtLevel=4` undoes it.
A venue that waits for its locks' shards delays the replay of a shard that has not logged on, by at most 5 s. Such a shard could place no lock anyway.

## What remains

The test on 300 machines has not been repeated. It started venues with `cluster up`, which adds a JVM of its own and does not gain from the launcher's change.
Its slowest host listened seven times later than a local core, which halving does not make up for.

`slow_restart_late_lock` passed its one run after these changes, and stays listed. One run of `restart-all`, on 16 cores with a load average of 64, failed with 20 late locks:
its last node listened only 10.1 s after its start, and the locks ended 2 s after that. It was not repeated on a quiet machine.

**The question for separate machines.** Do these changes end the restored locks in time on 300 one-core machines, whose tunnels share that core?

## 300 machines: P3 failed a third time

The machines, the scenario and the faults are [those of the second run](peak-through-faults.md#300-machines-again-p3-failed-again), except that the faults came 23 s later.

**First the cluster did not start.** These are all three attempts, on the same machines, each from empty disks:

| Build | Result |
|---|---|
| 340f6bb5 | No leader of shard 0 after 150 s. C0 lost a third of its core to steal, and had 760 connections in its accept queue, of which the dialers had closed 729. Its one handshake thread did a key exchange for each, so the live ones timed out too. |
| A closed connection gets no key exchange | 88 of 90 shards after 100 s. C41 had 3,395 queued connections, while its own lane and two clients dialed ever more nodes in search of one that answered. |
| And a search reaches 16 nodes at once, then one more every 2 s (`SearchPacer`) | Healthy 35 s after the last process listened |

Each ran once, so the second change's gain is not separate from chance. No test covers the first.

**The audit of 1,321,543 groups then failed.** P1, P2 and P5 held, and no lock stayed open. It committed 27%, at a p50 of 332 ms, and the median host was 83% busy.

| Violations | Cause |
|---|---|
| 101 `LATE_LOCK`, 1 `STALE_PENDING` | The restarts, below. The longest lock took 51 s. |
| 8,867 `LATE_DECISION`, 1 `START_LOST` | The clock of V06's host was 246 ms behind that of a load host, measured afterwards, against a tolerance of 100. All six examples in the report involve V06, and the count fits its share of the commits. The others were not read, and the audit was not repeated. |

| Seconds from `cluster up` | Listens | Ready |
|---|---|---|
| Nine nodes whose shards kept a leader | 6.1 to 8.4 | 18 to 32 |
| The three nodes of one shard | 6.8 to 11.9 | 43 to 45 |
| Eight venues | 7.1 to 13.7 | 44 to 45, when that shard was |

A venue listens no sooner than in the second run (5.9 to 18.3 s), since `cluster up` starts two JVMs before the server's on the same core. The shard that lost all replicas waited for C22, the slowest,
with which handshakes still timed out 43 s after its start. **What stands in the way** is a restarted process's 300 handshakes, on a core that it shares with its compilers and the tunnel.
Not tried: starting the servers directly, as the systemd units do, and accepting a shard's own replicas before the venues.

## Control traffic that grows with lateness

Reading the code after that run showed two loads that rise when a large cluster is late, and so make it later:

- A leader probes each late venue every 50 ms, outside the limit of 250 logons a second. With 114 late venues that is 2,280 a second, against about 800 messages for its groups.
  A restarted venue is late for all 90 leaders, and gets 1,800 a second while its code is still interpreted.
- Any late venue starts a path survey, at least every 2 s. All three replicas then probe, and so dial, all 114 venues. A new leader does that at once, since no venue has answered it yet.

**The question for separate machines.** With both bounded, C1 alone on one-core nodes too, and servers started as their systemd units do, do the locks end in time on 300 one-core machines?

## 300 machines: P3 holds

The machines, the scenario, the faults and the checker's limits are those of the third run. **The procedure changed in two ways.** Servers start through
`leglock coordinator` and `leglock venue`, as in their systemd units, and not through `cluster up`. And each host's clock was first stepped to a load host's, from the fastest
of 41 round trips. The offsets were up to 82 ms before that, and from -12 to 30 ms after the last run, against the tolerance of 100. These are all three starts, on the same machines, from empty disks:

| Build | Result |
|---|---|
| Probes that back off, fewer surveys, C1 alone on one-core nodes | **No start in 220 s.** Shard 0 had no lasting leader, and no sampled process had a config lease. |
| And a slower search for that lease | Healthy at most 25 s after the last host started. Power loss only, with no destroyed node: **passed,** 1,320,589 groups. |
| And ordered handshakes, and no config parser in a one-core venue's launcher | Healthy at the first check. The whole test: **passed,** 1,321,689 groups, with no lock left open. |

**The failed start showed the largest load, which we had not guessed.** A node without a lease polled the three nodes of the config log, and about ten others, every 25 ms.
That is 7,200 polls a second at each of the three. C1's host spent most of its core on the tunnel and lost a third to steal, C1 dropped 51,899 polls, and so nobody got a lease. The interval is now 2 ms for each node,
from 25 to 250 ms. The third run's two failed starts probably had this cause too, and not the handshakes that we blamed.

| Seconds from the restart | Third run | Unordered handshakes | Ordered handshakes |
|---|---|---|---|
| A node listens | 6.1 to 11.9 | 2.7 to 4.9 | 2.0 to 4.2 |
| Nine nodes whose shards kept a leader are ready | 18 to 32 | 7.2 to 13.7 | 3.1 to 6.2 |
| The three nodes of one shard are ready | 43 to 45 | 12.1 to 12.6 | 4.5 to 4.8 |
| A venue listens | 7.1 to 13.7 | 3.9 to 5.0 | 2.9 to 4.7 |
| Its last restored lock ends; the limit is 12 | | Not read | 4.2 to 10.3 |
| It is ready | 44 to 45 | 12.8 to 14.6 | 9.5 to 16.7 |
| The longest lock, with the 7 s outage | 51 | 15.4 | 17.5 |
| Committed; p50 in ms | 27%; 332 | 31%; 218 | 35%; 215 |

With unordered handshakes, the one between two restarted replicas ended only with the 150 or so others, 6 s after both listened. A node's dial of a node now goes first,
and other servers' handshakes start one for each iteration of the loop. That gains 7.5 s for the shard. **It gains nothing for the slowest venue, and may cost it:** V106 ended its first lock 4.6 s after it listened,
since its own dials all start together. Its margin is 1.7 s. Queuing those dials, leaders first, was not tried.

The direct start, C1, the probes and the surveys were not measured one at a time. The median host is still 90% busy: a leader's JVM takes a fifth of its core, and the tunnel and steal the rest.
