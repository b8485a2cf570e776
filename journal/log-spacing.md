# The spacing of log entries

## Problem

A busy leader waited 3.5 ms between entries, a constant that was [tuned on one overlay](packet-rate.md). On a fast log that added about 5 ms to each group,
and on a congested network it still sent too many packets.

## Options

The variants alternated every 2 s within one run of 41 s, at 15,000 groups/s on five shared cores, with TLS and the audit. The overlay is emulated: 1.5 ms each way,
behind one queue that takes a fixed time for each packet. R is the smoothed time from a proposal to its application. Cells are p50 / p99 in ms, as the median over
100 ms steps; percent committed if under 99; and the coordinators' cores. Compare only within a column.

| Variant | Loopback, one shard | Overlay, 15 µs a packet, three shards |
|---|---|---|
| The constant | 34.8 / 56; 1.18 | 93.8 / 119; 96.6%; 2.18 |
| R / 2 while an entry is in flight | 30.2 / 52; 2.11 | 88.8 / 115; 97.5%; 2.00 |
| That, and 1.5 ms after a large entry | 31.5 / 52; 1.43 | 85.8 / 110; 97.9%; 2.11 |
| One entry in flight | 31.0 / 52; 1.87 | 77.8 / 102; 98.7%; 1.89 |
| 2 R after a large entry | 32.2 / 53; 1.44 | 78.2 / 103; 1.71 |

Three later runs with three shards met a load average of 60 to 90, and say less. They give p50 and percent committed:

| Variant | Loopback | Overlay, no cost for a packet | Overlay, 15 µs |
|---|---|---|---|
| The constant | 46; 94.5 | 107; 86.2 | 102; 81.0 |
| R after a large entry | 48; 94.3 | 83; 92.6 | 84; 90.7 |
| One entry in flight | 48; 97.9 | 81; 93.5 | 90; 82.7 |
| 2 R after a large entry | 44; 91.9 | 87; 93.3 | 96; 77.1 |
| 2 R less 1.5 times the least R | 60; 89.5 | 88; 89.9 | 89; 83.7 |

## Decision

**One entry is in flight,** for at most 8 ms, and a large entry is followed by 1.5 ms of spacing. The first part follows the round trip without an estimate. The second
bounds the CPU time of entries on a fast log, where it saved 0.7 of 2.1 cores for 1.3 ms. A COMMIT still leaves before its lease ends.
2 R uses less CPU, but on a long and uncongested network it would add a whole round trip to each of three entries (*estimated*).

The combination was run once, on `peak` with three shards and 6.4 cores of steal: 31% committed, against 28% for the constant and 29% for R / 2. That decides nothing.
It has not been run on a quiet machine or on separate machines beside the others.

**Wrong guess: half a round trip is best everywhere.** It is the fastest on loopback, but it keeps two entries in a congested queue.
