# The baseline

The tag `baseline` is commit `01232bddeee5`: the first build that commits 99% of 10,000 groups/s on 40
venues. Its crash scenario (a leader, the hot venue, then all coordinators) had no violation.

All runs are `./leglock run`, on a 32-vCPU virtual machine with JDK 17, audited with no violation.
"Wait" is how long the vCPUs waited for the shared host, in seconds.

| Offered/s | Wait | Committed | p50 / p99 ms |
|---|---|---|---|
| 10,000, for 60 s | 35 | 99.2% | 37.8 / 64.7 |
| 25,000 | 31 | 98.9% | 52.1 / 80.0 |
| 50,000 | 8 | 98.4% | 49.6 / 81.5 |
| 100,000 | 1 | 97.7% | 47.3 / 82.1 |

So its highest rate with 99% committed is 10,000 groups/s, and its highest goodput is 136,000. On a
much busier host the same 10,000 groups/s run committed only 96.6%, with p99 113 ms.

## Against `c2a5f9e`, alternately, at 150,000 offered

| Scenario | Build | Wait | Committed/s | p50 ms | p99 ms | Coordinator µs |
|---|---|---|---|---|---|---|
| peak, 15 s | baseline | 166, 16, 40 | 98,204, 124,450, 135,800 | 91, 69, 56 | 208, 120, 104 | 65, 54, 48 |
| | `c2a5f9e` | 42, 9, 2 | 138,008, 138,069, 143,980 | 46, 44, 42 | 87, 87, 83 | 66, 65, 62 |
| peak-faults, 30 s | baseline | 1, 2, 1 | 110,944, 112,304, 106,152 | 63, 66, 69 | 479, 216, 226 | 59, 58, 62 |
| | `c2a5f9e` | 1, 0, 1 | 135,537, 127,748, 126,775 | 43, 42, 43 | 99, 96, 128 | 67, 71, 73 |

The host was busier during the baseline's peak runs, so that comparison flatters the new build. The
peak-faults runs are a fair one: 15% more commits and less than half the p99, at the median. They cost
a fifth more coordinator CPU per group, with three lanes per node in place of two.

## Against `643f5e7`, alternately, at 150,000 offered

| Scenario | Build | Wait | Committed/s | p50 ms | p99 ms | Coordinator µs | Failover ms |
|---|---|---|---|---|---|---|---|
| peak, 15 s | baseline | 1, 0, 1 | 136,288, 136,247, 128,651 | 57, 53, 53 | 90, 106, 103 | 47, 49, 52 | |
| | `643f5e7` | 2, 1, 1 | 148,610, 148,825, 149,706 | 40, 39, 39 | 66, 64, 62 | 66, 66, 65 | |
| peak-faults, 60 s | baseline | 33, 3, 1 | 110,131, 119,353, 119,697 | 71, 59, 59 | 188, 164, 164 | 59, 54, 54 | 1,015, 1,004, 1,491 |
| | `643f5e7` | 5, 2, 3 | 148,530, 147,662, 148,095 | 41, 39, 38 | 78, 76, 73 | 69, 70, 71 | 259, 226, 197 |

While nodes fail, it commits 24% more at under half the p99. Its [threads](threads.md) cost a third
more coordinator CPU per group. In two of the three runs, a third or more of the aborts were RESERVEs that
the hot venue [shed](engine-overload.md).

## Against `6dce17a`, alternately, at 150,000 offered

Each wait covers a build's two scenarios together. The host was very busy during the first pair.

| Scenario | Build | Wait | Committed/s | p50 ms | p99 ms | Coordinator µs | Failover ms |
|---|---|---|---|---|---|---|---|
| peak, 15 s | baseline | 870, 2, 2 | 10,778, 127,654, 135,387 | 202, 56, 54 | 352, 106, 99 | 253, 52, 49 | |
| | `6dce17a` | 976, 15, 4 | 34,439, 149,816, 149,819 | 117, 38, 38 | 175, 60, 60 | 129, 64, 65 | |
| peak-faults, 60 s | baseline | | 90,976, 117,978, 114,387 | 86, 60, 62 | 266, 169, 177 | 68, 55, 57 | 1,186, 1,389, 1,654 |
| | `6dce17a` | | 139,429, 148,802, 149,704 | 46, 39, 37 | 134, 79, 67 | 67, 67, 66 | 206, 366, 213 |

