# ID lookups with 300 million outcomes

## Problem

`experiments/large-archive/run D 300000000 --duration 60` first committed 94.4% of 150,000 groups/s, and
a busy host seemed a likely cause. That guess hid a real limit. On `6dce17a` two runs committed 42% and
73%, and one lane had 89% of its samples in `IndexRun.collectOffsets`. The preload had left 213 runs in
a node, and each submission probes the filter of each run of its shard.

## Cause

A second preload left 153 runs. In profiles at peak, a leader's lane spent 7 to 44% of its time in
lookups, and a quarter or so of that in bucket reads after false positives.

- **Wrong guess: evicted filters.** This machine does reclaim cold file pages, but a node had at most 12
  major faults in 70 s.
- **The probes were serial.** Each is a cache miss and a TLB miss. With the coordinator's
  [cheaper compilation](node-return.md), eight `getLong` calls for each run were too many instructions for the
  misses to overlap: 32 runs took 6 µs, against 3.5 with the default JIT options.
- **Wrong guess: only the preload leaves a backlog.** One thread ran each merge to its end, oldest runs
  first. In one run at peak the count fell to 24 and then grew again behind the first large merge. By
  arithmetic, six merges of 369 million entries would leave over 50 new runs in each shard.

## Changes, each by itself

**Merges advance one step at a time, least remaining work first.** The same preload now leaves 78 runs, not
153 or 213. Opening resumes due merges, which took those 153 to 69 in the first 10 s.

**A lookup loads one word of every filter before it tests any.** One thread looked up new IDs in a shard
with 32 cached runs, with the coordinator's JVM options. The variants ran alternately, at least twice:

| Lookup | µs |
|---|---|
| Before | 5.7 to 6.5 |
| One word of each filter first, then early exits | 2.1 to 3.0 |
| The same through Agrona's `UnsafeBuffer` | 2.1 to 3.1 |
| The same with a `pread` of each line and no mapping | 30 to 37 |
| **One word first, then each whole line, verified** (with the first form of the check word) | 2.9 to 3.6 |

Verification costs 0.7 µs there, and 2.4 bytes a group in place of 2.1. The
[dependency review](dependency-review.md) showed that it is needed. With 15 million groups and default JIT
options, a miss took 0.51 to 0.64 µs before and 0.49 to 0.54 after: no clear difference.

Both changes together, from the same 153 runs, alternately, 40 s each with a profiler attached for 10:

| Build | Committed, % | p99 ms | Lookups, % of a leader's lane | Steal, seconds |
|---|---|---|---|---|
| `6dce17a` | 95.1, 97.6, 99.9 | 107, 119, 75 | 7 to 37 | 24, 76, 37 |
| `4d2f1cd` | 99.8, 91.8, 95.7 | 72, 144, 90 | 4 to 10 | 72, 127, 34 |

So lookups are no longer the bottleneck, **but these commit ratios show no gain.** One run of each build had
a stall of a second or more with little steal. A disk probe then found two sources of stalls: the
[client history](long-run.md), and deletion.

**Replaced runs are freed 8 MiB at a time.** This ext4 is mounted with `discard`. While 30 threads synced
4 KiB every 3 ms, a 1.6 GB file was removed, three times each way, alternately:

| | Longest sync, ms | Syncs over 10 ms |
|---|---|---|
| `unlink` | 54, 57, 46 | 129, 120, 110 |
| Truncated by 8 MiB every 15 ms | 7.6, 4.9, 3.6 | 0 |

With 6 shards, merges delete 0.4 GB runs after 550 million groups, and 1.7 GB runs after 2.2 billion. A
cancelled merge still deletes its output at once.

## Result

`experiments/large-archive/run D 300000000 --duration 120`, once for each build. All three nodes were still
merging the preload's backlog on the one disk for much of each run.

| Build | Runs in a node | Committed | p50, p99, p99.9 ms | |
|---|---|---|---|---|
| `91418d1` | 78 | 97.5% | 43, 114, 171 | Nearly all losses came in 30 s during which other tenants took up to 6 cores |
| `43629de` | 69 | 99.74% | 40, 73, 111 | |

## Memory is not flat

A node's anonymous memory is flat, but the mapped filters grow with every group. "Every ID, forever",
random IDs and a fixed memory cannot all hold without disk reads: a filter with 0.1% false positives needs at
least 1.25 bytes an ID, which is 4.4 GB for one day at peak.

| Option | Why not |
|---|---|
| Read filters with `pread` (measured above) | 1 µs for each run. The process looks flat, but needs the same page cache. |
| Map filters only up to a budget, or not at followers | The same, and a new leader starts cold |
| One fixed 1 GiB filter for each node, before the runs (not built) | Flat from the start, but by arithmetic it passes a third of new IDs or more at 3.5 billion, and a restart must read 56 GB to fill it |
| A 2 GiB filter, and lookups off the actor's thread (not built) | The only bounded design: about 15,000 disk reads a second after one day, and more on each later day |
| IDs that contain their time, or a limit on how long an ID is remembered | Either changes the contract, and the reference workload has random IDs. The first is what we would propose. |
