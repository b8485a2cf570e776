# Restart time

Runs are pinned to 8 cores of a shared 32-core machine, with 3 nodes, 8 venues, TLS and 5,000 groups/s. Up to three ran
at once on separate cores, at load averages of up to 61. `chaos` is seed 2, cut to 45 s.

## Problem

`chaos --seed 2` failed with LATE_LOCK in 2 of 4 runs on an 8-core machine. V05 is killed 1.7 s into the load, and
listened 11.8 s later. The checker allows a restart 10 s.

## The cause was a lock

We blamed the JVM's start. That was under half of it: with a class archive the run still failed, with 11 late locks. V05
listened 11.6 s after its start was requested, but its process was only 5.3 s old.

`FileLocks` had one monitor for all lock files. A market change held the provisioning lock while V05 was down, and so
blocked the same JVM from taking the PID file's lock to launch V05. Each lock file now has its own monitor, which removes
those 6.3 s.

## CPU time until a process listens

User CPU seconds of one idle process, one start each. Each row adds to the one above.

| Change | Venue | Coordinator | Decision |
|---|---|---|---|
| Before | 3.2 | 6.1 | |
| A static class archive | 1.8 | 4.0 | Adopted, after [two rejections](full-restart.md). It halves the main thread's time when idle, and saves a third under load. |
| C2 thresholds six times higher | C2: 0.5 to 0.2 | C2: 2.2 to 0.9 | Adopted at three times, so that `FollowerWarmUp` still exceeds them |
| C1 thresholds up to five times higher | C1: 0.7 to 0.5 | C1: 1.1 to 0.7 | Rejected: the total did not change, and the warm-ups would leave more code interpreted |

The archive takes 9 s to create and has 46 MB. So no build and no server start creates it: `leglock class-archive` does,
and so do `run` and `benchmark`. With it, no item dominates a venue's main thread: config 28%, warm-up 24%, TLS 21%.
Pre-touching a coordinator's heap takes 0.1 to 3 CPU seconds, and [stays](jvm-options.md).

`chaos`, one run each, all before the lock fix:

| | CPU seconds | Compilers: nodes, venues | All nodes listen after | Audit |
|---|---|---|---|---|
| Before | 546 | 148, 55 | 5.3 s | Passed |
| Archive | 502 | 131, 48 | 4.4 s | Failed, as above |
| Archive and C2 thresholds | 460 | 96, 37 | 3.8 s | Passed |
| Archive and compilers at nice 10 | 483 | 113, 40 | 3.5 s | Passed |

The last was not adopted: a venue's main thread then runs more interpreted code, for 1.8 CPU seconds against 1.3 with the
thresholds.

## Result

| Three runs each | Before | All changes |
|---|---|---|
| `restart-all`, alternating: seconds from the start command until all are ready | 11.5, 11.5, 11.0 | 7.8, 6.7, 10.1 |
| CPU seconds until a venue listens | 3.6, 3.6, 3.1 | 2.2, 1.9, 2.8 |
| The same for a coordinator | 8.1, 8.6, 7.7 | 5.1, 4.8, 7.0 |
| `chaos`: seconds from V05's first kill until it is ready | 12.7 in the failed run | 5.2, 3.6, 3.2 |
| The same for all coordinators | 5.4 in the failed run | 4.1, 2.9, 4.8 |

All nine runs passed the audit.

## Not measured

On four cores, `chaos` committed 38,000 groups against 245,000 on `a92b405`. That comparison was not repeated. Compilers
used 43% of all CPU time in the first run above, so the likely cause is that each restarted node compiles
[every branch](jvm-options.md) with default inlining. The thresholds' effect on failover at peak load was not measured.
