# Failover

`peak-faults` committed 85 to 90% of 150,000 groups/s. A shard committed again 756 to 836 ms after a
kill, and every shard slowed for a second or more.

"Small" runs below are on 8-vCPU machines with 10 venues, 3 shards and 20,000 groups/s. "Full" runs are
the unchanged scenarios on 32 vCPUs. The checker passed all of them. Losses are in milliseconds of the
whole cluster's traffic, so 1% of a 60 s run is 600 ms.

## The budget

A node leads a third of the shards. This is an estimate of the least that each fault can cost.

| Fault | Aborted | Later than 62 ms |
|---|---|---|
| 12 pauses of 30 ms | 25 ms | 90 ms |
| A kill, with 115 ms until the first BEGIN | 8 ms | 45 ms |
| A 2 s pause, with 170 ms until the first BEGIN | 8 ms | 60 ms |
| 4 handovers of one of six shards, 75 ms each | 0 | 50 ms |
| Share of the run | 0.07% | 0.4% |

So the elections were never the problem. One second in which all shards are slow costs more than all
of them together, and [deoptimization](jvm-options.md#a-failure-deoptimizes-every-process) caused
several. A p99 of 62 ms also needs a steady state with under 0.6% of groups above it.

## Where the time goes

Milliseconds after the signal, from temporary log lines in two full runs with all but the last lever below.

| | Kill | Pause |
|---|---|---|
| A follower detects it | 37 to 47 | 127 to 147 |
| Elected | 51 to 64 | 143 to 153 |
| First entry applied, open groups inherited, clients told | 80 to 95 | 148 to 159 |
| Logged on, first BEGIN applied | 109 to 116 | 163 to 189 |
| First commit of the slowest shard reaches its client | 143, 161 | 219, 296 |

We expected a kill to be detected at once. It takes 26 ms or more, presumably because Linux frees a
process's memory before it closes its sockets. No timeout can beat that, since a 30 ms pause must cause
no election.

Measured again at `d788c7c1`, with four kills in one audited run on 12 cores, 8 venues and 20,000 groups/s:

| Step of a new leader | Milliseconds after the signal |
|---|---|
| The old leader's connection closes | 28 to 42 |
| Elected | 33 to 52 |
| First entry applied | 44 to 58 |
| First submission arrives | 49 to 61 |
| The hot venue answers the logon | 57 to 78 |
| First BEGIN applied | 60 to 78 |
| First COMMIT decided | 80 to 101 |
| First commit of the slowest shard reaches its client | 98, 112, 110, 100 |

No step is a timeout. Detection takes a third, and the group's own two round trips another third. An idle JVM's socket
closes 14 to 21 ms after a kill, with a 64 MiB heap or with 1 GiB of huge pages, and 90 to 96 ms with 1 GiB of small pages.
A logon sent at the election, before the first entry is applied, could save 4 to 13 ms. That was not tried.

## Levers

| Change | Before | After |
|---|---|---|
| Venues start early ballots only when a majority of replicas is unreachable. Before, they started 30 ms after the leader's disconnect, just ahead of the new leader's logon. Small, three pairs. | First commit after 206, 322, 281 ms | 150, 219, 165 ms, and no ballot reached the shard |
| A pre-vote that arrives early is kept, and the longer log campaigns at once. Small, a 2 s pause, three runs each. | Elected 31, 5 and 5 ms after the first follower's timeout | 24, 10 and 12 ms: no measurable gain. Kept, since it removes a retry of 15 to 30 ms from the worst case. |
| No handover to the second node while the first restarts | A second drain of the same shard in 3 of 6 small runs | None |
| Archive pages are copied without decoding | Not measured alone | |
| Attempt timers in a list instead of a tree | `RequestTable.removeRequest` led a storm client's profile | Not measured alone |
| A backlog drains at twice the normal rate only for 768 groups, and clients resend it at once. Before, all shards dipped 200 ms after each failover, probably because the drain overloaded the hot venue. Full, a 2 s pause. | 78 ms of lease aborts, 90 ms refused (one run, on a slower host) | 11 to 90 ms and 40 to 173 ms in five failovers. Inconclusive. |
| In a leader's first second, a group that finds the budget full waits. Small with the hot venue's sessions scaled to the rate, three pairs, each with three 2 s pauses. It trades refusals for latency. | Refused: 18 to 24 ms per handover, 32 to 62 per failover. Late: 7 to 20 and 53 to 137 ms. | Refused: at most 1 ms per handover, 0 to 15 per failover and once 90. Late: up to 95 and 94 to 214 ms. |

## A node's return

A restarted node follows without harm, since a majority does not wait for it. But it took its shard
back after 3 s with the leader's code still interpreted.

| Small at 30,000 groups/s, three runs each | The handover to the restarted node |
|---|---|
| 20 warm-up groups before listening | 59, 87 and 175 ms of lease aborts, over 0.4 to 2.6 s |
| `FollowerWarmUp` (at 20,000 groups/s) | No 100 ms step with 4% more losses than the median |

A longer warm-up before listening would leave the shard without a spare replica for that time. So the
node joins first, warms up on another thread, and asks the leader to wait. It does so only under load,
which spares idle clusters and tests. The first version ran flat out until the compilers were idle
(270,000 to 540,000 groups), and ran again on a node that had merely been paused. Now it runs 60,000
groups and then one round each 500 ms.

A handover stops admission for the slowest open vote (up to 49 ms), an election (5 to 15 ms) and a logon.
Overlapping those would need the new leader to decide groups that it did not reserve, which the protocol forbids.

On a shared machine, the restart itself still shows, because the new JVM's compilers take
[its neighbors' cores](node-return.md).

## Ballots that began as the new leader logged on

A cluster's first failover lost 104 ms of traffic on all shards, and its second and third about 16. So
something was cold. CPU by thread, sampled each 50 ms, showed the compilers of every quiet venue start
at once, 200 ms after the signal, with up to half a core each.

A lock's inquiry had gone to the failed leader. Its first ballot was due 150 ms later, just as the new
leader logged on. Now a lock that has run no ballot repeats its inquiry to a new leader and waits again, once.

| Small, 6 venues, 50,000 groups/s, a 2 s pause, three pairs | Before | After |
|---|---|---|
| Ballots | 450, 228, 632 | 1, 0, 2 |
| Loss | 70, 136, 175 ms | 43, 12, 40 ms |
| Longest lock | 559, 456, 530 ms | 261, 266, 284 ms |
| First commit | 287, 215, 235 ms | 245, 274, 231 ms |

After a kill, three runs had 83 to 1,287 ballots before, and two had none after. The cost is up to
150 ms more for a lock whose new leader fails too. An inquiry timeout of 200 ms removed only the last
few ballots, and was not adopted.

Class and compiler logs also showed the client's `RequestTable.setTimer` deoptimized at the first
resend, because it called a list whose class was not loaded. That call is gone. Its gain was not measured alone.

## Connections before the failover

A new leader dialed every venue, and a venue dialed the followers to relay its inquiries. That code had
not run since start-up, and its cost grows with the number of venues. Every lane now connects to the
venues in advance.

| Small, a kill, alternating runs | Before | After |
|---|---|---|
| 20 venues, 15,000 groups/s: first commit, ms | 269, 196, 172, 325, 215, 224, 283 | 124, 223, 102, 224, 237, 234, 166 |
| Their losses, ms | 227, 76, 14, 505, 23, 12, 150 | 10, 26, 7, 98, 67, 304, 179 |
| Their CPU steal at the kill, cores | 1.4, 0.4, 1.0, 2.3, 0.4, 0.0, 0.1 | 0.3, 1.5, 0.0, 0.1, 1.2, 0.6, 0.1 |
| 12 venues, 10,000 groups/s, a slower machine with no steal: first commit, ms | 144, 156, 165 | 139, 170, 214 |

This is inconclusive: with 20 venues the mean fell from 241 to 187 ms but the median did not, and with
12 there is no gain. It is kept because it takes every handshake, TLS included, out of a failover for a
few lines. It was not measured alone with 40 venues.

## Short stalls

In a small run, 20 disk stalls of 150 ms or more caused no election. Ten were on one node and lost
nothing measurable. Ten were on all three, and refused 222 to 278 ms of traffic each. No 30 ms pause
caused an election in any run.

In a full `deadline-race` run, the pauses of 150 and 200 ms did cause one. A timeout long enough to
avoid that would put a real failover above 300 ms. After a 200 ms pause of the hot venue, goodput was back at
95% within 200 ms. The refusals in between are the throttle's: all that was sent during the pause arrives in one window.

## Retry storm

A kill first finds its target and reads its counters, which took up to 400 ms. So the storm, scheduled
100 ms after it, often came first. The harness now keeps the offset.

About a third of a storming lane's time is `pread` in the archive. With 64 KiB of client input per loop
iteration, open groups waited behind 1,000 such reads at each step.

| Small, 75,000 groups three times, three pairs | Lease aborts and refusals |
|---|---|
| 64 KiB per iteration | 444, 251, 709 ms |
| And at most 1 ms | 316, 278, 410 ms |

## Result

Every full `peak-faults` run with admission queueing and all the JIT changes. "Host wait" is how long the
vCPUs waited for the host in all. The median step shows the steady state.

| Build | Host wait | Committed | p99 | p99 of the median 100 ms step | First commit after the kill, the pause |
|---|---|---|---|---|---|
| Without the last lever | 8 s | 98.9% | 73 ms | 64 ms | 161, 219 ms |
| Without the last lever | 134 s | 95.8% | 102 ms | 84 ms | 143, 296 ms |
| `53aed47` | 182 s | 96.2% | 106 ms | 86 ms | 141, 285 ms |
| `53aed47` | 154 s | 95.6% | 108 ms | 86 ms | 155, 223 ms |
| Three intermediate builds, on a machine that was overloaded with no fault | | 65 to 82% | 189 to 381 ms | 127 to 184 ms | 211 to 544, 245 to 318 ms |

In the quiet run, the kill cost about 300 ms of traffic, half of all losses. Part of the backlog after a
failover waits until its start timeout, which raises p99.9 to 550 ms on a busy host.

## The leader change with no fault

It happened once, in a 300 s run, and we did not reproduce it. In a 300 s small run of one shard at
25,000 groups/s, which includes checkpoints and index merges, a watchdog saw no lane stall of 45 ms
after start-up. Two causes remain plausible:

- G1 grew the heap and pre-touched the new regions inside a pause. That stopped a coordinator for 1.6 s
  in another run, and resident memory had grown by 0.5 GiB in this one. `GCTimeRatio=1` stops that growth.
- The host descheduled the leader's vCPU. That run was on a busy host.
