# Chaos on real processes

## Problem

The simulation does not run the sockets, the files, process start-up or the JVM. And a cluster that
commits nothing passes every safety check, so a chaos run must also prove progress.

## Design

Faults come in rounds of one to three, which overlap. A round ends when each killed process is ready
again. Every shard and every venue must then commit a group that was scheduled after that moment.
Faults at independent random times were the alternative. They were not built: they leave no moment
at which progress is owed, so a stall hides behind the next fault.

Bad disks go to one node and one venue that the seed fixes for the run. Moving them around would
cover more, but would make the harness trust the system's own word that a node has caught up.

The scenario has 8 venues and not 40, so that a fault at a random venue hits about a fifth of the groups.

## Runs

Up to 1d0db15, each ran alone on an 8-core virtual machine, which was short of CPU. Those of 643f5e7
ran two at a time on 32 cores, and those of 6dce17a alone, both with JDK 17. Those of 4d2f1cd and
43629de ran alone on 8 cores, with JDK 17.
None had a violation or a stall.

| Build | Seeds | Variant | Minutes | Faults | Groups audited | Longest wait for commits after a round |
|---|---|---|---|---|---|---|
| Before 24140e5 | 10, 11, 12 | | 24 | 465 | 7,277,828 | 872 ms |
| Before 24140e5 | 20 | 5 replicas, 4 venues, 2,000/s | 4 | 85 | 491,605 | |
| Before 24140e5 | 21 | Up to 8 faults a round, 4 venues, 2,000/s | 4 | 180 | 488,783 | |
| Before 24140e5 | 22 | 4 venues, 30,000/s | 4 | 82 | 7,353,348 | |
| 24140e5 | 30 to 33 | | 30 | 593 | 9,102,883 | 663 ms |
| c2a5f9e | 30 to 33 | | 30 | 572 | 9,102,883 | 469 ms |
| 1d0db15 | 30 to 33 | | 30 | 587 | 9,102,883 | 668 ms |
| 643f5e7 | 30 to 33 | | 30 | 688 | 9,102,883 | 262 ms |
| 6dce17a | 30 to 33 | | 30 | 726 | 9,102,883 | 131 ms |
| 4d2f1cd | 30 to 33 | | 30 | 693 | 9,102,883 | 256 ms |
| **43629de** | 30 to 33 | | 30 | 621 | 9,102,883 | 487 ms |

Seeds 30 to 33 each run with `--duration 450`.
A seed fixes the groups. The number of faults also depends on how long each round takes.

| Seeds 30 to 33 | Committed | Late locks that the faults excused | Longest lock | Longest outage of a shard |
|---|---|---|---|---|
| 24140e5 | 64 to 77% | 5,663 | 8.3 s | 11.5 s |
| c2a5f9e | 70 to 76% | 5,056 | 8.9 s | 11.2 s |
| 1d0db15 | 67 to 80% | 5,001 | 9.5 s | 10.6 s |
| 643f5e7 | 75 to 79% | 5,313 | 7.1 s | 8.3 s |
| 6dce17a | 74 to 79% | 4,895 | 8.2 s | 9.8 s |
| 4d2f1cd | 77 to 80% | 4,942 | 6.0 s | 7.6 s |
| **43629de** | 54 to 77% | 6,211 | 10.5 s | 9.0 s |

Most of the other groups were refused, for lack of a quorum, of a venue or of CPU. At 43629de, seed 32
committed 54% and aborted 22% as `LEASE_EXPIRED`, while a mean of 3.4 of its 8 vCPUs waited for the
host. The other seeds had 0.2 to 1.4 waiting, and committed 75 to 77%. It was not repeated.

The rare paths ran: at 1d0db15 the four seeds counted 1,280 elections, 508 snapshot installations,
22,772 ballots (158 chose COMMIT) and 2,366 fenced CONFIRMs. At 643f5e7 they counted 950, 347,
20,551 (50) and 349, at 6dce17a 1,028, 408, 13,062 (22) and 102, at 4d2f1cd 971, 380,
12,301 (18) and 380, and at 43629de 859, 331, 16,091 (65) and 719.

## Disk scenarios

One run of each per build, with `--set cluster.venueCount=8 --rate 3000`, on the same kind of machine.
A cell gives c2a5f9e, then 1d0db15.

| Scenario | Groups audited | Committed | Longest lock | Excused locks | Violations |
|---|---|---|---|---|---|
| `old-disk.yaml` | 142,734 | 90%, 92% | 4.8, 4.3 s | 68, 64 | 0, 0 |
| `empty-disk.yaml` | 142,734 | 86%, 93% | 0.5, 0.4 s | 0, 0 | 0, 0 |
| `old-disk-lagging-replica.yaml` | 142,734 | 60%, 66% | 0.6, 0.4 s | 0, 0 | 0, 0 |
| `slow-ledgers.yaml` | 29,783 | 27%, 32% | 5.6, 2.2 s | 0, 0 | **818 P3**, 0 |

