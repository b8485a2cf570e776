# Where the time goes

One table for each big change, newest last. The main job is 150,000 groups/s from 3,000 separate clients, while nodes fail.

## 635c7052, before the gateways and the batch path

**The question for separate machines.** On one machine, 3,000 clients of this release need 54,000 connections and more threads than
cores, so the load generator hides the cluster. With the clients on their own hosts, is the limit CPU, a slow host or waiting?

**Hosts.** AMD EPYC virtual machines on an overlay network whose tunnels use the hosts' own cores. Three coordinators, the hot venue
and six hosts of quiet venues have 8 cores each. Twelve client hosts and the skeleton's four gateways have 4. These are all six runs,
in order, with TLS and fsync. The skeleton has no TLS, faults or audit, and ran with `leaseFromLock`.

| Run | Committed | p50 / p99, ms | Audit |
|---|---|---|---|
| Skeleton, 3,000 clients through gateways | 99.1% | 67 / 111 | |
| `peak-faults`, two clients, 30 s | 90.1% | 93 / 271 | Passed |
| **`peak-faults`, 3,000 clients, 20 s** | **1.6%** | **993 / 2,603** | **Failed:** 263 resubmissions of begun IDs were refused (P2) |
| Skeleton, two clients | 99.3% | 49 / 76 | |
| `peak`, two clients, 20 s | 94.3% | 69 / 101 | Passed |
| Skeleton, 3,000 clients through gateways | 99.6% | 62 / 106 | |

**The limit** of a stage is its injected delay, one idle round trip for each exchange, and 0.5 ms for each sync. The round trip was 1.4, 2.4 and
1.8 ms in the three runs, and the column uses 1.8. A cell is the mean and the slowest 1% of committed groups, in ms.

| Stage | Limit | `peak`, two clients | `peak-faults`, two clients | 3,000 clients |
|---|---|---|---|---|
| Late sending in the client | 0 | 0.2 / 1 | 0.3 / 2 | 297 / 2,220 |
| Client to leader and back | 1.8 | 4.9 / 10 | 7.5 / 30 | 548 / over 1,000 |
| Admission queue | 0 | 0.1 / 0.1 | 4.6 / 108 | 8.7 / 282 |
| BEGIN entry | 2.3 | 4.7 / 9 | 7.4 / 24 | 120 / 681 |
| Votes: network and batching | 1.8 | 7.9 / 23 | 11.4 / 30 | 16.1 / 35 |
| Votes: injected delay | 15.3 | 15.3 / 36 | 14.7 / 34 | 13.5 / 33 |
| Votes: engine; sync | 0; 0.5 | 1.4 / 12; 1.2 / 10 | 1.9 / 15; 1.2 / 7 | 0.9 / 8; 1.2 / 7 |
| DECISION entry | 2.3 | 4.5 / 9 | 6.9 / 23 | 100 / 247 |
| First execution: network and batching | 1.8 | 6.5 / 12 | 9.3 / 28 | 14.1 / 40 |
| First execution: injected delay | 7.7 | 7.7 / 20 | 7.8 / 20 | 8.1 / 25 |
| First execution: engine; sync | 0; 0.5 | 0.6 / 2; 0.7 / 3 | 0.7 / 3; 0.8 / 3 | 0.5 / 3; 0.8 / 3 |
| OUTCOME entry | 2.3 | 4.5 / 9 | 6.9 / 23 | 114 / 849 |
| In no stage: p50 less the stages' means | 0 | about 9 | about 11 | Hidden by the tail |
| **Whole group: p50 / p99** | **36** | **69 / 101** | **93 / 271** | **993 / 2,603** |

**What the machines did,** in cores, from `/proc/stat` and each JVM's counters over the measured period. "Network" is the busy time outside
the JVMs: the tunnels and their interrupts. A range covers the hosts of that role.

| Hosts | Computing | Sending: JVM's kernel; network | On disk | Stolen | Waiting | Segments sent a second |
|---|---|---|---|---|---|---|
| Two clients, `peak`: coordinators | 1.4 to 1.6 | 0.6; 1.5 to 1.7 | 1.1 to 1.2 | 0.1 to 0.2 | 2.6 to 2.8 | 63,000 |
| Hot venue | 1.0 | 0.1; 0.4 | 0.4 | 0 | 5.9 | 11,000 |
| Quiet venues | 0.8 to 1.6 | 0.2 to 0.5; 0.6 to 1.1 | 0.8 to 1.8 | 0.1 to **2.5** | 1.6 to 4.9 | 17,000 to 20,000 |
| Clients, of 4 cores | 0.4 | 0.1; 0.3 | 0 | 0.1 | 3.0 | 11,000 |
| 3,000 clients: coordinators | 1.4 to 2.0 | 0.8 to 0.9; 1.5 to 2.4 | 0.8 to 0.9 | 0 to 2.2 | 1.2 to 1.9 | 87,000 to 160,000 |
| Hot venue | 0.3 | 0.3; 0.5 | 0.4 | 0.2 | 6.3 | 10,000 |
| Quiet venues | 0.6 to 1.7 | 0.1 to 0.4; up to 1.1 | 0.4 to 1.1 | 0 to 1.5 | 3.1 to 6.6 | 11,000 to 13,000 |
| Clients, of 4 cores | 1.5 to 1.9 | 0.8 to 0.9; 0.7 to 1.0 | 0 | 0.4 | **0.1 to 0.3** | 27,000 to 61,000 |

