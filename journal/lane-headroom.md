# Headroom for a leader's lane

## Problem

`full-size` on one machine committed 76 to 88%, with a leader's lane at 0.84 to 0.92 of a core. The guess was that less work on that thread would raise the ratio. **It did not, and nothing here was kept.**

All runs are on machines of 32 EPYC cores that ran nothing else, with TLS and fsync. Every audit passed. Each table is another machine. The skeleton was not run.

## The lane's profile

db142447, `full-size` for 30 s, in order. A cell is percent committed; p50 / p99 in ms; cores of steal.

| Run | Whole run | Percent outside the faults |
|---|---|---|
| Defaults | 15.1; 121 / 918; **10.4** | 30.2 |
| Coordinators profiled | 93.0; 69 / 489; 0.1 | 98.6 |
| 5 shards on 5 lanes | 93.8; 66 / 533; 0 | 98.2 |
| Coordinators profiled | 89.2; 71 / 276; 0.5 | 96.1 |
| Defaults | 96.8; 60 / 408; 0.1 | 99.3 |
| Gateways profiled | 95.7; 65 / 256; 0.4 | 97.9 |

| Share of a leader's lane, before the faults | Work |
|---|---|
| 27% | SUBMIT, of which the archive's filters and recent keys are 6 |
| 22% | Applying entries |
| 17% | Venue answers |
| 17% | Socket writes, with TLS |
| 5% | Socket reads, with TLS |
| 10% | Timers, stream pages and archive lookups |

The shares were the same after the faults, so the index does not slow a run of this length. A lane ran for 0.92 of a core at 50,000 groups/s and 0.70 at 30,000: about 11 µs a group, and 0.37 cores that follow its iterations.
A gateway's thread spends 61% in its sockets and TLS.

**With five shards no lane was full, and the losses stayed.** They only changed from refusals to expired leases (162,000, against 32,000 to 69,000).

## A thread for the lane's writes

`experiments/lane-headroom/writer-thread.patch` encrypts and sends on a second thread while the lane is over 60% busy. The lane keeps its connections, reads and input budget.
Writes fell from 17 to 5% of the lane's samples. The lane still ran for 0.86 of a core, since it starts its next iteration sooner. `full-size` for 30 s on 6963bd2b, in order:

| Variant | Whole run | Lease expired; refused as `OVERLOADED`, thousands |
|---|---|---|
| Without the thread | 66.9; 105 / 591; 2.4 | 179; 1,235 |
| With it | 54.4; 150 / 867; 5.0 | 331; 1,608 |
| With it, and the lanes, sockets and log writers at nice -5 | 78.2; 99 / 818; 0.9 | 530; 336 |
| Without | 65.3; 108 / 667; 2.9 | 241; 1,239 |
| With | 53.0; 145 / 869; 4.2 | 330; 1,630 |
| With, at nice -5 | 92.1; 70 / 670; 0.3 | 221; 73 |
| With, and the quiet venues' inlining in the restarted node | 89.6; 78 / 565; 0.6 | 202; 200 |
| With, profiled | 93.8; 69 / 517; 0.1 | 83; 173 |

The ratio follows the steal, so these runs cannot rank the variants. With less inlining the restarted node's compiler finished in 9 s instead of over 20, and the loss at its start was still there.

## Eight factors within a run

`factors.patch` switches each factor on or off at random for 3 s, and regresses the results on the factors and the steal. Three runs of 84 s without faults, beside two or three processes
that each keep a core busy, committed 99.4, 99.4 and 99.6%, with p50 of 58 to 62 ms and p99 of 97 to 116. They gave 81 intervals.

| Factor | Points committed | Busy cores | p50, ms |
|---|---|---|---|
| Standard error | 0.26 | 0.09 | 0.6 |
| The writer thread | -0.01 | **+0.27** | +0.2 |
| Gateways read every 2 ms, not 1 | -0.46 | -0.15 | +2.0 |
| The load generator does | +0.05 | -0.27 | -0.8 |
| 1.5 ms more between a gateway's writes to a lane | -0.25 | -0.03 | +0.7 |
| The same between a node's writes to a venue | -0.21 | -0.18 | -0.1 |
| At least 6 ms between the archive's syncs | -0.05 | -0.25 | +1.2 |
| Log spacing of 4.5 ms, not 1.5 | -0.13 | **-0.48** | +1.5 |
| Twice the target of the leader's standing delay | **+0.77** | -0.14 | -1.5 |

Two intervals at 90 and 92% have most of the losses, and both had the lower target. So the last row rests on little.

## The last two factors with faults

`spacing-target-warm-up.patch` has the longer spacing for large entries and the doubled target, and delays a restarted node's warm-up until it has caught up. `full-size` ran for its whole 60 s, alternately with 326c4833.
**All six runs collapsed under steal.**

| | First pair | Second | Third |
|---|---|---|---|
| 326c4833 | 17.4; 108 / 934; 11.5 | 22.8; 85 / 1,026; 8.3 | 14.4; 112 / 1,126; 9.0 |
| Patched | 10.9; 225 / 1,122; 12.2 | 15.9; 168 / 1,072; 9.7 | 34.1; 151 / 1,034; 6.1 |

The patch lost 1.4 to 2.1 times as many leases, and had the higher p50 in each pair. It has no run with faults on a quiet machine, so it was not kept.

## What stands in the way of 99%

- **The seconds after a restart.** Without steal, most seconds before the first fault commit 99% or more. The losses are in the 3 to 5 s in which the restarted node catches up, and around the gateway's crash and restart.
  One such window had no steal: the node took 5.2 to 5.4 cores for 2 s, against 2 to 3 for a leader's node, and the lowest second committed 46%. Two or three busy cores alone cost under a point, on another machine.
  Whether the node's CPU, its disk writes or its handshakes delay the venues is not known.
- **Steal.** With 2.4 to 2.9 cores of it the product committed two thirds, and with 6 or more at most a third. The skeleton [committed 97% with 2.7](where-the-time-goes.md#with-three-shards-on-one-machine).
- **A run of 30 s has the same crashes as the scenario's 60 s,** so they weigh twice as much, and the gateway crashes while the node still compiles. There is no quiet run of 60 s.