In `old-disk-lagging-replica.yaml` nothing committed while the one complete replica was down, and
the audit found no outcome lost.

## Fault scenarios at 643f5e7

One run of each, on a 32-core virtual machine with JDK 17. The first four have the options above and
ran two at a time. The others have 40 venues and ran alone.

| Scenario | Groups audited | Committed | Longest lock | Excused locks | Longest outage of a shard | Violations |
|---|---|---|---|---|---|---|
| `old-disk.yaml` | 142,734 | 91% | 5.0 s | 85 | 0.1 s | 0 |
| `empty-disk.yaml` | 142,734 | 91% | 0.3 s | 0 | 0.1 s | 0 |
| `old-disk-lagging-replica.yaml` | 142,734 | 71% | 0.3 s | 0 | 12.4 s | 0 |
| `slow-ledgers.yaml` | 29,783 | 34% | 2.2 s | 0 | 9.4 s | 0 |
| `crashes.yaml` | 750,060 | 77% | 6.0 s | 315 | 8.8 s | 0 |
| `restart-all.yaml` | 237,929 | 81% | 7.4 s | 281 | 7.5 s | 0 |
| `restart-all.yaml --rate 150000` | 7,119,697 | 26% | 17.4 s | 13,023 | 23.7 s | 0 |

The last run shows safety at the full rate, but not recovery to it. Its 43 processes were ready 21 s
after the kill, and the checker counts a process as down until it is ready. The last reported 5 s,
which ended 27 s after the kill, had 34,701 commits/s. The first 5 s, after this scenario's warm-up of
15 s, had 110,214. The load generator fell up to 10 s behind its schedule.

`simulate --count 120000` failed no seed: 153 simulated hours, 3.56 billion events and 7.4 million
executed groups (trace hash `2323aa76db78f081`). With JDK 25 and `-XX:+UseParallelGC -Xmn4g` it took
47 ms of CPU per seed, but 10.9 minutes, since it used 8.7 of the 32 cores. That was not profiled.

## Fault scenarios at 6dce17a

The same commands and kind of machine, with one run of each, one at a time. Up to 4.7 vCPUs waited
for the host, as a mean over a run.

| Scenario | Groups audited | Committed | Longest lock | Excused locks | Longest outage of a shard | Violations |
|---|---|---|---|---|---|---|
| `old-disk.yaml` | 142,734 | 93% | 4.1 s | 70 | 0.2 s | 0 |
| `empty-disk.yaml` | 142,734 | 94% | 0.1 s | 0 | 0.1 s | 0 |
| `old-disk-lagging-replica.yaml` | 142,734 | 63% | 0.2 s | 0 | 15.8 s | 0 |
| `slow-ledgers.yaml` | 29,783 | 34% | 2.2 s | 0 | 10.1 s | 0 |
| `crashes.yaml` | 750,060 | 75% | 5.3 s | 170 | 10.5 s | 0 |
| `restart-all.yaml` | 237,929 | 75% | 9.5 s | 233 | 9.7 s | 0 |
| `restart-all.yaml --rate 150000` | 7,119,697 | 61% | 12.1 s | 10,065 | 12.6 s | 0 |

The last run now recovers: its processes were ready 16 s after the kill, and the 5 s that ended 22 s
after it had 145,865 commits/s. But in `old-disk-lagging-replica.yaml`, `crashes.yaml` and the slower
`restart-all.yaml`, the outage is 1.7 to 3.4 s longer than at 643f5e7. Single runs cannot tell the
code from the host, and the cause was not investigated.

`simulate --count 120000` failed no seed: 153 simulated hours, 3.46 billion events and 7.4 million
executed groups (trace hash `bd9ab8e47d4fd152`). With JDK 25 and `-Xmn4g` it took 154 s, and 37 ms of
CPU per seed. `./test` passed in a fresh clone on a 2-core machine in 15.6 minutes. That machine had
no browser, so the two browser tests were skipped.

## Fault scenarios at 4d2f1cd

One run of each, one at a time, with JDK 17. The first four have the options above and ran on 8 cores.
The others ran on 32 cores.