**Why the last were last.**

- **With 3,000 clients, more work, which the product causes itself.** Each client connects to all 18 lanes. The nodes closed 99,000 connections
  at their limit, and the clients dialed again, with a TLS handshake each time. That filled the client hosts and the lanes: a log entry took
  100 to 120 ms, and the shards held 24 elections. The scheduled crash and long pause came only after the load had ended. The venues were nearly idle.
- **With two clients, waiting.** No machine was full. Of the 33 ms above the limit, 11 are the exchanges with venues, 9 the archive's sync before a reply,
  7 the log entries and 3 the client's exchange. Each of those has a timer or a queue that the product sets.
- **The aborts of `peak` came from one slower machine.** Second by second, the share of failed groups follows the steal of one host of quiet venues
  (correlation 0.97, against at most 0.37 for any other host). In `peak-faults` no host explains it (at most 0.45).

**What follows,** in this order: gateways, so that no lane has work for each client; no self-imposed wait; less work for each group on the
leader and the hot venue, which twice the peak needs; and a lease that tolerates a slow host.

## With gateways, streams and the batch path

**The question for separate machines.** On one machine, `full-size` runs out of cores: its threads wait as long as they run. With cores to spare,
what limits it? The hosts are as above, except that the four gateways have 8 cores.

These are all four runs of the first working `full-size` (after `fe91d438`, before the log spacing and the two-thread gateway), in order. The hosts were much slower than for
the first table: the hot venue and one coordinator each lost about 3 of 8 cores to other tenants. Every audit passed, the streams included.

| Run, 30 s | Committed | Refused | p50 / p99, ms |
|---|---|---|---|
| **`full-size`** | **30.1%** | 46% | **141 / 878** |
| Skeleton, 3,000 clients through gateways | 79.8% | | 117 / 535 |
| `full-size` with 3 shards | 30.1% | 50% | 122 / 798 |
| `peak-faults` with 3 shards and two clients | 27.7% | 36% | 106 / 874 |

All 3,000 clients connected in 3.1 and 4.0 s. The idle round trip was 2.2 ms.

| Stage of `full-size`, ms | Limit | Mean | Slowest 1% |
|---|---|---|---|
| Late sending in the client | 0 | 0.6 | 6 |
| Client to gateway and back | 2.2 | 12.9 | 73 |
| Gateway to leader and back | 2.2 | 21.3 | 192 |
| Admission queue | 0 | 21.8 | 746 |
| BEGIN; DECISION; OUTCOME | 2.7 each | 15.7; 14.5; 14.7 | 60; 55; 60 |
| Votes: network; injected; engine; sync | 2.2; 12.3; 0; 0.5 | 15.6; 12.3; 3.7; 4.0 | 33; 32; 18; 17 |
| First execution: the same | 2.2; 9.2; 0; 0.5 | 13.2; 9.2; 0.6; 1.0 | 40; 26; 5; 6 |
| The archive's sync | 0 | 9.6 | 44 |
| **Sum of the stages; the clients' mean** | **39.6** | **170.8; 170.4** | **878** |

| Cores | Computing | Sending: kernel and interrupts | On disk | Stolen | Waiting |
|---|---|---|---|---|---|
| Coordinators | 1.2 to 3.1 | 1.8 to 2.1 | 0.6 to 1.0 | 0.2 to **2.9** | 0.9 to 2.8 |
| Hot venue | 0.7 | 1.1 | 0.4 | **2.9** | 2.9 |
| Quiet venues | 0.3 to 1.2 | 0.4 to 1.2 | 1.0 to 1.2 | 0 to 0.5 | 4.1 to 5.5 |
| Gateways | 1.1 to 1.4 | 1.7 to 2.3 | 0 | 0.4 to 1.5 | 3.4 to 3.8 |
| Clients, of 4 cores | 0.2 to 0.6 | 0.1 to 1.0 | 0 | 0 to 1.2 | 1.7 to 3.5 |

**The clients are no longer the limit:** 3,000 of them commit as much as two, and no promise breaks. **The last were last because of two slower machines, which
Leglock amplifies.** No host was full, and the aborts met every host alike (24 to 25% of the groups), since nearly all groups visit the hot venue.

- **The leaders refuse work that they could do.** `SHARD_CONGESTED` refused 1.6 million groups, while the busiest lane ran for 0.44 of a core. `ShardResource` gives its
  rate limit the lateness of the leader's timer. Steal and slow wake-ups can keep that above the 3 ms target at any load, and the limit then decays toward its minimum of 8,000
  groups/s a shard. That is read from the code, and not yet shown by a change. The delay should count only while the thread has no idle time.
- **`VENUE_SLOW` refused 1.0 million,** because votes missed the lease. The lease still starts at the first RESERVE, and the skeleton's at each lock.
- **A log entry took 15 ms, against the skeleton's 8 to 9.** With three shards it took 10 to 12.

## 222ed182 on one machine

[Running at full size](full-size.md) has the table of `full-size` with its faults. Two more comparisons ran alternately on quiet machines of 32 AMD EPYC cores, without the skeleton.
Every audit passed. A cell is percent committed; p50 / p99 in ms; cores of steal.

