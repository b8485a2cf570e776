# What a venue costs on real processes

## Problem

Under `full-size` the 39 quiet venues took 6.4 of 32 cores, more than any other role. The aim was half of that. The hot venue had to carry
300,000 groups/s, and later 600,000. Under 2% of locks should outlive their TTL.

"32 cores" is a quiet AMD EPYC virtual machine running `peak` with 3 shards, TLS and the audit. The variants of a quiet venue ran side by side in one run, on
six or seven venues each. "5 cores" is a busy host with 1 to 2 cores of steal, on which `compare_venues.py` runs variants side by side under scripted leaders.
The tools are in `experiments/venue-engine`.

## A quiet venue: the aim is missed

**Wrong guess: the skeleton does the same for a small fraction.** At the same rate on 5 cores, its quiet venue takes 0.07 to 0.08 cores, with no TLS. So half of the
product's cost is the skeleton's whole cost.

| One tick of 4 ms, with about 25 RESERVEs and 25 CONFIRMs | µs | Source |
|---|---|---|
| Sleeping | 45 | Plain C |
| A sync, which waits for the data, the inode and the flush | 90 | Plain C |
| The rest of the kernel: three sends with their wake-ups, reads, epoll | 100 | The thread's system time, less the above |
| TLS, Netty and framing | 115 | Profile |
| Sessions, participant and ledger | 115 | Profile |
| Simulator: delays; books | 70; 45 | Profile |
| **Sum, on 32 cores** | **580** | The thread's clock |

The profile's shares are scaled to the thread's user time. It has 900 functions, and none outside the kernel exceeds 2.5%. Each runs from a cold cache, so a group takes about
14 µs of user time here, and under 4.5 at the hot venue. Only a longer tick or a process shared by several venues would halve this. The first changes the delays, and each venue must be its own process.

| Change, each on top of the last one kept | Cores of the venue's thread | Decision |
|---|---|---|
| 32 cores, two runs: before | 0.154, 0.155 | |
| One array for each tick's messages; the sampled timings read from bytes | **0.145, 0.145** | Kept |
| C2 after 2,000 invocations in place of 15,000 | 0.137, 0.140; but the compilers take 0.015 and 0.019 in place of 0.006, 20 to 34 s into the load | No gain within a benchmark |
| That, with C2's default inlining | 0.134, 0.135; compilers 0.025, 0.029 | The same |
| That threshold, with huge pages for `malloc` | 0.140, 0.142 | No gain |
| 5 cores, two runs: delays drawn in blocks, and due output written before the engine runs | **0.157 to 0.153, 0.192 to 0.184** | Kept. A vote's round trip fell by 0.2 and 0.35 ms. |
| 5 cores, two runs: the poll after a sync moved to the next tick | 0.110 to 0.107, 0.123 to 0.122 | Noise, and it delays ballots |
| 5 cores, one run: each thread pinned to a core | 0.142 to 0.137 | Noise |

The kept gains are mostly the simulator's. A venue's other threads take 0.010 cores, of which the HTTP server's 25 ms timer is a third.

**A slow sync lengthened the injected delay.** Input that waited for a sleeping venue had half of that sleep counted toward its delay. Input that waited for a
sync that outlasted its tick had nothing counted, so it took about 2 ms longer than the scenario says. Both now follow one rule, which is the skeleton's, and credits at most half a tick.
On 5 cores with a busy disk, a vote's median time beyond its delay fell from 7.8 to 7.0 ms (one run). **This gain is only the simulator's.**

**The disk.** A sync already is one `O_DIRECT` and `O_DSYNC` write into preallocated blocks, and every tick has a vote that needs it. This ext4 has no journal, so it also writes the inode
for its modification time. With 39 writers in C on 5 cores, a flush through another, clean file avoided that, and took 1.4 and 0.9 ms in place of 1.7 and 1.5. Nothing promises that it makes the data durable, so it is not used.
Aligning all ticks, so that the flushes merge, gained nothing.

## The hot venue

Alone on 32 cores, under scripted leaders, with TLS and fsync, one run each. 95% of the groups have a leg there.

| Cluster's groups/s | Executed of offered | Engine: cores; µs a group | Sockets | Ledger's writer |
|---|---|---|---|---|
| 150,000, in the two real runs above | | 0.55; 3.8 | 0.40; 2.8 | |
| 300,000, before these changes | 99.9% | 0.70; 2.45 | 0.58; 2.03 | 0.12 |
| **300,000** | **99.9%** | **0.68; 2.39** | 0.59; 2.07 | 0.12 |
| 400,000 | 93.0% | 0.84; 2.38 | 0.65; 1.83 | 0.10 |

So it carries twice the peak, and the engine is the limit below 400,000. The scripted leaders send no second copies, and confirm 8 ms after each vote, so they cause fewer waits than real ones.
The cheaper delay line gains nothing at this rate.

Under steal, the engine spent 22% of its time on retries of waiting RESERVEs, whose deadlines it reread from their bytes, and about 5% on the maps of overflowed and expired locks. An entry now has its
deadline, a retry visits only the books with a waiting order, and the ring of locks grows. The gain under stress was not timed: steal varied too much between runs.

### Dividing the engine

`DividedEngineBenchmark` bounds both options at 600,000 groups/s, with no sockets and no shared ledger. Cells are the cores of the busiest thread.

| Threads | By shard, with the books behind a lock | By symbol |
|---|---|---|
| 1 | 1.30, 1.44 | |
| 2 | 1.51 | 0.95 |
| 3 | 1.39 | |
| 4 | | 0.60 |

That is one run on 5 cores. **By shard gains nothing.** We expected a factor near three, since the books are under a third of the time. The likely cause is that the busiest books' cache lines move between cores
in every call. By symbol works, but each partition needs its own vote, so a group's legs must be split before the RESERVE. That is what several venues already are, so
**600,000 groups/s needs the hot exchange as about four venues**, and no thread was added. It has not been run on real processes.

## Locks that outlive their TTL

A lock waits for the slowest vote of its group, and for its CONFIRM's delay: 16.8 ms on average, with a long tail. `model_lock_times.py` adds a constant overhead, which stands for
the vote's sync and batching, the DECISION entry and the CONFIRM's batching.

| Overhead, ms | 0 | 4 | 8 | 12 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|---|
| Locks beyond 50 ms, % | 0.35 | 0.7 | 1.4 | 2.5 | 4.4 | 7.5 | 13 |

The ticks add under a tenth to these. So no single stage holds the late locks, and 2% needs an overhead of about 10 ms. The two quiet runs on 32 cores had **1.4 and 2.1%**, and committed
about 99.9%, at 52 / 82 and 52 / 90 ms. Their largest part was the DECISION entry, at 4.1 ms. A run with 1.8 cores of steal had 9.6%.

## `hot-venue` and `ordered-sessions`

Neither has run at full size since these changes. With one node, 6 venues and 19,000 groups/s on 5 busy cores, one audited run each, `hot-venue` committed 98.4% (49 / 109 ms) and
`ordered-sessions` 98.1% (51 / 118 ms). Expired leases were 46% and 99% of their aborts. At that rate the books' base depth counts for more, so the first figure does not show that the target of 97% is met.
