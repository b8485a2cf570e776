# Prefetching in Java: rejected

## Problem

A leader needed about 21 µs per group on a busy host, and the hot venue's engine 4 to 6. The top
frames of both profiles were first loads of a group's state: 9% for an attempt, 12% for a lock's lots.

## Idea

On these machines a dependent random load costs 190 ns, and an independent one 10 ns. Java has no
prefetch instruction, but a loop that only loads has the same effect. So
`experiments/prefetching/prefetch.patch`, for commit `a14b3df`, passes over 64 messages or commands
and touches their attempts, locks, book sides and index filters before it handles them.

## Result

The pass was switched on and off every 2 s within one run, which cancels the host's drift. Cores used,
in four windows each (three for the second run):

| | Off | On |
|---|---|---|
| One node's lanes, 110,000 offered | 1.22, 1.24, 1.30, 1.17 | 1.26, 1.24, 1.22, 1.45 |
| Hot engine, 110,000 offered | 0.39, 0.43, 0.45, 0.38 | 0.43, 0.40, 0.43, 0.50 |
| One node's lanes, 125,000 offered | 1.63, 1.70, 1.63 | 1.64, 1.65, 1.63 |
| Hot engine, 125,000 offered | 0.67, 0.64, 0.66 | 0.65, 0.67, 0.60 |

With saturated leaders, and so longer batches, it saved 2% of the lanes and 6% of the engine. The
profile showed the same stalls, moved into the prefetch methods. The likely reason is that dispatch
and map lookups put too many instructions between two misses for the processor to overlap them.
Separate tight loops for each level of indirection might work, but would have to know every layer's
layout. [More threads](threads.md) gave a factor of two for less code.

[A later attempt](leader-cpu.md) with such loops saved a tenth in a benchmark of the leader, and was kept.