| `peak`, 12 s, default settings | First pair | Second | Third |
|---|---|---|---|
| 635c7052 | 74.0; 99 / 749; 1.5 | 66.3; 108 / 786; 3.0 | 89.9; 77 / 301; 0.2 |
| 222ed182 | 84.4; 91 / 220; 3.0 | 97.1; 76 / 107; 0.2 | 99.2; 61 / 87; 0 |

The quiet venues fell from 10 to 11.5 cores to 6.7 to 7.6. The coordinators rose from 7.8 to 8.6 cores to 9.5 to 10.2, since they now also run the clients' gateways. In the third pair the
exchanges with venues fell from 13.0 to 5.7 ms, but a log entry rose from 4.2 to 5.3 ms, and the archive's sync still took 5 ms. That disk needed over 3 ms for a venue's sync.
About 3 ms of the gain at p99 is the simulated venues' ([batch venue](batch-venue.md)).

**Are the leaders' refusals false?** The table of separate machines suggested so. A variant gave `StartRateLimit` a delay of 0 for the leader's own thread.

| `full-size`, 3 shards, no faults, 15 s | First pair | Second | Third |
|---|---|---|---|
| 222ed182 | 55.3; 114 / 204; 3.3 | 82.2; 79 / 150; 0.1 | 79.9; 84 / 154; 0.5 |
| No limit for the leader's thread | 62.7; 252 / 1,374; 0.7 | 83.9; 133 / 530; 0.1 | 82.5; 138 / 946; 0.1 |

**On one machine that guess was wrong.** The refusals became expired leases, and p99 grew from 150 ms to over 500. The busiest lane ran for 0.82 of a core and waited for one for 0.16, so it was full, at about
41,000 commits a second. That is 20 µs a group, against 8 in the in-process benchmark. The 24 busy cores were 7 for the quiet venues, 6 for the coordinators, 5 for the gateways, 5 for the load and 1 for the hot venue.
So on one machine the leader's CPU comes first, and needs a profile under this load. Whether the limit refuses needlessly under steal remains to be tested on its own.

### The main job and overload at ea209f87

`full-size` with default settings for 30 s, each run after the skeleton with 3,000 clients and four gateways. Every audit passed. Cells are as above.

| | First pair | Second | Third |
|---|---|---|---|
| Skeleton | 99.8; 42 / 71; 0 | 99.8; 42 / 73; 0 | 60.0; 119 / 214; 11.6 |
| **`full-size`** | **50.1; 132 / 923; 0.3** | 11.9; 260 / 1,142; 6.5 | 21.8; 207 / 1,059; 5.2 |
| Its stream delay at p99, ms | 30 | 5,210 | 300 |

In the first run the machine was full: 16.7 cores computed, 7.8 sent, 4.6 waited for the disk and 1.4 were idle, while threads waited 28 core-seconds a second for a core. The stages' limit
was 25 ms and their sum 182. The coordinators took 8.4 cores, the quiet venues 6.4, the gateways 4.8, the load 4.2 and the hot venue 0.8. The skeleton's whole run used about a fifth of the CPU time, in half the duration.

`overload` offers 600,000 groups/s. In three alternating pairs of 6 s, with 2.3 to 4.4 cores of steal, 635c7052 committed 15,800, 20,400 and 24,700 a second, and ea209f87 75,000, 69,200 and 80,200. Every audit passed.

## With the lease from each lock's start, and admission by standing delay

**The question for separate machines.** The last runs there committed 30% where the skeleton committed 80%, and refused most of the rest. Do the new lease and admission close that gap,
and which stage is left? The hosts are as before.

### 6984ef27 on separate machines

This build had no [shedding at the gateways](shedding-at-gateways.md), and ran six lanes. These are all four runs, in order. Both audits passed. The skeleton has no faults, TLS or audit,
and its latencies are those of the median client host. All 3,000 clients connected in 3.1 and 3.3 s. The idle round trip was 2.2 ms.

| Run | Committed | Refused | Lease expired | p50 / p99, ms | Cores of steal: all hosts; the worst |
|---|---|---|---|---|---|
| **`full-size`, 30 s** | **39.0%,** and 45.2% outside the faults | 25% | 32% | **161 / 1,049** | 33; 5.0 |
| Skeleton | 73.9% | | 20% | 85 / 192 | 31; 4.5 |
| `full-size` with 3 shards and no faults, 20 s | 57.0% | 19% | 23% | 122 / 758 | 31; 4.9 |
| Skeleton | 71.5% | | 21% | 94 / 158 | 34; 4.3 |

The limit is counted as in the first table. A cell is the mean and p99 of the committed groups, in ms.

| Stage | Limit | `full-size` | 3 shards, no faults |
|---|---|---|---|
| Late sending in the client | 0 | 1.8 / 25 | 1.7 / 20 |
| Client to gateway and back | 2.2 | 48.4 / 827 | 14.1 / 62 |
| Gateway to leader and back | 2.2 | 45.5 / 742 | 27.9 / 537 |
| Admission queue | 0 | 34.8 / 841 | 13.5 / 556 |
| Three log entries (means) | 8.1 | 34.6 | 29.8 |
| Venues: network and batching | 4.4 | 32.3 | 24.7 |
| Venues: injected delay | 21.6 | 21.6 | 21.7 |
| Venues: engines; syncs | 0; 1 | 7.0; 6.2 | 4.2; 4.2 |
| The archive's sync | 0 | 7.8 / 28 | 6.2 / 20 |
| **Sum; the clients' mean** | **39.5** | **240.1; 242.9** | **148.2; 146.1** |
| Stream delay at p99 | | 297 | 34 |