| Scenario | Groups audited | Committed | Longest lock | Excused locks | Longest outage of a shard | Violations |
|---|---|---|---|---|---|---|
| `old-disk.yaml` | 142,734 | 93% | 4.4 s | 81 | 0.2 s | 0 |
| `empty-disk.yaml` | 142,734 | 93% | 0.1 s | 0 | 0.1 s | 0 |
| `old-disk-lagging-replica.yaml` | 142,734 | 63% | 0.2 s | 0 | 15.2 s | 0 |
| `slow-ledgers.yaml` | 29,783 | 34% | 2.2 s | 0 | 10.1 s | 0 |
| `crashes.yaml` | 750,060 | 81% | 5.0 s | 218 | 7.7 s | 0 |
| `restart-all.yaml` | 237,929 | 81% | 7.3 s | 236 | 7.3 s | 0 |
| `restart-all.yaml --rate 150000` | 7,119,697 | 70% | 9.9 s | 13,514 | 10.3 s | 0 |
| `coordinator-down.yaml` | 8,244,439 | 79% | 0.3 s | 0 | 8.9 s | 0 |

`simulate` failed none of the seeds 0 to 119,999: 153 simulated hours, 3.46 billion events and 7.4
million executed groups. Three 8-core machines ran 40,000 seeds each in 147 to 170 s, with JDK 25 and
`-Xmn4g` (trace hashes `a58a263b6dd3ef05`, `d49a9b9645db5344` and `4375f712c9a08f09`).

## Fault scenarios at 43629de

The same commands and kinds of machine, with one run of each.

| Scenario | Groups audited | Committed | Longest lock | Excused locks | Longest outage of a shard | Violations |
|---|---|---|---|---|---|---|
| `old-disk.yaml` | 142,734 | 94% | 3.9 s | 56 | 0.1 s | 0 |
| `empty-disk.yaml` | 142,734 | 95% | 0.1 s | 0 | 0.1 s | 0 |
| `old-disk-lagging-replica.yaml` | 142,734 | 67% | 0.2 s | 0 | 14.1 s | 0 |
| `slow-ledgers.yaml` | 29,783 | 34% | 2.2 s | 0 | 10.1 s | 0 |
| `crashes.yaml` | 750,060 | 79% | 5.1 s | 161 | 8.8 s | 0 |
| `restart-all.yaml` | 237,929 | 80% | 7.7 s | 245 | 7.7 s | 0 |
| `restart-all.yaml --rate 150000` | 7,119,697 | 68% | 9.9 s | 11,073 | 10.7 s | 0 |
| `coordinator-down.yaml` | 8,244,439 | 77% | 0.4 s | 0 | 9.6 s | 0 |

`simulate` failed none of the seeds 0 to 119,999. Its three trace hashes equal those of 4d2f1cd, so it
says nothing about the changes since then.

## Disk stalls at 6dce17a

One run of each, at 150,000 groups/s, with four stalls and 5,246,365 audited groups. The first is:

```sh
./leglock run scenarios/peak.yaml --output out --duration 20 --set 'faults=[{action: slow_disk,
  target: all_coordinators, fsyncDelayMs: 150, durationMs: 150, atSeconds: 2, everySeconds: 6}]'
```

| Target | Stall | Elections | Committed | `LOCK_EXPIRED` aborts | Longest lock | Mean vCPUs waiting for the host | Violations |
|---|---|---|---|---|---|---|---|
| `all_coordinators` | 150 ms | 0 | 87% | 17,501 | 0.6 s | 4.4 | 0 |
| `all_coordinators` | 2 s | 0 | 32% | 15,206 | 0.4 s | 2.4 | 0 |
| `busiest_leader` | 2 s | 0 | 99.95% | 0 | 0.3 s | 0.5 | 0 |

The fault delays every sync that starts during it, so a stall can last up to twice as long. The first
run committed only 102,000 groups/s before its first stall.

## Slow ledgers missed P3 under load

`slow-ledgers.yaml` gives every venue 100 ms fsyncs and pauses every coordinator node. Its own rate is
200 groups/s. At 3,000, c2a5f9e held locks for up to 5.6 s, against a limit of 3 s (a TTL of 1 s, plus
2 s). The venues still ended every lock, and the other four promises held. From the pause until the
last lock ended, at least 35% of the CPU was idle in each second.

| Build | Ballots started | Preempted | Chose an outcome | Retransmissions | Peer throttle rejects |
|---|---|---|---|---|---|
| c2a5f9e | 5,874 | 4,674 | 1,104 | 6,820 | 3,639 |
| 1d0db15 | 619 | 1 | 617 | 1,262 | 0 |

These counters suggested competing ballots, which proved to be the smaller of
[two causes](slow-disk-ballots.md).

## What chaos missed

It did not find one real violation: slow venues that preempt each other's
ballots (see venue-recovery.md). That needs every venue of a group slow while no shard answers, and
chaos slows one venue at a time. A run on a starved machine found it by accident.
`slow-ledgers.yaml` now covers it.

Partitions and full disks are injected inside the process, so the kernel's own behavior under packet
loss or ENOSPC is not exercised. SIGKILL keeps the page cache, so it is no power loss.
