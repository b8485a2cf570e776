# The dip when a node returns

## Problem

In a small `peak-faults` run, the kill lost 23 ms of traffic, and the restarted node's return 2,549 ms.
Every shard slowed for 13 s, although none waited for that node.

Runs are on one 8-vCPU machine with 3 shards and 6 venues (10 in that first run), which leave about two
cores idle. So they exaggerate what 32 cores show. A loss is aborts plus refusals, in milliseconds of
the whole cluster's traffic. The checker passed every run.

## Cause

CPU by thread showed no protocol effect, only a new JVM that takes its neighbors' cores:

| Work of the restarted node | CPU seconds | Cores |
|---|---|---|
| Pre-touching 1 GiB of heap | 1.7 | Up to 4 |
| Loading classes and the start-up warm-up | 1.8 | 1 |
| Applying its log and catching up | 1.8 | 1 |
| `FollowerWarmUp` | About 4 | 1 |
| **The C2 compiler** | **26** | 2 to 2.4 for 11 s |

These virtual machines return free pages to their host after 2 s. Touching such pages took 1.8 to 3.1 s
per GiB, against 0.1 s for pages that another process had just freed.

## Changes

A kill with a restart 2 s later, at 25,000 groups/s. Three alternating runs each.

| | Before | Less inlining, one C2 thread | And one pre-touch thread |
|---|---|---|---|
| Compiler CPU seconds of all nodes | 32, 32, 31 | 12, 10, 11 | 11, 11, 11 |
| Loss in the first 2 s after the start | 4, 18, 42 | 350, 34, 111 | 10, 18, 4 |
| Highest p50 of a 100 ms step in those 2 s | 58, 71, 93 | 164, 84, 119 | 65, 89, 58 |
| Loss in the next 18 s | 230, 805, 516 | 1,087, 407, 383 | 586, 290, 115 |
| Mean p50 in those 18 s | 56, 67, 60 | 73, 53, 48 | 62, 52, 50 |
| CPU steal in both periods, seconds | 1.1, 1.3, 0.9 | 9.7, 4.3, 1.0 | 6.9, 2.4, 3.2 |
| From the kill until ready, seconds | 7.9, 8.2, 9.4 | 8.6, 7.7, 6.9 | 7.5, 7.4, 9.2 |

Steal time favored the first column, so only the compiler's work compares cleanly. One earlier pair at
30,000 groups/s lost 1,168 ms in the 18 s before the compiler change, and 126 ms after it. With one
pre-touch thread, a shard can lack its spare replica for up to 2 s longer.

We had [kept the default inlining](jvm-options.md) for fear of slower code. One saturated shard, offered
50,000 groups/s after a 22 s warm-up, shows no such cost. Two runs each:

| | Committed | Cores of the three nodes, without compilers | Compiler CPU seconds since their start |
|---|---|---|---|
| Default | 68.8, 68.7% | 2.03, 1.88 | 74, 79, unfinished |
| `InlineSmallCode=1000`, one C2 thread | 66.8, 73.8% | 1.80, 1.86 | 51, 44, unfinished |
| The quiet venues' limits, one C2 thread | 73.3, 70.7% | 1.87, 1.79 | 26, 25 |

The default's code may still be faster once all of it is compiled. That was not measured.

## Rejected

| Attempt | Result |
|---|---|
| No pre-touch (one run) | The first dip went and the node was ready in 6.0 s, but page faults return to the collector's pauses |
| No huge pages (one run) | The first commit after the kill took 508 ms, against 123 to 178 with them |
| `SCHED_IDLE` for the compilers and the warm-up (one pair) | 314 ms lost against 105 |
| Lanes apply their logs one at a time (an idle node with six 21 MB logs, four pairs) | 1.1 to 1.6 CPU seconds against 1.4 to 1.6, and it listens 0.5 s later or more |

A dip remains on 8 cores: one compiler thread and the warm-up still take most of two idle cores.
