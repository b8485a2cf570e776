# Why a leader is slower on real processes

## Problem

The [batch leader](batch-leader.md) took 8 µs a group in process, but 18 under `full-size` with three shards, where a lane was full at about 43,000 groups/s. The target is 6.

## Where the time goes

One node at eb26c309, on a quiet machine, with 130,000 groups/s committed in the cluster. The samples' attribution within inlined code is approximate.

| Thread | Cores | Work |
|---|---|---|
| The leader's lane | 0.80 | SUBMIT 27%, of which the archive's index 6 and the token 5; applying entries 18%; socket writes 16%; venue answers 16%; socket reads and waits 8%; timers 6%; stream pages and replies 4% |
| Venue sockets | 0.51 | Kernel, TLS and Netty 78%, at about 11,000 writes and as many reads a second; copying messages 16% |
| Two followers' lanes | 0.33 | Sockets and waits 39%; applying entries 36%; status reads 8% |
| Archive; log writers | 0.19; 0.11 | Mostly syncs |

**The difference is the host's memory, not the sockets.** On the loaded development machine `LeaderBenchmark` itself took 12 to 14 µs, with no socket. One load from the index's filter took about 370 ns there, and even
the venues' small state misses the cache after each sleep. On real processes a lane took 0.24 cores at 10,000 groups/s and 0.58 at 40,000, in separate runs, which is 11 µs a group and 0.12 cores.

## Each change

`experiments/cpu/CompareLeaders.java` at 100 groups a millisecond, with 24 or 40 alternating rounds. Two copies of one build gave 1.003. Give it a directory in memory, or it mostly waits for syncs.

| Change | Leader's time (quartiles) | Kept |
|---|---|---|
| **Rows in a ring by sequence number,** in place of a free list behind two arrays | 0.95 (0.92 to 0.98) | Yes |
| **The last allowed token of each account,** in place of two lookups by name | 0.955 (0.93 to 0.98) | Yes |
| Staging 24 SUBMITs to prefetch their index entries | 0.99 (0.96 to 1.02) | No: `submit-batch.patch`, a prototype for one shard |
| Prefetching new rows, and only the bytes that a step reads | 1.00 (0.97 to 1.02) | No: `selective-prefetch.patch` |
| One cache line for a venue's four bitmaps of unanswered messages | 1.005 | No: `interleaved-bitmaps.patch` |
| Removing the older prefetching and `AnswerBatch` | 1.13 (1.10 to 1.15) | They stay |

**On real processes** each of three nodes led one shard and ran its own build or options, so all met the same load and noise. The two kept changes gave 0.98 and 0.95 of the leader's lane, in two runs at
12,000 groups/s a shard with the nodes swapped. Those runs had one token, so they show only the ring.

## JVM options

By the same method, on six cores. Each figure is one run, relative to a node with the default options in it.

| Option | Leader's lane | Compiler's CPU seconds since the start | Decision |
|---|---|---|---|
| The quiet venues' inlining limits | 1.00, 1.07, 1.10 | 12 to 13, against 28 to 32 | Default inlining stays |
| `InlineSmallCode=1000`, `FreqInlineSize=200`, `MaxInlineLevel=9` | 1.00, 1.04 | 19 to 21 | The same |
| Speculation | 0.96 of a node with the same reduced inlining; 0.95 under a collapsed `full-size` | Equal | Stays off, since [a failure then deoptimizes every process](jvm-options.md) |
| The parallel collector | 0.96, 0.98 | 7 and 20% less | G1 stays. Its pauses were not measured again. |

The venue sockets' thread stays, because its 0.5 cores do not fit beside a leader's 0.8.

## The archive's sync

It took 1.6 ms on a disk where a log entry took 2.1, and 3.9 where that took 5.8. [A second copy of each entry](archive-sync.md), written during its replication, would not keep the guarantee. Nothing that is written before the commit
shows that the entry was committed. So if the other replicas lost their tails and elected a leader, the old one would discard a reported outcome as an uncommitted entry. One sync after the commit is the minimum.

## The first seconds

`peak` with no warm-up period, on six shards and two lanes, committed 40, 73, 103, 102, 100 and 100% in its first seconds, on 32 quiet cores. With 6 cores of steal and less inlining it committed 16, 37, 47, 72, 62 and 66%.
**The target of 95% is missed.** In the quiet run the load generator itself sent 450 ms late at p99, and 86,000 refusals were for the venues' session budget, probably after that burst. The nodes' warm-up
ended at its limit of 20 s, since it needs about 30 s of the compiler and 40 venues compile meanwhile.

Reusing one throwaway cluster for 100 rounds (`reused-warm-up.patch`) should have spared the compiler the code that creates it. In one run that node's compiler took 0.98 of the other two's time, and its lane the same CPU, so it was not kept.

## Wrong guesses

- **The warm-up leaves code that is compiled for its in-memory network and disk.** It does, but a node without it used 1.02 of the CPU (one overloaded run).
- **Fewer reads would save much of the sockets' thread.** With at most one each 0.5 ms it used 0.95 (one overloaded run), where it already woke under 1,000 times a second.
- **One CONFIRM or RESOLVED for many groups.** The profile bounds the gain at 4% of the lane, so it was not built.

## What stands in the way

**The targets of 6 µs, of 25 µs for all coordinators, and of 150,000 groups/s on one shard are not met.** No method has over 4% of the lane. A group is visited about ten times, milliseconds apart, and each visit waits for memory.
The sockets cost a node about 23 µs for each packet, and each log entry sends one to every venue.

## A second search

One shard alone, offered 90,000 groups/s on 16 cores, committed 54,000 and 73,000 in two runs, and all 90,000 while the host's other tenants were quiet. `LeaderBenchmark` varied with them, from 6.5 to 12 µs.
On that host a dependent load takes 23 ns within 2 MiB, and 160 ns from 4 MiB on, so the shared cache holds nothing for long.

| Guess | Measurement |
|---|---|
| The lane runs code of the C1 compiler | 2% of its samples are in such code |
| It loses its cache when it moves between cores | A full lane moves about 15 times a second. A core of its own, switched every 3 s, changed nothing. |
| A few loads take most of the time | In process, the hottest instruction has 2.6% (the index's filter), the first 100 have 41% without the harness's wake-ups, and the first 1,000 have 66% |
| C2 bloats the short loops | No unrolling: 0.97 (0.91 to 1.08). No loop optimizations: 1.00. |
| G1's write barrier on the reused views | The parallel collector: 0.97 (0.82 to 1.07) |
| Less inlining would make a restart cheap | It takes 0.37 of the compiler's time, and 1.14 of the leader's (1.03 to 1.29) |

Nothing was kept. The ratios are of 60 alternating rounds in separate JVMs, on loaded cores. One CONFIRM or RESOLVED for many groups was again not built: a venue throttles and delays each message by itself.
