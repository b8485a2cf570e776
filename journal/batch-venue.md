# The venue's normal path, its ticks and its warm-up

## Problem

At 635c7052 and 150,000 groups/s, the hot venue's engine took 4.7 to 6 µs and allocated 1,220 bytes a group, and its sockets' thread took
3.7 µs. The 39 quiet venues took six cores. The aim was 2.5 µs for the engine.

"4 cores" below is a cluster of one node and four venues on four cores of a shared EPYC host, with each quiet venue at its rate of `peak`.
"32 cores" is the whole of `peak` on one machine. All runs had TLS and passed the audit. `experiments/venue-engine/measure_venues.py` reads
the threads' clocks.

## The hot engine

`EngineBenchmark`, 41 alternating rounds in one JVM. Each row adds to the one above.

| Step | Ratio to 635c7052 (3.0 µs) | Bytes a group |
|---|---|---|
| [Fixed-width layouts](fixed-width-formats.md) | 0.96, 0.99 | 1,537 |
| Books, fill check, ledger entry and vote work on the RESERVE's words; arrays for locks and the ballot budget | 0.78, 0.77 | 433 |
| Views for CONFIRM and the envelope; no `GroupId` | 0.74 | 313 |

On 32 cores the engine then took **3.7 µs** a group, and the sockets' thread **2.6**, which no longer decodes. That is one run on a quiet host,
with 3 shards and 99.3% committed. **The aim is missed.** The profile is flat: the books are about a third of the benchmark, and no other part exceeds an eighth.
The remaining bytes are mostly the lock, its ledger terms and its hold, which live until the group ends.

The SDK got two optional methods, `lockInPlace` and `writeFills`, whose defaults call the old ones. So the participant has one path, and
an existing venue needs no change. Passing slots to the books would have broken every venue.

| Tried | Result |
|---|---|
| A young generation of 4 MB, to keep new objects in the cache | 2.5 µs against 2.25 |
| No interface calls for a forwarded message, a cached page of verdicts, and the books' events once for each batch | 2 to 3% together, which is noise. Not kept. |
| Letting C2 speculate | 9% faster, but [a failure then deoptimizes everything](jvm-options.md) |

The profiler put 19% into `LittleEndian.putLong` under `VenueTiming.encode`, which runs for one group in 128. That was wrong debug information
for one large compiled method, as `perf` showed with less inlining.

## Quiet venues

A quiet venue at 635c7052 woke 1,335 times a second: 500 ticks, and about three waits in each of 307 syncs. A sync writes the data, then the
inode (this ext4 has no journal), and then flushes. Of its 0.18 cores, the engine took 26%, reading 21%, syncs 19%, writing 17% and sleeping 7%.
Its caches are cold in every tick, so a group costs several times what it does at the hot venue, and the step above gained little here.

Seven rules alternated every 2 s within one run on 32 cores (`tick-variants.patch`, on `d35884de`). *Spacing* is the least time between two syncs.
With *deferred input*, the engine runs only in ticks that sync.

| Tick; spacing | Quiet host, 3 shards: committed; p50 / p99 ms | Cores; syncs/s | Host with 4.6 cores of steal, 6 shards: committed; p99 ms |
|---|---|---|---|
| 2 ms; 4 sync times, up to 8 ms (`SyncPacer`) | 99.3%; 55.8 / 80.2 | 6.50; 10,400 | 58%; 322 |
| 2 ms; 2 sync times, deferred input | 99.0%; 61.5 / 86.2 | 6.73; 15,200 | 46%; 390 |
| 2 ms; 4 queueing times, deferred input | 98.8%; 60.0 / 84.8 | 6.60; 12,900 | 44%; 370 |
| 2 ms; 6 sync times, up to 12 ms, deferred input | 99.2%; 56.2 / 80.8 | 5.78; 6,800 | 53%; 244 |
| 3 ms; 4 queueing times, deferred input | 99.4%; 59.8 / 84.2 | 6.33; 12,300 | 61%; 199 |
| 4 ms; 4 sync times, deferred input | 99.9%; 54.5 / 79.2 | 5.24; 9,200 | 58%; 258 |
| **4 ms; none** | **99.7%; 52.8 / 77.2** | **5.25**; 10,100 | **63%; 194** |

We expected deferred input to save a fifth. It saved 6% on 4 cores, and was dropped. The tick is what costs.

With cores and disk to spare, the long tick loses. On 4 cores, alternating within a run, with no spacing:

| Groups/s | 2 ms: p50 / p99 ms; cores a venue | 4 ms | Queueing time of a sync |
|---|---|---|---|
| 11,000 | 35.5 / 59.8; 0.18 | 36.5 / 60.5; 0.13 | 0.27 to 0.47 ms |
| 2,000 | 28.8 / 53.0; 0.16 | 30.0 / 54.0; 0.11 | 0.18 to 0.28 ms |

So `TickSelector` doubles the tick while a sync takes over 0.8 ms longer than the fastest recent one. It replaces `SyncPacer`, and the test for
a cluster on loopback. Its first thresholds, 0.5 and 0.17 ms, were inside the noise of an idle machine, so the tick never came back.

**What the long tick does to the simulated delay.** Rounding keeps the mean (`DelayLineTest`), or raises it for a near venue whose answer is
ready just after a tick. It adds variance, which a group's slowest leg turns into latency. A message can arrive up to 6 ms before or after its sampled time.
Messages arrive on ticks, so none waits for a sync to start. A real venue with a disk of its own has no such wait either.

At the long tick a quiet venue on 4 cores spends 26% on syncs, 23% in the engine, 21% on reading, 10% on writing and 6% on sleeping. C2's default
inlining took its thread from 0.140 to 0.123 cores, but its compiler from 0.010 to 0.035 (one run each), so the options stay.

## The first seconds

With no warm-up period, `peak` on 32 cores committed 1, 1, 4, 5 and 11% in its first five seconds, and 58% in the twelfth. The venues took 12.4
cores. Code that runs once in a tick needs 30 s to reach C2's threshold, and the warm-up before listening has no socket and only 720 groups.

`IdleWarmUp` runs throwaway groups, and a TLS connection of a throwaway host to itself, until the compiler is idle. On 4 cores, one run each:

| Quiet venues | Committed in seconds 1 to 4 | A quiet venue's thread and its compilers, cores in second 1; in second 10 |
|---|---|---|
| Without, 9,300 groups/s | 27, 51, 50, 76% | 0.24 + 0.18; 0.17 + 0.01 |
| With, 9,400 groups/s | 64, 103, 100, 102% | 0.14 + 0.07; 0.14 + 0.00 |

The hot venue had it in both runs. It took 6.5 s, and the coordinator was cold in both. These are single runs, and the start on 32 cores was not measured again here.

| Option | Decision |
|---|---|
| Before listening | No: it would lengthen each outage of a venue. It runs after the replay, and the first group ends it. |
| As soon as the venue listens | No: after a full restart, 40 warm-ups would compete with the recovery of open locks. |
| At every venue | No: a trial cluster and each test would start 5 s later. |
| Sockets without TLS | Not built: the profiles would inline the wrong handlers. A host that dials itself needs only its own certificate. |
