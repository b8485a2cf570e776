# Running unattended

## Problem

Spares, the stop record, venue schedules, the cold start with a dead venue and the rolling upgrade each had a test, at a low rate and alone.
`scenarios/unattended.yaml` runs them together. The question for separate machines was whether they hold at peak when a starting JVM takes no core from the other processes.

## How the run measures it

| Question | Chosen | Rejected |
|---|---|---|
| A pause | The time between two commits of a shard, from the clients' histories, in a bitmap of 10 ms | `failoverMs`: it ends at the first commit after a fault, and misses a stall during a handover or a copy. |
| The outage | From the loss of every shard's quorum, by the fault record, until each shard's first commit. Later losses count against the commit ratio. | Until `/ready`: a node can be ready and commit nothing. |
| Closing by schedule | Trading hours with seconds, committed during the warm-up | Whole minutes: a short run would wait for the wall clock. `venue close` is a command. |
| The audit after a takeover | The final placement, and one `DISK_LOSS` of the dead node and its spare | The first placement: with C0 dead, C1's reboot is no quorum, and every group then breaks P5. A placement for each interval would touch four rules for one swap. |
| Faults that a slow machine delays | They wait in order, and one that starts after the load misses the objectives | An order by chance: the power loss could overtake the upgrade. |

## What it found

- **`finalize-upgrade` refused after a takeover**, since the dead node is a spare that does not answer. It needed `node drain`. A spare that is down is now
  ignored. If it returns with the earlier release, it exits when it fetches the config. This case was read, not run.
- **`cluster restart` waited for the old placement** in a directory that no node updates. It now shares the rule of `cluster status`.
- **A rolling restart outran the leaderships.** A node is ready 4 s after its stop, but leads again only after its warm-up. In an overloaded run at 20,000 groups/s, only two shards
  returned during six restarts of nodes. So each stop gave shards to uncompiled code, or all to one node. The restart now waits, for at most 45 s.

| Three nodes restart in turn; 12,000 groups/s for 85 s on 8 cores; one run each | Lost groups | Refused | Worst p99 of 100 ms |
|---|---|---|---|
| Without the wait | 6,786 | 199 | 1,087 ms |
| With it. The third restart then fell after the load. | 4,845 | 0 | 787 ms |

The two rows do not show a gain for each restart: they have three and two, and both losses are mostly the compilers' use of shared cores. The wait stays for
what it excludes, a node that leads every shard at peak. No run at peak was made without it.

## Runs

| Run | Commit ratio | Longest pause | Resumed after | Audit |
|---|---|---|---|---|
| Small, 300 groups/s, load average 40 on 16 cores | 85.5% | 0.89 s | 7.3 s | Passed |
| Small, 20,000 groups/s, TTL 1 s, load average 60 | 42.4% | 37.8 s | Not within the load | Passed |
| Small, 20,000 groups/s, 8 cores for all 13 processes | 59.4% | 4.2 s | 7.4 s | Passed |
| Small, 2,000 groups/s, the same 8 cores | 98.3% | 0.30 s | 5.4 s | Passed |
| Small, 300 groups/s, TTL 3 s, seven loopback hosts, load average 80 | 98.3% | 1.4 s | The power loss fell after the load | 7 `LATE_LOCK`: the dead venue's JVM took 18 s to start, and 10 s are excused |
| **Peak, 3,000 clients, 26 machines**, at 46f16551, with a downgrade | **62.3%** | **0.61 s** | **6.5 s** | Passed, 56 million groups |

The last four upgraded to the patched next release. At 2,000 groups/s, no handover or gateway stop caused a `LEADER_CHANGED` or a refusal: the
losses were leases that expired while a JVM started. At 20,000, the 8 cores were saturated from the first restart on.

**The commit ratio is missed at peak, and mostly not by the events.** Each host lost about a core to steal, and the cluster was overloaded before the first fault.

| Period at peak | Committed, of the offered load |
|---|---|
| Before the first fault | 60% |
| Two nodes of three | 41% |
| Thirteen restarted venues reopen, still on two nodes | 34% |
| The spare takes over | 38% |
| No event | 73% |
| The reboot, and its warm-up | 68% |
| Five restarts of nodes | 51% |
| No event | 73% |
| Restarts of gateways | 76% |