| Cores in `full-size` | Computing | Sending: kernel and interrupts | On disk | Stolen | Waiting |
|---|---|---|---|---|---|
| Coordinators | 1.6 to 2.9 | 1.6 to 2.2 | 0.6 to 1.0 | 0.1 to 1.4 | 1.9 to 2.4 |
| Hot venue | 0.9 | 1.1 | 0.4 | 2.0 | 3.6 |
| Quiet venues | 0.5 to 0.8 | 0.8 to 1.4 | 0.8 to 2.0 | 0.3 to **5.0** | 0.7 to 4.0 |
| Gateways | 0.9 to 1.0 | 1.3 to 1.9 | 0 | 0.4 to **3.5** | 2.0 to 5.2 |
| Clients, of 4 cores | 0.2 to 0.6 | 0.3 to 0.9 | 0 | 0.1 to 2.4 | 0.7 to 2.9 |

**The gap narrowed from 50 points to 35, and is not closed.** The two sets of runs did not alternate, so the hosts may explain some of that.

- **The aborts came from two slower machines.** Two hosts of quiet venues lost 3.9 to 5.0 of their 8 cores in all four runs. Of the groups that met them, 59% and 41% aborted in `full-size`, and 70% and 33% with three shards.
  The skeleton lost a fifth of its groups to the lease too, so these hosts allow no run near 99%.
- **Refusals are most of the difference from the skeleton.** In `full-size` the leaders counted 818,000 for `VENUE_SLOW`, 353,000 for `VENUE_CONGESTED`, 264,000 for `VENUE_NO_BUDGET` and 223,000 for `SHARD_CONGESTED`, warm-up included.
  With three shards, `SHARD_CONGESTED` had 707,000: the busiest lane ran for 0.83 of a core, on a host with 2.4 idle ones.
- **The slowest commits waited,** in the admission queue and between gateway and leader, for over 500 ms at p99 even without faults. The slow hosts had under 2% of their commits above the p99.

### 53558fb5 on one machine

32 AMD EPYC cores that ran nothing else, with TLS and fsync. `full-size` ran for 30 s after its 30 s of warm-up. A leader crashes at 7.5 s, a gateway at 15 s, and a leader pauses for 2 s at 22.5 s.
These are all twelve runs, in order down each column. **Every audit passed.** The skeleton has 3,000 clients, four gateways and `leaseFromLock`, and no TLS, faults or audit.
A cell is percent committed; p50 / p99 in ms; cores of steal.

| | First round | Second | Third |
|---|---|---|---|
| Skeleton | 99.8; 43 / 70; 0 | 99.9; 40 / 73; 0 | 99.9; 41 / 71; 0 |
| eb26c309 | 46.6; 132 / 833; 1.7 | 71.5; 102 / 776; 0 | 71.2; 100 / 672; 0 |
| **53558fb5** | **64.7; 100 / 932; 0.2** | **82.2; 74 / 602; 0** | **78.4; 79 / 669; 0** |
| 53558fb5 with 3 shards on 3 lanes | 85.9; 69 / 551; 0 | 86.4; 76 / 627; 0.1 | 88.1; 69 / 469; 0 |

| The same runs outside their faults | First round | Second | Third |
|---|---|---|---|
| eb26c309 | 52.0; 123 / 681 | 80.9; 95 / 454 | 79.9; 95 / 515 |
| 53558fb5 | 68.9; 90 / 738 | 89.0; 69 / 262 | 83.6; 75 / 461 |
| 53558fb5 with 3 shards on 3 lanes | 92.4; 68 / 224 | 92.0; 74 / 295 | 94.4; 66 / 146 |

In the two rounds without steal, the gain is 7 and 11 points, and 21 and 28 ms at p50. The first round's 18 points owe something to the old build's steal. The ranges of the two builds overlap, and p99 shows no clear gain.
The clients connected in 1.8 to 1.9 s, against 2.4 to 2.7. The streams' delay was 12 to 23 ms at p99, and the longest failover 207 to 249 ms.

| Stage, mean / p99 in ms | Limit | eb26c309, second round | 53558fb5, first | Second | Third |
|---|---|---|---|---|---|
| Late sending | 0 | 3.3 / 28 | 3.0 / 39 | 1.4 / 12 | 1.5 / 13 |
| Client to gateway and back | 0 | 23.9 / 382 | 12.6 / 162 | 5.1 / 29 | 5.7 / 40 |
| Gateway to leader and back | 0 | 12.2 / 70 | 13.3 / 131 | 7.2 / 74 | 8.0 / 81 |
| Admission queue | 0 | 16.2 / 698 | 36.0 / **860** | 12.0 / **567** | 15.3 / **677** |
| Three log entries (means) | 1.5 | 21.9 | 28.6 | 22.1 | 23.2 |
| Venues: network and batching | 0 | 14.3 | 12.6 | 9.2 | 10.2 |
| Venues: injected delay | 23 | 22.6 | 22.9 | 23.1 | 23.1 |
| Venues: engines; syncs | 0; 1 | 6.2; 6.4 | 4.9; 5.3 | 3.7; 4.4 | 3.9; 4.6 |
| The archive's sync | 0 | 5.9 / 19 | 5.5 / 18 | 4.2 / 12 | 4.5 / 14 |
| **Sum; the clients' mean** | **25.5** | **132.9; 133.2** | **144.7; 143.0** | **92.3; 92.1** | **99.7; 98.8** |

