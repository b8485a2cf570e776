# Running at full size

## Problem

Every headline figure came from two well-batched clients, and the brief has 3,000. The load generator gave each client a thread,
knew no gateway and read no stream. About 10 ms of each group was in no stage, so the report could not say where the time went.

## Decisions

- **Clients share event loops, and the driver runs on them.** The generator uses the public `LeglockClient` with `ClientThreads`, so it
  measures what users get. No request crosses a thread, and no two clients share a connection.
- **Each account belongs to one thread,** the busiest first to the least loaded. A thread draws a Poisson process at the sum of its
  accounts' rates, so the whole is the reference workload. A0000 is 11.6% of it, which bounds how evenly more than 8 threads divide it.
- **Clients connect and subscribe before the clock starts.** That time is reported as `clientConnectMs`.
- **A stream event is a record of the history,** like a reply. So every existing rule compares it with the replies and ledgers, and the new
  rules only count events and compare accounts and legs. Each record says which account its client follows. The alternative, a list of
  subscriptions in the audit's settings, would have needed an option on `check` and on every checker host.
- **Latency ends at the reply,** even if the stream's event came first, as it does for about half of the groups.
- **The load ends when each stream has as many events as its client has outcomes,** and one second more, or after 30 s. That count only
  ends the wait. The checker decides what is missing.
- **A split is given for its faults and for the rest.** Over a whole run, the groups of a near venue with a slow disk for 8 s looked faster:
  most of the run had no fault, and the slow groups aborted, so they had no latency.

## Stages

`LeaderTiming` left before the archive's sync, and the reply after it, so the sync was in no stage. It now leaves with the reply. A gateway
subtracts the leader's time from its own, and the client the gateway's. The sums against the client's own mean, in ms: 52.1 and 52.3 with two
clients; 79.4 and 79.9 in run 3 below; 170.8 and 170.4 on separate machines.

The first version took the send lag of all groups. Under overload the late ones are refused, and the stages summed to 1,336 ms against a mean of 259.

## The generator's cost

| | Before | After |
|---|---|---|
| Allocation for a group, two clients (JFR, 300,000 groups) | 3,860 bytes | 1,820 bytes |
| CPU for a group, two clients at the peak (one run each, on different hosts) | 6.8 to 7.3 µs | 7.5 µs |

Two thirds of the old figure were decimals, which the history writer made from ticks and turned back into ticks. It now writes the ticks. The rest
of the gain is a UUID that is never formatted. **The CPU did not fall.** The public client adds a future, a permit, a queue and a copy of the group, and the
two changes were not timed apart.

A group of separate clients costs 28 to 45 µs, a third of it in the kernel. The profile is flat: each group touches the cold state of one of 3,000
clients, and has a write and a read of its own. One thread for each 25,000 groups/s fell a second behind, so there is one for each 15,000.

**No gain:** reading replies only on a tick of 0.5 or 1 ms. Switched every half second within one run, at 12,000 groups/s, the thread used 0.30 cores
without a tick, 0.30 and 0.32 with one. The machine was overloaded, which batches reads anyway, so this says little about a quiet one.

## Runs

One machine of 32 AMD EPYC cores that ran nothing else, with TLS and fsync. A run has 25 s of warm-up and 30 s measured (20 and 20 in runs 10 and 11, 20 and 10 in run 12). These are all its runs, in order.
The skeleton has 3,000 clients and four gateways, and no TLS, streams, faults or audit. **Every audit passed.** Cells are percent committed; p50 / p99 in ms.

| | Build | Run | Whole run | Without faults | Stream delay, p99 ms | Connected in | Cores of steal |
|---|---|---|---|---|---|---|---|
| 1 | | Skeleton | 99.7; 45 / 73 | | | | 0.1 |
| 2 | 7f70ed58 | `full-size` | **10.5; 636 / 2,251** | 16.1; 416 / 1,638 | 22,331 | 3.9 s | 1.5 |
| 3 | | 3 shards, 75,000 groups/s | 73.4; 70 / 273 | 76.3; 66 / 136 | 19 | 3.5 s | 0.2 |
| 4 | | Skeleton | 99.8; 41 / 69 | | | | 0 |
| 5 | | 3 shards, 2 gateways | 34.3; 112 / 1,327 | 40.7; 104 / 1,215 | 863 | 3.1 s | 0.3 |
| 6 | | 3 shards, 75,000 groups/s, 600 clients, no separate gateway | 98.7; 58 / 169 | 99.1; 57 / 112 | 3 | 0.5 s | 0.9 |
| 7 | 1f0af001 | `full-size` | **34.0; 181 / 1,036** | 44.3; 166 / 996 | 4,354 | 3.6 s | 1.6 |
| 8 | | Skeleton | 99.4; 49 / 84 | | | | 0.6 |
| 9 | | 3 shards | 41.7; 114 / 551 | 47.0; 107 / 296 | 32 | 2.7 s | 1.0 |
| 10 | | 3 shards, 75,000 groups/s, 10,000 clients | 66.7; 89 / 769 | 81.6; 78 / 355 | 140 | 6.4 s | 2.2 |
| 11 | | 3 shards, 600 clients, no separate gateway | 65.4; 87 / 583 | 66.6; 84 / 362 | 17 | 0.5 s | 0.1 |
| 12 | | `peak`, 3 shards, two clients | 97.8; 70 / 114 | | | | 1.7 |