Every shard had committed 6.5 s after the nodes' start, but under 7% of the load did so for 4 s more, and half only after 14 s. Three nodes with uncompiled code
meet the whole load at once. That alone is over 1% of a run of 360 s. The other obstacle is that two nodes must carry the peak for the 60 s of the spare timeout.

## At peak on one machine

One run of 2c64025f with default settings, on 32 AMD EPYC cores that ran nothing else, with 0.05 cores of steal. The upgrade was to the same build.
**The audit of 56 million groups passed, and the commit ratio is missed: 93.5%,** outside the outage and the closed or dead venues. The longest pause was **0.52 s,** and every shard
resumed **6.4 s** after the power returned. Of all groups, 86.1% committed, at 60 / 219 ms (p50 / p99); outside the faults, 97.7% at 59 / 116 ms. The clients got no outcome for 623.

| Seconds | Event | Committed, of the offered load |
|---|---|---|
| 0 to 15 | C0 is destroyed at 5 s, with a failover of 221 ms | 96% |
| 15 to 30 | Thirteen venues close, and stop at 20 s. Groups that name them are refused. | 56% |
| 30 to 40 | Their JVMs start, and are up at 42 s. The two longest pauses fall at 36 and 41 s. | **13%** |
| 40 to 55 | They are still closed | 52% |
| 55 to 65 | They reopen, still on two nodes | 96% |
| 65 to 80 | The spare has taken over at 67 s | 79% |
| 80 to 125 | No event | 99% |
| 125 to 150 | The reboot, and its warm-up | 96% |
| 150 to 210 | Nodes are upgraded at 152, 173 and 195 s | 94% |
| 210 to 240 | No event | 100% |
| 240 to 260 | Four gateways are upgraded | 97% |
| 260 to 315 | No event after the finalization | 100% |
| 320 to 335 | The power loss. Every shard has committed at 330 s. | **4%** |
| 335 to 360 | V03 is dead since 315 s, which costs about 4% | 89% |

Of 7.5 million lost groups, 3.4 million were `OVERLOADED`, 2.2 million `VENUE_CLOSED`, 0.8 million `NO_QUORUM`, 0.6 million `START_TIMEOUT`, and 0.2 million each `LEASE_EXPIRED` and `VENUE_UNAVAILABLE`.
Without steal, two nodes nearly carry the peak. The losses follow the starts of JVMs, which here share the cores with the running processes. The slow return after the power loss remains:
9% of the load committed in the first 5 s after every shard had resumed, and 68% in the next 5 s.

**The 623 groups without an outcome never began.** A run ends only once every UNKNOWN group has been read until it has an outcome or is NOT_FOUND, and the report counts that outcome.
So `unknown` counts the groups that a later read did not find: their client sent them, lost the connection, and got no answer within its 11 s. They trade once if they are sent again.
The history of that run was not kept, and `unattended-small.yaml` at 2,000 groups/s has no such group. With a power loss of 12 s it had 319 UNKNOWN submissions, all sent within 0.2 s.
The later reads found 60 committed, 98 aborted and 161 not begun. The report had `unknown` 161 and `unreportedCommits` 0, and the audit passed.

## As a new operator

| Case | Result |
|---|---|
| Five replicas on six nodes in three zones. One zone is killed, and a third node reboots. | Three shards stop for its downtime only. |
| The same, and then a node crashes | Three shards wait. The status prints the one command, `cluster resume --without C0,C1`, which ends it. |
| `cluster renew`, a rolling upgrade of six nodes and a gateway, and the finalization, at 100 groups/s with a TTL of 3 s | No group is refused. One of 17,122 aborted, in a run that also restarted a venue. Nodes, gateways and venues serve the new certificates within 3 s. |
| A venue of the earlier release restarts after the finalization, from its own directory | It trades. |
| Two releases in one `lib`; a damaged log on its own mount; `noexec` temporary files | Refused with the JARs' names; quarantined inside the mount; logged |
| No free inode | The status reports it. The node still exits when it must create a file. |
| A host name gets a new address | All groups commit 15 s later, with a TTL of 2 s. With 50 ms and a load average of 70, half of the leases expired. |
