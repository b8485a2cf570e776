# A leader's groups in rows

## Problem

A leader [allocated 5 KB for a group](leader-cpu.md) and decoded it four times. Three shards saturated their lanes at peak.

## Decision

`OpenGroup` and `Attempt` are accessors over two `RowRing`s. A leader predicts each sequence number when it proposes BEGIN, so
one row serves from admission to settlement. IDs are found through a primitive table of hashes, with a chain through the rows.
`CommandLog` encodes on append, and the archive and the reply copy the outcome's bytes. `SequenceMap` and `GroupPrefetcher` are gone.

Against `8d38d42` in one JVM, `LeaderBenchmark` takes 0.89, 0.87 and 0.85 of the time (three JVMs, 35 alternating rounds each). A prototype
had halved it. Runs in separate JVMs first suggested a halving too, and then no gain, and both were noise.

A review by a non-author found two faults, both with inherited groups. Aborting one returned session budget that was never set
aside, and one at a venue that the config lacked crashed the heartbeat. `GroupRowsTest` keeps both.

## What gained nothing

`CompareBuilds` with `LeaderBenchmark` and the coordinator's JVM options. Each ratio is the median of about 12 alternating rounds.

| Change | Time relative to rows | Kept |
|---|---|---|
| Varints read eight bytes at once, with no branch on their length | 1.13, on a loaded host | No: `branchless-varints.patch` |
| Prefetching the rows of a batch of venue answers | 1.01, 0.96, 0.99 | No: `answer-views.patch` |
| That, and a view of VOTE whose fills stay encoded | 0.98, 1.01, 0.99 | No: the same patch |

**Wrong guess: the first load of a row is the largest cost.** The profile put 12% on one such load, but prefetching it gained
nothing. The same benchmark took 4.6 to 10 µs on 32 idle machines within one minute, so the other tenants of a core decide
more than any of these. No view of SUBMIT was built, since that of VOTE gained nothing.

## What is left

The profile is flat. On real machines a lane spends 28% on submissions, of which the archive's index takes 7, 28% on applying entries,
21% on venue answers, 7% on timers and 7% on writes. No method has over 5%.
