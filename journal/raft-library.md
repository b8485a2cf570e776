# The Raft library

Replaced by [an own core](raft-core.md).

## Problem

A shard must fail over in about 200 ms, hold no election over a 150 ms disk stall, share one fsync with the other
shards of its lane, and run inside a deterministic simulation.

## Choice

Measured before this code existed: three JVMs, 4 groups, 1,000 entries/s of 8 KB each, fsync on.

| Library | p50 / p99 ms | Cores | Failover after kill -9, median ms |
|---|---|---|---|
| MicroRaft 0.9, own log | 0.9 / 1.8 | 3.2 | 120 |
| JRaft 1.4.1, RocksDB log | 2.3 / 6 to 191 | 7.3 | 219 |
| Ratis 3.3.1, Netty | 2.6 / 7.9 | 5.1 | 282 |
| Aeron Cluster 1.47.4 | 2.0 / 3.6 | 5.5 | 380 |

MicroRaft was the cheapest, and its executor, clock, store and transport are pluggable. It syncs on its own
thread, though: 150 ms disk stalls caused 36 elections in 12 s.

The first plan was a thin adapter with a clock that runs 25 times fast. It was dropped after reading the source,
and never built. MicroRaft keeps the rules for votes, log matching, commitment, membership entries and ReadIndex.
Timers, durability, snapshots and applying are ours. That is far more code than planned, and it depends on
`io.microraft.impl` (in `RaftCore` only, with one reflective call).

| Finding in the source | What we do |
|---|---|
| Request backoff also suppresses heartbeats | Separate heartbeats, answered without the disk. Their replies trigger retransmission. |
| Tasks and `runOperation` swallow exceptions | Call the task body directly; apply entries outside the library |
| With 4 or 6 voters it commits on half, which need not intersect a majority of the next smaller membership | The leader's copy is not counted there, and acknowledgements wait for it |
| Its quorum heartbeat check counts learners | Our own check |
| A pre-vote reply never raises a term, so the best log can be stuck in a lower term | A refused pre-vote is answered with the current term |
| `nextIndex` falls by one per round trip, and `matchIndex` never | Failure replies carry the index to continue from |
| A node terminates on replaying its own earlier removal, and an initial member cannot return as a learner | We build the membership entries, never with `REMOVE_MEMBER` |
| A single voter commits its first entry after a synchronous flush | We start that election ourselves |
| A snapshot soon after a restore moves the log's head back over absent entries | It trims every 19 entries, which keeps only one. With 256 the fault simulation fails. |
| The heap log is trimmed only by snapshots, and ours flush the archive | Its snapshots are empty. Real ones are taken per 64 MiB of log, or for a follower. |
| Every commit sends an empty append to each follower | Dropped; the next append or heartbeat carries the commit index |

## Measurements

Simulated time from the fault until a new leader has applied its first entry; 500 seeds, 3 replicas, 0.2 ms links,
syncs of 0 to 2 ms.

| Fault of the leader | Median / p99 / max ms |
|---|---|
| Killed, connections close | 8 / 19 / 33 |
| Paused | 149 / 164 / 175 |
| Partitioned | 150 / 164 / 176 |
| Can send but not receive | 211 / 229 / 236 |
| Leadership transfer | 6 / 10 / 11 |

The first row's maximum was 154 ms: a last append arrived after the disconnection and restored the dead leader.
Ignoring that node for 5 ms gave 33.

CPU of three replicas and the simulator together, on a shared machine, without system calls: 8 to 13 µs per
small entry. 300 idle shards exchange 48,000 heartbeats and replies a second. They cost 95 to 209 ms of CPU per
second when each heartbeat went through MicroRaft, and 35 to 111 ms once unchanged ones skip it (six samples
each). One heartbeat per pair of lanes would remove the rest; it is not built.
