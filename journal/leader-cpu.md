# A leader's CPU per group

## Problem

With three shards at 150,000 groups/s, each leader's lane used 0.94 cores, and its venue sockets 0.81.
The coordinators together needed 53 µs per group, where the target is 30. The goal was to halve the lane.

## Profile

async-profiler on one saturated leader at 60,000 groups/s, with TLS:

| Share of the lane | Work |
|---|---|
| 33% | Applying entries: OUTCOME 13, BEGIN 6, DECISION 5, SETTLE 4 |
| 25% | Votes and acknowledgements |
| 22% | Reading, decoding and admitting submissions, of which the archive's index takes 6 |
| 9% | Writing to clients and followers |
| 10% | Timers, heartbeats and encoding entries |

No method has over 7%. The largest are first loads of a group's state, about 16% together. A leader
allocates about 5 KB per group. Its young collections took 4 to 7 ms every 1.7 s, the hot venue's 2 to
3 ms every 5 s, and a quiet venue's 1 to 3 ms every 2 s. None was changed.

## Method

Real processes on a shared machine vary by more than any of these changes. So
`experiments/cpu/LeaderBenchmark.java` runs one leader in virtual time, with as many groups open as at
peak. Its profile has the same top frames. `CompareBuilds` alternates builds within one JVM.

## Code

| Change | Time relative to the build before, with quartiles | Kept |
|---|---|---|
| Short paths for one-byte and two-byte varints | 0.99 (0.96 to 1.04), 9 rounds | No |
| That, direct calls in place of `Encoder.writeList`, and a presized list of fills | 0.97 (0.97 to 1.09), 9 rounds | Only the list |
| The presized list, and prefetching an entry's groups and attempts before applying it | 0.90 (0.85 to 0.96), 31 rounds | Yes |
| That, and prefetching the attempts of a batch of venue answers | 0.90 (0.82 to 0.94), 31 rounds | No |

[The first attempt at prefetching](prefetching.md) gained nothing. This one follows one level of references
per loop, with no lookup or dispatch between two loads.

## JVM options

One JVM each, all at the same time for 70 s. The two runs of the old options differ by 10%.

| Options | µs per group |
|---|---|
| Reduced inlining, no speculation, G1 | 10.6, 11.7 |
| The parallel collector | 10.8 |
| Allocation prefetch at 512 bytes | 10.0 |
| Speculation: the default trap limits | 9.4 |
| **Default inlining** | **8.9** |
| Default inlining and the parallel collector | 9.0 |
| Default inlining, the parallel collector and speculation | 6.9 |

Default inlining is adopted. [The earlier comparison](node-return.md) found no gain, but ended before
compilation did. The price is three times the compiler's work when a node restarts, which that entry
measured as a dip where a whole cluster shares 8 cores. That dip was not measured again.

Speculation stays off, because [a failure then deoptimizes every process](jvm-options.md).

## Real processes

`peak.yaml` with three shards and TLS on 32 vCPUs: three alternating, audited pairs of 11 s. The second build
has both kept changes, and those of [start-up](full-restart.md#with-tls) and
[the hot venue](hot-venue-cores.md), so neither change is isolated here.

| | `1586c4c` | `c03a1aa` |
|---|---|---|
| Committed | 99.70, 97.99, 98.63% | 99.83, 99.68, 99.51% |
| p99, ms | 70, 107, 85 | 64, 71, 67 |
| Cores of the busiest lane | 0.93, 0.90, 0.92 | 0.87, 0.89, 0.89 |
| Coordinator µs per group | 52.8, 51.8, 51.4 | 50.4, 50.6, 50.3 |

**Wrong guess: the lane's CPU would fall as in the benchmark.** It fell by 4%. Probably a faster loop runs
more iterations with smaller batches: packets and the log writers' CPU rose, and each log stage got shorter.
Of 7.5 cores, leaders use 2.6, their venue sockets 2.4, followers 1.1 and log writers 0.9. Without any leader,
that is still 32 µs per group, so the target also needs fewer packets and syncs.

## What is left

Halving needs a leader that keeps a group in a few adjacent cache lines and passes legs and fills on as
bytes. Now it builds dozens of objects, and decodes a group and its fills twice. That was not built.
