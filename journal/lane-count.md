# The default counts of shards and lanes

## Problem

`full-size` committed 50% with the scenarios' six shards on six lanes, and 80 to 87% with three of each and no faults. But a shard count is permanent, and three shards
leave no room for four times the peak. The scenarios also did not use the default of a local cluster, which is six shards on two lanes.

## Options

`full-size` without faults, on one machine of 32 EPYC cores, with TLS and the audit. These are all ten runs, and **each collapsed under steal, so they compare only CPU,** and that
at unequal goodput. Cells are the coordinators' cores without compilers; percent committed; cores of steal. Nodes had different [JVM options](leader-cache-misses.md#jvm-options).

| Shards, lanes | Logs | At eb26c309 | With the lease from each lock | 40,000 groups/s on six full cores, 8 venues |
|---|---|---|---|---|
| 3, 3 | 9 | 4.7; 2; 5.1 and 2.7; 0; 10.3 | 3.8; 1; 9.0 | 2.5; 70 |
| 6, 2 | 6 | 5.3; 23; 4.0 and 2.9; 0; 11.6 | 4.3; 2; 11.2 | 2.1; 54 |
| 6, 3 | 9 | 5.3; 13; 5.7 | 4.4; 1; 11.2 | |
| 6, 6 | 18 | 6.3; 9; 6.0 | 5.7; 5; 9.4 | 2.8; 30 |

The audit of the run with three shards and 10.3 cores of steal failed, with one refused resubmission of a begun ID. The others passed.
The one quiet run was `peak` on six shards and two lanes, with no warm-up period. From its third second it committed the offered rate.

- **Two lanes save 1 to 1.4 cores against six.** A lane's three replicas share its wake-ups, its socket writes and each sync of its log. The log writers fell from 0.5 cores to 0.2.
- **Each node still has a thread for each of its two leaders,** at 25,000 groups/s. Three shards put 50,000 on one thread, which is its limit on this machine.
- **What six shards still cost against three:** a node's two leaders write to the venues at different times, and each shard syncs its own archive.

## The first decision

Scenarios no longer set a lane count, so they get what users get: six shards, on two lanes on one machine and on six with `--hosts`. No default of the product changed, and so no port or stored layout did.
Six lanes stay for separate hosts, where they [committed more](packet-rate.md#shards-and-lanes), and where six leaders need a core each at four times the peak.

**Open:** the layouts have not been ranked by their commit ratio on a quiet machine, nor with faults. After a node's crash, one lane of each survivor has two leaders until the node returns.

**Not built:** twelve shards, with a lane's leaders proposing together. They would share every packet and log sync, but not the archives' syncs, which are already 0.3 cores with six.

## With faults, on quiet machines

`full-size` for 30 s, with its faults, on 32 EPYC cores that ran nothing else. Every audit passed. A cell is percent committed; p50 / p99 in ms. Each column is one machine and build, and its runs are single.
Three runs that lost 5.7 to 14.6 cores to steal committed 1, 5 and 39%, and are omitted.

| Shards, lanes | 777aefb6 | With successors on free lanes, and a venue tick of 6 ms | With the bounded wait, direct reads and an adaptive tick |
|---|---|---|---|
| 6, 2 | 69.3; 77 / 721 | | 72.8; 82 / 640 |
| 6, 3 | 80.9; 79 / 709 | | |
| 6, 3, with one C2 thread | | 71.9; 100 / 997 | 78.2; 85 / 758 |
| 6, 3, with compilers under `SCHED_IDLE` | | 71.4; 98 / 952 | |
| 6, 6 | 72.0; 96 / 829 | | |
| **3, 3** | **91.0; 65 / 554** | | **82.6; 67 / 562** |
| **3, 3, with one C2 thread** | | | **94.1; 61 / 302** |

### Why the rate stayed low after a failover

Each thread's running and waiting time, second by second, showed four causes.

1. **Two leaders on one lane.** A leader's lane is full at about 50,000 groups/s, and at less with two leaders, since each has its own entries. Two lanes cannot avoid that. With three, the placement chose the worst successor
   for both of a node's shards. It now prefers the node whose lane has no leader.
2. **An overload kept a leadership from returning.** The rule that an overload is no reason to leave a node also stopped the return to the preferred one, and each new overload renewed it. One run had three leaders on one lane
   before its first fault, and committed 79% there.
3. **The restarted node takes 3 to 4 cores for 10 s:** 2.5 to 3 for its compilers, and 0.9 for its warm-up. With one C2 thread the compilers take 1 core for over 20 s. Seconds 11 to 14 then committed 93, 81, 88 and 95%,
   against 67, 30, 25 and 51%. Under `SCHED_IDLE` the compilers starved, and the node's lanes were still full 8 s after its start.
4. **The machine is full at 23 to 25 of its 32 cores.** A lane waits 0.1 to 0.35 of the time for a core while 5 to 7 are idle. Six leaders need 0.5 to 2.5 cores more than three. No single thread is then full, so admission
   refuses late, and 4 to 14% of the groups lose their lease.

**Wrong guess: six lanes would be best after a failover,** since no lane would be full. They were worst before it.

### Decision

On one machine the default is **one shard for each node, on three lanes,** for `cluster up` and for the scenarios. A node that starts beside a running loopback cluster gets one C2 thread.
The cost is that such a cluster cannot exceed about 150,000 groups/s, which six shards did not on 32 cores either (135,000 to 164,000).

With these defaults, and after a fix of the load generator's deoptimization at a gateway's crash, on a fourth machine and in this order. Every audit passed, with at most 0.2 cores of steal.

| `full-size`, 30 s | Whole run | Outside the faults | Refused; lease expired |
|---|---|---|---|
| **Defaults** | **96.1; 62 / 261** | 98.9; 60 / 114 | 2.9%; 0.7% |
| Twice the target of the leader's standing delay | 98.2; 65 / 325 | 99.4; 62 / 172 | 0.2%; 1.1% |
| **Defaults** | **97.8; 59 / 262** | 99.2; 57 / 116 | 1.4%; 0.5% |
| Twice the target | 94.3; 67 / 648 | 97.2; 63 / 322 | 2.5%; 2.6% |
| Skeleton, without faults | 99.9; 40 / 68 | | |

The higher target turns refusals into expired leases and waits, with no clear gain, so it was not kept. The rate is now back at 100% within a second of a failover.
**What stands in the way of 99%:** each leader's lane runs for 0.88 of a core and waits for 0.07, so it cannot work off a backlog. The losses are in the three seconds in which the node
starts again (26 and 49 points of a second's load), at the gateway's crash (17 and 18), and at the two failovers. A log entry takes 4.3 to 5.2 ms, about one and a half iterations of the full lane.

Separate hosts keep six shards on six lanes. Four times the peak needs twelve, but there [packets are the limit](scaling-curve.md), and twelve shards on three nodes have not been run.
