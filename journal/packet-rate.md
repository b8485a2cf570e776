# Fewer packets than the skeleton

## Problem

With [rows](leader-rows.md) on both sides, `peak` on three coordinator machines still committed 73 to 91% where the
skeleton committed 97 to 99%. No thread was saturated: the leaders' lanes used 0.45 to 0.56 cores. Yet a log entry took
10 to 13 ms against the skeleton's 6, and each venue round trip 5 ms more.

Those milliseconds cost commits through liquidity. A book holds 30 ms of demand, and locks were held for 38 to 47 ms.
In one run 774,000 RESERVEs of 2.2 million groups waited for liquidity, and most failures named the hot venue.

## Wrong guesses

- **"Packets are not the gap."** The skeleton sends as many: 63,000 TCP segments/s into a coordinator host against our
  67,000, counting the overlay's own. Earlier single runs with longer rounds also looked worse. But runs differ by 20 points,
  and equal counts only meant that both programs load the overlay. Its process used 0.8 cores, and TCP's smoothed round
  trip was 12 to 16 ms against 2 when idle.
- **Quiet hosts can be chosen.** Of 32 probed machines, we kept 13 with no steal. Within minutes they had up to 2.6 cores of it.
- **JIT tiers.** Only 2% of a lane's samples, and 11% of a quiet venue's, were outside C2 code.

## Options

`experiments/cpu/write-rounds.patch` switches every process to the next variant each second of one audited 60 s run. Cells
are percent committed, and the median of the p50 of each 100 ms. Compare only within a column.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Rounds of 75 µs a write, for writes under 1,400 bytes | 67.0; 106 | 85.2; 95 | 76.9; 103 |
| 25 µs a write | 60.2; 109 | | |
| Log entries 0.5 ms apart instead of 2 | 66.6; 107 | | |
| Log entries 4 ms apart | 70.2; 104 | | |
| Coordinator threads never sleep over 150 µs | 67.8; 115 | | |
| No repeated RESERVE | 60.6; 106 | | |
| Repeats at a higher priority | 68.8; 106 | | |
| No deferral | 70.5; 107 | | |
| Longer rounds at coordinators, and entries 4 ms apart | | 89.7; 96 | |
| Longer rounds at venues | | | 85.0; 97 |
| Longer rounds at venues and clients | | 92.4; 85 | 82.9; 94 |
| Longer rounds everywhere, and entries 4 ms apart | | 92.3; 84 | 82.1; 92 |
| 1 ms a write and at most 3.5 ms, everywhere | | | 78.1; 96 |
| **That, for writes under 16,000 bytes** | | | **90.5; 91** |

Run 1 gave the direction: each variant with fewer packets gained, and waiting longer *lowered* the latency. The last row
is adopted, since it has one rule for every role. Its lead over the row before may be partly chance: each variant had only
eight or nine seconds, and bursts of steal missed this one.

A fourth run started from that rule, at 90.8%; 94 ms:

| Variant | Result | Adopted |
|---|---|---|
| Log entries 3.5 ms apart | 93.6; 89 | Yes: a longer spacing also gained in runs 1 and 3 |
| Log entries 1 ms apart | 90.5; 95 | No |
| 2 ms a write and at most 5.5 ms | 93.1; 89 | No: one run, and it costs latency on a fast network |
| At most 2 ms at coordinators | 91.6; 97 | No |
| No deferral | 93.7; 90 | No: it [gains where a book is contended](second-copies.md). Its removal also gained in runs 1 and 3, so it deserves another look. |
| Repeats at a higher priority | 92.0; 96 | No |

## Shards and lanes

Three coordinator machines, 15 s a run, in percent committed and µs of coordinator CPU a group. The skeleton committed 97.5 to 99.5%.

| Shards, lanes | Before the longer rounds | After |
|---|---|---|
| 6, 6 | 82.8, 73.2, 76.9, 90.6, 81.6, 80.5; 53 to 67 µs | 96.3, 94.1; 51 and 53 µs |
| 6, 2: the former default | 79.1, 70.6; 54 and 62 µs | |
| 3, 3 | 83.2; 45 µs | 91.3, 78.7; 41 and 46 µs |
| 3, 1: one thread and log for a node | 70.8; 44 µs | |

Fewer lanes use less CPU, but a lane that leads 50,000 groups/s needs 0.8 cores on these hosts, and admission then refuses 5 to 26%.
So `cluster init --hosts` now creates six of each. A local cluster keeps two lanes, since its nodes share their cores.

## Result

Commit `06212d17` on three coordinator machines, alternating with the skeleton for 15 s each: percent committed; p99 in ms.

| Groups/s | Leglock | Skeleton |
|---|---|---|
| 150,000 | 93.0, 93.2, 93.0; 144, 137, 116 | 98.2, 97.8, 99.2; 109, 110, 95 |
| 300,000 | 59.7, 55.2, 57.5; 816, 792, 655 | 94.7, 97.0, 97.4; 122, 118, 103 |

One saturated leader commits 49,800 groups/s, with a flat profile. The hot venue's engine takes 3.9 to 4.7 µs a group. One
`peak-faults` run committed 89.1%. The results of two more, of three of `8d38d42`, and of one run each of `overload`,
`deadline-race` and `retry-storm` were lost with their machines before anyone read them.

## The cost on one machine

Three alternating pairs of 15 s on a quiet 32-core machine, in percent committed; p50 / p99 in ms. The second commit has the
rows and the longer rounds but not the longer log spacing, and lacks the first one's shorter rounds on loopback. The skeleton committed 99.8%; 37 / 60 to 64.

| Run | `8d38d42` | `0bb58303` |
|---|---|---|
| `peak` | 99.4, 99.6, 99.8; 41 to 45 / 66 to 77 | 99.2, 99.3, 99.2; 50 to 52 / 73 to 75 |
| `ordered-sessions` | 99.1, 99.4, 99.1; 40 to 43 / 67 to 72 | 97.6, 98.4, 98.7; 48 / 75 to 79 |
| `peak` on 16 cores | 36, 46, 40 | 68, 58, 66 |

So where packets are cheap, the rounds cost about 7 ms and 0.3 to 1 point. We accept that, because users run separate machines.
A round that adapts to the measured round trip could have both, and was not tried.

## Mechanisms measured again

| Mechanism | Without it | Kept |
|---|---|---|
| Standby connections | `coordinator-down` at 50,000 groups/s on one machine, three alternating pairs: the longest lock took 1,324 to 1,611 ms instead of 236 to 309. The restart was 0.2 to 0.7 s faster. | Yes |
| Prefetching an entry's rows | `LeaderBenchmark` took 1.04, 1.07 and 1.07 times as long | Yes |
| `asShardMessage` in place of casts | Not measured again: an `EncodedMessage` now needs it to say whether it has a shard | Yes |