A p99 of 62 ms allows 90,000 slower groups in peak-faults. A quiet run of a slightly earlier build had
182,000: about 44,000 from the twelve 30 ms pauses, 42,000 from the two failovers, and the rest from
the steady tail, handovers and the restart.

## Against `43629de`, alternately, at 150,000 offered

On one machine, with no run skipped. Steal is in seconds, for the whole command. It was higher for the new build in
every pair, perhaps because more threads want a CPU.

| Scenario | Build | Steal | Committed/s | p50 ms | p99 ms | Coordinator µs | Failover ms |
|---|---|---|---|---|---|---|---|
| peak, 15 s | baseline | 42, 31, 25 | 133,939, 123,314, 129,356 | 55, 70, 62 | 103, 124, 104 | 46, 51, 48 | |
| | `43629de` | 70, 40, 262 | 149,810, 149,831, 140,188 | 39, 36, 61 | 63, 58, 123 | 60, 60, 54 | |
| peak-faults, 60 s | baseline | 47, 73, 5 | 117,290, 118,590, 128,906 | 63, 62, 53 | 181, 166, 136 | 53, 52, 48 | 1,469, 944, 981 |
| | `43629de` | 151, 226, 89 | 148,594, 148,283, 149,694 | 40, 46, 38 | 108, 102, 70 | 60, 58, 62 | 192, 279, 196 |

## Against `474df9a6` and `a92b405`, alternately

One 32-vCPU machine ran baseline, `a92b405`, the skeleton and `474df9a6` in turn, three times, with no violation. Each build has its own
defaults: only `474df9a6` uses TLS, and `a92b405` uses Unix sockets. The two earlier builds waited 583, 16 and 44 s for the host, and the
rest 35, 4 and 50 s. The skeleton committed 99.7, 99.8 and 99.8%, at a p50 of 43, 40 and 43 ms and a p99 of 75, 66 and 70 ms.

| Scenario | Build | Committed, % | p50 ms | p99 ms | Coordinator µs | Failover ms |
|---|---|---|---|---|---|---|
| peak, 15 s | baseline | 69.9, 61.4, 62.4 | 90, 82, 84 | 188, 130, 147 | 62, 74, 71 | |
| | `a92b405` | 99.97, 99.97, 99.89 | 38, 38, 44 | 60, 60, 71 | 62, 64, 66 | |
| | `474df9a6` | 98.1, 98.8, 94.5 | 61, 57, 64 | 87, 81, 124 | 58, 56, 59 | |
| peak-faults, 60 s | baseline | 67.8, 61.8, 53.9 | 79, 74, 93 | 222, 259, 212 | 62, 70, 81 | 762, 1,300, 1,481 |
| | `a92b405` | 98.9, 99.2, 99.9 | 48, 44, 39 | 106, 80, 68 | 61, 69, 66 | 197, 220, 215 |
| | `474df9a6` | 96.2, 99.1, 96.1 | 56, 52, 60 | 119, 82, 120 | 60, 53, 63 | 174, 169, 197 |

**On one machine, `474df9a6` is slower than `a92b405` in every pair,** by 8 to 23 ms at the median. These runs do not separate
TCP and TLS from the [spaced writes](packet-rate.md#the-cost-on-one-machine), which were chosen for separate machines.

## What the fixes of 0.4.0 cost

One 32-vCPU machine ran `peak` for 30 s, alternately, with no violation. Nothing was tuned or profiled.

| Build | Committed, % | p50 ms | p99 ms | Coordinator µs |
|---|---|---|---|---|
| `784e637b` | 98.7, 99.1, 98.1 | 57, 54, 60 | 84, 78, 93 | 55, 53, 53 |
| `bbc65658` | 97.3, 98.6, 98.9 | 79, 70, 69 | 143, 118, 95 | 60, 60, 59 |

An earlier comparison gave medians of 99.3% and 76 ms for `784e637b`, and 99.1% and 91 ms for `35e94a88`.