| Cores in the third round, the median | Computing | System calls | Waiting for a core | Threads waiting for the disk | Busiest thread: running; waiting for a core |
|---|---|---|---|---|---|
| Coordinators | 5.3 | 1.9 | 3.9 | 4.1 | **0.83; 0.14** |
| Gateways | 3.3 | 2.0 | 2.5 | 0 | 0.62; 0.16 |
| Hot venue | 0.8 | 0.2 | 0.6 | 0.5 | 0.49; 0.18 |
| 39 quiet venues | 3.9 | 2.1 | 6.3 | 12.0 | 0.14; 0.15 |
| Load generator | 2.9 | 1.7 | 1.8 | 0 | 0.60; 0.18 |
| The machine | 16.7 | 5.5, and 2.6 in interrupts | | 3.2 idle, and 3.1 otherwise | 0 stolen |

| Mean of each second's percent committed | Seconds 0 to 6 | 7 to 14, after the leader's crash | 15 to 21, after the gateway's | 22 to 29, after the pause |
|---|---|---|---|---|
| First round | 70 | 69 | 63 | 58 |
| Second | 98 | 78 | 79 | 75 |
| Third | 95 | 80 | 74 | 68 |

**Why the last were last: they waited in the admission queue.** Its p99 is nearly the whole group's. **The target of 99% is missed. What stands in the way:**

- **One lane is full.** In all three rounds the busiest thread was a coordinator's lane, which ran or waited for a core for 0.96 to 0.97 of the time. `OVERLOADED` is 79 to 88% of the losses, and expired leases 8 to 16%.
  The leaders' first cause is `SHARD_CONGESTED`. They count far fewer refusals than the clients get, so the gateways probably shed the rest; their counters were not read.
