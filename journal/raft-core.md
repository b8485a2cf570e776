# An own Raft core

## Problem

On separate machines each of a group's three log entries took 20 to 35 ms, where a round trip and a sync take 4.
MicroRaft allows one append in flight per follower, and a rough patch that ignored this limit gave 9 to 18 ms. We
also drove that library through reflection, a false clock and its private state, around
[eleven of its behaviors](raft-library.md).

## Options

We need pipelining, deterministic stepping, one sync for all shards of a lane, and the
[rule for old disks](replica-restart.md), which must refuse votes and discard acknowledgements inside the algorithm.

| Option | Cores, and median failover after kill -9 | Assessment |
|---|---|---|
| MicroRaft 0.9 | 3.2, 120 ms | Its public API offers neither pipelining nor that rule |
| JRaft 1.4.1 | 7.3, 219 ms | Owns its threads and timers |
| Ratis 3.3.1 | 5.1, 282 ms | The same |
| Aeron Cluster 1.47.4 | 5.5, 380 ms | Owns its transport and log |
| An own core | | About 320 lines. Timers, storage, snapshots and applying were already ours. |

The figures are those of the first comparison, and the libraries were not tried again. The log format did not change.

## Review

A model that had not written the core read it line by line against the rules of the Raft paper, Ongaro's thesis and
the rule for old disks. It found no way to lose a committed entry, and these four faults. Each now has a test.

| Finding | Effect | Fix |
|---|---|---|
| A commit index from a probe reply was accepted without the sender's term | As in the paper's figure 8, an earlier leader could then try to overwrite that entry, which stops the follower | Adopt the term |
| A leader that was elected to commit its own removal kept leading | Only the coordinator's handover ended it, and the config log has none | It transfers the leadership |
| Followers exchange no messages, so votes brought unseen restart tokens. The first restarted the election, and the second abandoned it. | With five replicas after any restart, a transfer took 87 ms instead of 4, and a kill's p99 was 122 ms instead of 7 (simulated) | The candidate discards the votes and asks again in the same term |
| Any append since the last tick replaced a heartbeat | Silences of 50 ms at a low rate | Only an append of the last 10 ms does |

Two departures from the paper remain. A vote request that is refused for its log raises no term; the reply to the
next heartbeat or pre-vote spreads it. A vote request leaves before the candidate's sync; in exchange the candidate
needs its own durable vote, even where the others are a majority.

## Evidence

| Check | Result |
|---|---|
| Scripted cases: figures 7 and 8, commit rules, ReadIndex, transfer, pre-vote, membership changes with the published error, pipelining | Pass |
| `model/raft.pml` | 8 instances hold, the largest in 3.5 million states. All 14 mutants fail. |
| 30 source mutants | A scripted test catches each |
| `FaultSchedule`, seeds 0 to 99,999 | Pass, with 1,143,538 leaders, 742,198 snapshots installed and 652,529 membership steps |

The first long run failed at seed 12834, which moves a shard before its only initial node has started. The fault was
in the simulated node: a coordinator opens such a shard, and it did not. With that rule copied, the whole range
ran again. A seed costs 34 ms and its profile has no dominant method, so it was not optimized.

The model's instances are small: at most 4 terms and 3 entries. It shows that `ReplyFence` is needed with five
replicas, and that the probe suffices for one old disk. Two old disks, and old disks during a membership change, are
only simulated.

## Reasons for smaller rules

- Heartbeat replies reveal a lost append, so nothing is retransmitted to a follower that is dead or still syncing.
- Heartbeat replies need no sync, so a disk stall causes no election. A replica campaigns only while its log is synced,
  so one with a stalled disk wastes at most one election.
- A removed replica keeps a tombstone, so that it can be added back but never bootstraps a second group.
- A replica copies archived outcomes before it installs the snapshot that covers them, so an archive never has a gap.