Runs 2 to 6 already had a load thread for each 15,000 groups/s. In run 2 the gateways had full collections of up to 1.2 s, because their heap could not hold the stream buffer.

**A wrong guess.** Run 3 refused a quarter of its groups with OVERLOADED while the leaders' queues were empty, and run 6 refused 701. The gateways' share of the
capacity was blamed, but they have no such rule. The leaders refused. `experiments/full-size/summarize` now prints their causes.

Five runs of `full-size` on an overloaded development machine, at 1,000 to 20,000 groups/s, tested the harness itself, and three with one client gave
the first stage sum and the allocation. One ended before its load, because
gateways did not yet serve streams. The other audits passed, and their timings mean nothing. The runs on separate machines are in
[where the time goes](where-the-time-goes.md).

## Where the time goes

Cells are the mean and p99 of the committed groups, in ms. The limit is the injected delay and 0.5 ms for each sync of a log or ledger.

| Stage | Limit | Run 7, default | Run 9, 3 shards | Run 12, two clients |
|---|---|---|---|---|
| Late sending | 0 | 21.0 / 413 | 4.3 / 35 | 0.4 / 3 |
| Client to gateway and back | 0 | 97.6 / 926 | 30.6 / 384 | 1.4 / 5 |
| Gateway to leader and back | 0 | 31.8 / 484 | 24.9 / 239 | 2.2 / 12 |
| Admission queue | 0 | 17.2 / 726 | 2.1 / 0 | 0.4 / 0 |
| Three log entries (means) | 1.5 | 30.0 | 23.9 | 18.5 |
| Venues: network and batching | 0 | 17.3 | 13.0 | 8.7 |
| Venues: injected delay | 23 | 22.5 | 23.1 | 23.2 |
| Venues: engines; syncs | 0; 1 | 6.0; 8.2 | 3.6; 5.5 | 4.6; 6.9 |
| Archive's sync | 0 | 8.8 / 29 | 5.8 / 19 | 6.1 / 14 |
| **Sum; the client's mean** | **25.5** | **260.5; 262.3** | **136.8; 137.1** | **72.4; 71.6** |

| Cores in run 9 | Computing | System calls | Waiting for a core | Threads waiting for the disk | Busiest thread: running; waiting for a core |
|---|---|---|---|---|---|
| Coordinators | 4.8 | 1.6 | 4.1 | 3.8 | 0.68; 0.26 |
| Gateways | 3.2 | 1.7 | 4.5 | 0 | 0.52; 0.43 |
| Hot venue | 0.6 | 0.2 | 0.6 | 0.7 | 0.35; 0.17 |
| 39 quiet venues | 4.3 | 2.0 | 6.4 | 15.9 | 0.15; 0.15 |
| Load generator | 3.0 | 1.6 | 4.5 | 0 | 0.48; 0.44 |
| The machine | 16.6 | 5.0, and 2.4 in interrupts | | 4.7 idle, and 2.5 otherwise | 1.0 stolen |

**The target of 99% is missed. What stands in the way:**

- **The machine is short of cores.** Run 9 used 24 cores to commit 62,000 groups/s, where the skeleton uses about 10 for 149,000. Threads waited 20 cores' worth
  for a core. Gateways, the load generator and the quiet venues took 16 of the cores.
- **Leaders then refuse.** 94% of run 9's losses are OVERLOADED, nearly all for SHARD_CONGESTED, while the admission queue is empty and 2% of the groups miss their lease.
  The limit follows the lateness of a lane's timer, which waiting for a core causes at any rate.
- **A gateway's crash costs seconds.** Run 10 committed 89 to 100% in each second before it, and 23 to 40% in the next eight, of which the last three also met a leader's pause. Runs 5 and 7 also fell. The likely cause is that
  the displaced clients' handshakes run on the load threads, which then send late. That has not been measured apart from the gateway's restart.
- **No host explains the slowest 1%.** The venues with the longest injected delay, V37 to V39, lead `lossesByHost`, with at most 1.2% of their commits above the p99.