- **The rate stays low after a fault.** A failover takes a quarter of a second, but in the second round no second after the tenth reached 91%. The likely cause is that a survivor's lane
  [has two leaders](lane-count.md#decision) while the restarted node compiles its code. That has not been measured by itself.
- **The default layout is not the fastest here.** Three shards on three lanes committed 4 to 21 points more in each round, with about the same CPU. Six shards on three lanes were not run.
- **The machine has little slack.** It had 23 to 25 busy cores, and threads waited 15 to 17 cores' worth for one. The venues and the load generator took 11.5 of the cores.
- **A log entry takes 7 to 10 ms,** against a limit of 0.5. The three are the largest part of the mean above the limit, except in the first round.

### Other scenarios at 53558fb5

These are all sixteen runs, on another such machine, with two clients and without the skeleton. There was no time for a third round. **Every audit passed.** The first row has the default warm-up, and
**the others only 10 s,** so their figures may include compilation. Cells are as above, and the floor is 22 / 50 ms.

| Scenario | Seconds | First round | Second | Main losses |
|---|---|---|---|---|
| `peak` | 12 | 99.8; 58 / 94; 0.1 | 99.9; 50 / 75; 0 | Expired leases |
| `peak --rate 2000` | 8 | 99.98; 37 / 59; 0 | 100; 36 / 58; 0 | |
| `peak-faults --rate 300000` | 15 | 45.1; 127 / 1,026; 0.7 | 54.7; 94 / 920; 0.1 | `OVERLOADED`; 135,000 and 164,000 commits a second |
| `overload` | 6 | 20.1; 204 / 1,039; 0.2 | 27.7; 604 / 1,458; 0 | `OVERLOADED`; 121,000 and 166,000 commits a second |
| `common-timer` | 8 | 99.9; 264 / 580; 0 | 99.9; 262 / 580; 0 | |
| `pausing-leader` | 8 | 98.8; 35 / 100; 0 | 98.7; 38 / 108; 0 | Expired leases |
| `hot-venue` | 8 | 91.4; 67 / 94; 0.1 | 67.1; 115 / 994; **5.2** | Locked liquidity, and expired leases under steal |
| `ordered-sessions` | 8 | 98.2; 55 / 92; 0.1 | 97.7; 57 / 107; 0.2 | Expired leases |

**Unexplained.** `peak --rate 2000` kept 11 to 12 cores busy, against 18.5 at 150,000 groups/s. In `common-timer` the admission queue's p99 is 982 ms, above the whole group's 580,
so that stage does not describe the same groups as the total there.

## With three shards on one machine

### fc9e8cfc against 777aefb6

32 AMD EPYC cores that ran nothing else, with TLS, fsync and each build's defaults. `full-size`, its faults and the skeleton are as for 53558fb5. These are all nine runs, in order down each column.
**Every audit passed.** A cell is percent committed; p50 / p99 in ms; cores of steal.

| | First round | Second | Third |
|---|---|---|---|
| Skeleton | 99.6; 46 / 84; 0.2 | 99.9; 42 / 69; 0 | 97.1; 63 / 114; **2.7** |
| 777aefb6 | 23.9; 147 / 1,084; **6.8** | 63.9; 110 / 979; 0.3 | 58.9; 117 / 974; 0.8 |
| **fc9e8cfc** | **85.2; 75 / 672; 0.4** | **75.7; 75 / 548; 1.0** | **88.2; 66 / 507; 0.4** |
| 777aefb6 outside the faults | 43.6; 148 / 957 | 72.0; 102 / 938 | 63.3; 108 / 952 |
| fc9e8cfc outside the faults | 87.5; 71 / 543 | 78.4; 70 / 500 | 94.5; 62 / 225 |

The first round's gain is mostly the old build's steal. In the others it is 12 and 29 points, and over 400 ms at p99. No run of fc9e8cfc was free of steal. With the same layout, two runs
[on another machine](lane-count.md) committed 96.1 and 97.8%, and these three did not reproduce that. The longest failover was 214 to 263 ms, and the streams' delay 15 to 21 ms at p99.

| Stage, mean / p99 in ms | Limit | 777aefb6, second round | fc9e8cfc, first | Second | Third |
|---|---|---|---|---|---|
| Late sending | 0 | 3.4 / 38 | 1.5 / 18 | 1.8 / 21 | 1.3 / 14 |
| Client to gateway and back | 0 | 15.7 / 189 | 8.0 / 81 | 8.2 / 71 | 6.3 / 50 |
| Gateway to leader and back | 0 | 17.9 / 200 | 14.3 / **218** | 14.4 / **227** | 12.8 / **225** |
| Admission queue | 0 | 46.1 / 893 | 13.2 / **635** | 9.8 / **491** | 6.6 / **259** |
| Three log entries (means) | 1.5 | 32.9 | 17.3 | 17.3 | 15.2 |
| Venues: network and batching | 0 | 13.7 | 10.8 | 10.7 | 9.0 |
| Venues: injected delay | 24.1 | 22.9 | 24.1 | 24.1 | 24.1 |
| Venues: engines; syncs | 0; 1 | 4.3; 4.9 | 3.7; 4.4 | 3.7; 4.6 | 3.2; 3.9 |
| The archive's sync | 0 | 6.3 / 21 | 4.8 / 16 | 4.4 / 20 | 4.1 / 15 |
| **Sum; the clients' mean** | **26.6** | **168.3; 164.0** | **102.1; 101.9** | **99.1; 98.8** | **86.7; 85.8** |

| Cores in the first round, the median | Computing | System calls | Waiting for a core | Threads waiting for the disk | Busiest thread: running; waiting for a core |
|---|---|---|---|---|---|
| Coordinators | 5.4 | 2.0 | 3.7 | 3.8 | **0.84; 0.10** |
| Gateways | 3.0 | 1.9 | 1.9 | 0 | 0.59; 0.16 |
| Hot venue | 0.9 | 0.2 | 0.5 | 0.4 | 0.55; 0.15 |
| 39 quiet venues | 2.8 | 1.4 | 3.7 | 8.2 | 0.10; 0.09 |
| Load generator | 2.8 | 1.7 | 1.6 | 0.1 | 0.58; 0.16 |
| The machine | 14.7 | 5.0, and 2.2 in interrupts | | 2.6 idle, and 5.6 otherwise | 0.4 stolen |

| Mean of each second's percent committed | Seconds 0 to 6 | 7 to 14, after the leader's crash | 15 to 21, after the gateway's | 22 to 29, after the pause |
|---|---|---|---|---|
| First round | 100 | 87 | 80 | 75 |
| Second | 73 | 73 | 77 | 80 |
| Third | 99 | 93 | 87 | 75 |

**Why the last were last: they waited in the admission queue, and between gateway and leader. The target of 99% is missed. What stands in the way:**

- **One lane is still full.** In all three rounds the busiest thread was lane 1 of C1, which ran or waited for a core for 0.94 to 0.95 of the time, while 5 to 6 cores were idle. `OVERLOADED` is 67 to 80% of the losses,
  and expired leases 14 to 20%. The leaders' first cause is `SHARD_CONGESTED`.
- **A lane has little slack for a fault.** In `peak` below, with two clients and no fault, the busiest lane already runs for 0.81 of a core. Two rounds committed 99% or more until the leader's crash, and 75% in their last 8 s.
- **Stalls without a crash.** Seconds 4 and 5 of the second round committed 19 and 26%. That run had the most steal of the three, but steal was not recorded for each second.
- **More lanes move the limit to the hot venue.** At 300,000 groups/s, six shards on six lanes commit no more than three do: see below.
- **A log entry takes 5 to 6 ms,** against a limit of 0.5.

### Other scenarios at 2c64025f

These are all the runs on another such machine, besides [`unattended`](unattended.md#at-peak-on-one-machine): one each, without the skeleton. **Every audit passed,** and steal was at most 0.04 cores.
`overload` had a warm-up of only 10 s. There was no time for `common-timer`, `pausing-leader` and `hot-venue`.

| Scenario | Seconds | Committed, %; p50 / p99, ms | Busiest lane; hot venue's engine, in cores | Main losses |
|---|---|---|---|---|
| `peak` | 12 | 99.91; 47 / 73 | 0.81; 0.53 | Expired leases |
| `restart-all` | 40 | 80.9; 38 / 646 | 0.27 | `NO_QUORUM` in an outage of 8 s. No lock was late. |
| `peak-faults --rate 300000` | 15 | 62.8; 81 / 908 | **0.95;** 0.65 | `OVERLOADED`, for `SHARD_CONGESTED`; 188,000 commits a second |
| The same with 6 shards on 6 lanes | 15 | 62.1; 81 / 732 | 0.77; **0.86** | Expired leases, and `OVERLOADED` for `VENUE_CONGESTED` |
| `overload` | 6 | 28.9; 86 / 742 | **0.94;** 0.73 | `OVERLOADED`; 174,000 commits a second |

## Release 0.5.0

### `full-size` at a82a9e14

32 AMD EPYC cores that ran nothing else, with default settings, for the scenario's own 60 s. These are all eight runs, in order down each column. **Every audit passed,** and steal was at most 0.07 cores.
A cell is percent committed; p50 / p99 in ms. The skeleton's cell is the mean of its six clients.

| | First round | Second | Third |
|---|---|---|---|
| Skeleton | 99.8; 45 / 78 | 99.9; 41 / 67 | 99.9; 43 / 68 |
| **`full-size`** | **98.7; 58 / 153** | **98.5; 55 / 156** | **97.7; 57 / 150** |
| The same outside the faults | 99.2; 57 / 103 | 99.4; 54 / 90 | 98.7; 56 / 102 |
| `full-size-limited` | 96.4; 61 / 187 | 95.2; 63 / 203 | |
| The same outside the faults | 98.0; 60 / 126 | 96.2; 62 / 141 | |

The earlier 76 to 88% came from runs of 30 s with 0.4 to 1 core of steal, so the difference is not a measured gain of the code.

| Stage, mean / p99 in ms | Limit | First round | Second | Third |
|---|---|---|---|---|
| Late sending | 0 | 0.7 / 5 | 0.7 / 4 | 0.7 / 5 |
| Client to gateway and back | 0 | 3.1 / 12 | 2.9 / 10 | 3.1 / 12 |
| Gateway to leader and back | 0 | 4.4 / 34 | 4.0 / 34 | 4.4 / 33 |
| Admission queue | 0 | 2.1 / 12 | 2.3 / 7 | 1.5 / 9 |
| Three log entries (means) | 1.5 | 12.8 | 11.7 | 12.7 |
| Venues: network and batching | 0 | 7.4 | 6.4 | 7.2 |
| Venues: injected delay | 24.1 | 24.4 | 24.0 | 24.1 |
| Venues: engines; syncs | 0; 1 | 2.3; 3.5 | 2.2; 3.2 | 2.2; 3.3 |
| The archive's sync | 0 | 3.3 / 10 | 3.0 / 8 | 3.2 / 9 |
| **Sum; the clients' mean** | **26.7** | **64.0; 63.3** | **60.4; 59.9** | **62.5; 62.1** |

| Cores in the second round, the median | Computing | System calls | Waiting for a core | Threads waiting for the disk | Busiest thread: running; waiting for a core |
|---|---|---|---|---|---|
| Coordinators | 5.2 | 2.4 | 3.2 | 3.8 | **0.92; 0.04** |
| Gateways | 2.8 | 1.9 | 1.1 | 0 | 0.54; 0.05 |
| Hot venue | 0.9 | 0.2 | 0.4 | 0.5 | 0.58; 0.06 |
| 39 quiet venues | 2.7 | 1.5 | 3.1 | 5.0 | 0.11; 0.08 |
| Load generator | 2.9 | 1.7 | 0.6 | 0.1 | 0.59; 0.05 |
| The machine | 14.4 | 5.2, and 2.4 in interrupts | | 2.2 idle, and 6.3 otherwise | 0.02 stolen |

| Lowest second's percent committed | Seconds 0 to 14 | 15 to 29, after the leader's crash | 30 to 44, after the gateway's | 45 to 59, after the pause |
|---|---|---|---|---|
| First round | 99 | 93 | 89 | 97 |
| Second | 99 | 90 | 77 | 96 |
| Third | 96 | 89 | 80 | 96 |

**The mean is 2.3 times the limit, and the target of 99% is missed.** `OVERLOADED` is 59 to 75% of the losses, nearly all for `SHARD_CONGESTED`, and expired leases are 20 to 34%.
The worst seconds are the ten after the gateway's crash. The log entries are the largest part of the mean above the limit. Apart from the injected delay, the stage between gateway and leader has the longest tail.

**Credit limits cost about 2.5 points.** All coordinators' CPU for a committed group rose by only 1.4%, from 51.2 to 51.9 µs to 52.2 and 52.4. But the busiest lane computed for 0.82 cores against 0.76,
which is 11% more for each committed group, or 7% with its system calls. The target of 5% is missed there.

### Other scenarios of 0.5.0

These are all the runs, on three more such machines and without the skeleton. Each has its scenario's own rate unless stated. Seconds are the warm-up and the scored time.
**Every audit passed except two of `restart-all`.** There was no time for `unattended`, `flooding-account`, or `peak-faults` at its own rate.

| 8ee47537 | Seconds | Committed, %; p50 / p99, ms | Cores of steal | Main loss |
|---|---|---|---|---|
| `peak` | 30 + 15 | 99.94; 44 / 70 | 0 | Expired leases |
| `peak --rate 2000` | 15 + 8 | 99.99; 34 / 56 | 0 | |
| `peak-faults --rate 300000` | 15 + 15 | 61.6; 86 / 848 | 0.1 | `OVERLOADED` |
| `overload` | 10 + 6 | 30.5; 78 / 556 | 0 | `OVERLOADED` |
| `hot-venue` | 15 + 8 | 96.3; 50 / 74 | 0 | Locked liquidity |
| `ordered-sessions` | 15 + 8 | 24.2; 195 / 1,080 | **13.9** | `OVERLOADED` |
| `deadline-race` | 15 + 20 | 11.8; 221 / 959 | **15.1** | `OVERLOADED` |
| `retry-storm` | 15 + 15 | 2.4; 466 / 1,494 | **15.9** | `OVERLOADED` |
| `common-timer` | 15 + 8 | 99.3; 294 / 708 | 2.3 | Expired leases |
| `pausing-leader` | 15 + 8 | 98.0; 50 / 144 | 1.3 | Expired leases |
| *`chaos` on 16 cores, beside the next seven on the other 16* | 10 + 300 | 76.4; 62 / 626 | 5.4 | `VENUE_UNAVAILABLE` |
| `leader-cut-from-all-venues` | 15 + 20 | 97.6; 71 / 171 | 8.0 | Expired leases |
| `leader-cut-from-gateways` | 15 + 20 | 96.6; 78 / 262 | 9.1 | Expired leases |
| `leader-cut-from-venue` | 15 + 20 | 99.1; 57 / 92 | 5.2 | `VENUE_UNAVAILABLE` |
| `leader-slow-network` | 15 + 20 | 99.4; 53 / 93 | 3.2 | `OVERLOADED` |
| `distant-venue` | 15 + 20 | 98.0; 66 / 133 | 7.3 | Expired leases |
| `distant-venue-faults` | 15 + 20 | 94.5; 58 / 152 | 5.3 | Expired leases |
| `distant-venue-long-ttl` | 15 + 20 | 99.96; 46 / 126 | 2.1 | |

| 14e32b7a, alone | Seconds | Committed, %; p50 / p99, ms | Cores of steal | Main loss |
|---|---|---|---|---|
| `deadline-race` | 10 + 14 | 98.9; 46 / 128 | 0 | Expired leases |
| `retry-storm` | 10 + 12 | 80.7; 53 / 477 | 0.5 | `OVERLOADED` |
| `ordered-sessions` | 10 + 6 | 98.5; 48 / 105 | 0 | Expired leases |
| `coordinator-down` | 10 + 16 | 39.3; 49 / 773 | 0.1 | `NO_QUORUM` |
| `overload-bursts` | 10 + 7 | 61.9; 53 / 1,009 | 0.1 | `OVERLOADED` |
| `dead-venue` | 10 + 9 | 97.8; 47 / 73 | 0 | `VENUE_UNAVAILABLE` |
| `slow-venue` | 10 + 9 | 98.6; 45 / 71 | 0 | `VENUE_UNAVAILABLE` |
| `throttled-venue` | 10 + 9 | 98.7; 44 / 69 | 0 | `OVERLOADED` |
| `wide` | 10 + 6 | 99.5; 56 / 89 | 0.1 | Expired leases |
| `doomed-groups`, a third of them doomed | 10 + 6 | 66.4; 54 / 89 | 0 | `RATE_LIMITED` |
| `restart-all` | 15 + 40 | 76.8; 46 / 922 | 0 | |

`leglock benchmark` ran once: [its figures](../docs/interface-benchmark.md#results). Its `submit` took 23.6 s, against 16.2 to 19.4 at 474df9a6, which is not explained.
The next runs were **three at a time on the same cores and disk,** so they test the promises and not the speed. Steal was at most 0.8 cores.

| 14e32b7a, three at a time | Seconds | Committed, %; p50 / p99, ms |
|---|---|---|
| `crashes` | 15 + 40 | 47.2; 77 / 1,068 |
| `old-disk` | 15 + 40 | 90.4; 56 / 98 |
| `empty-disk` | 15 + 40 | 91.5; 49 / 79 |
| `old-disk-lagging-replica` | 15 + 40 | 69.6; 50 / 726 |
| `restart-with-dead-venue` | 15 + 40 | 83.5; 58 / 767 |
| `restart-with-dead-node` | 15 + 60 | 62.2; 68 / 1,030 |
| `throttled-peer` | 20 + 60 | 52.9; 51 / 119 |
| `slow-ledgers` | 4 + 8 | 35.9; 359 / 9,404 |
| `slow-hosts` | 15 + 20 | 86.9; 90 / 318 |
| `flooding-accounts`, with the floods | 15 + 20 | 10.7; 55 / 1,239 |
| `demo` | 5 + 22 | 84.0; 41 / 839 |
| `unattended-small` | 5 + 80 | 75.5; 54 / 217 |
| **`restart-all`: 8 `LATE_LOCK`** | 15 + 40 | 62.7; 64 / 835 |
| **`restart-all` again: 266 `LATE_LOCK`** | 15 + 40 | 25.5; 95 / 1,090 |
| `old-disk` and `small`, beside that run | 15 + 35 | Only the audits were read |

**`restart-all` breaks P3 when its 43 JVMs restart beside two other clusters,** in both such runs, and passed alone. No other promise broke. In the second, 27 cores were busy, and the three locks that the report shows
ended after 16.0 to 16.2 s against a limit of 13.4 s. In the two that were read, the hot venue's lock was in doubt again after 11.2 s, and both venues executed about 5 s later.
This resembles [the late locks of a venue with a fraction of a core](../docs/scaling.md#power-loss-and-destroyed-machines), but the cause was not traced.
