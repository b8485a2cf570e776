# Admission by standing delay

## Problem

On slow hosts Leglock committed 30% where the skeleton committed 80%. `SHARD_CONGESTED` refused 1.6 million groups while the busiest lane ran
for 0.44 of a core ([where the time goes](where-the-time-goes.md)). On a full lane the same limit was right.

`TimedRun` reproduces it: a scenario on the production actors, with CPU costs, pauses and late wake-ups, in simulated time. With wake-ups of 4 ms,
a leader that is under half busy refused 60% of 20,000 groups/s. On real processes, with a third of the time of one coordinator and the hot venue taken by
`experiments/slow-hosts/steal_cpu.py`, 45,000 groups/s committed 61%, and 23% were refused while the busiest lane ran for 0.34 of a core. There were four causes:

1. The signal was the lateness of a timer, or the last vote's delay. Neither depends on the load alone.
2. The limit was the recent start rate times a factor. A bucket loses its tokens in a stall, so each stall lowered that rate.
3. A queue that had closed stayed closed for as long as any group had to wait once in 150 ms.
4. A window's whole session budget started at once.

## Options

Simulated, with seed 1. Cells are percent committed, or commits a second in the last two columns. Compare the first four rows with each other,
and the last two, which have the lease from each lock's start and a tighter budget for client input.

| Signal and controller | `slow-hosts`, one shard | The same, a third more CPU time | Late wake-ups | Leader at 120% | Hot venue at 150% |
|---|---|---|---|---|---|
| Before | 77.9 | 51.6 | 40.1 | 12,800 | 5,000 |
| No limit | 78.1 | 54.6 | 99.1 | | |
| Before, with a floor of throughput over busy share | 62.6 | 44.0 | 99.1 | 16,300 | 4,800 |
| **Standing delay, and an estimate that only congestion lowers** | 80.4 | 56.1 | 99.1 | 16,300 | 13,200 |
| Before, on the final code | 77.5 | | 40.2 | | 5,700 |
| **Final** | 82.2 | 55.3 | 99.6 | | 13,200 |

- **The floor was our first guess, and made slow hosts worse.** It kept cause 2. The leader also cannot infer a venue's busy share from votes, which arrive in
  bursts, so the venue now measures its own.
- **A proportional gain of 0.25** gained 0 to 7 points, and oscillated when the delay was known 40 ms late. It is 0.15.
- **The second column is noisy:** near-identical builds gave 50 to 66%, depending on whether the leadership left the slow node.
- **Pacing** took `common-timer` from 97.2 to 99.9%. At 0.9 or 1.0 of the throttle's rate it made no difference there.
- **Holding groups after 16 unanswered RESERVEs** cut the losses to pauses of the hot venue from 5.1 to 3.2%. It changed `slow-hosts` by -1 point, and ordered sessions not at all.

## What the pauses must cost

A group holds its first lock for about 21 ms before its last vote. A leader that pauses for `d` ms therefore fails the groups of
`min(21, d - 29)` ms of its shards, a little more since that time varies. A crash fails those of about 25 ms. A long pause of a venue fails at least the groups that were sent before
any leader could notice, which is one round trip of about 10 ms. For `deadline-race` that sums to 140 ms of 60 s, or 0.23%.

| Simulated at 20,000 groups/s, in ms of all traffic | At least | Lost |
|---|---|---|
| A leader pauses for 40 ms (`pausing-leader`: 98.7%, before 98.8%) | 4.0 | 5.2 |
| Coordinators pause for 20, 40, 60, 100 and 200 ms | 25 | 32 |
| The hot venue does | 33 | **127**, before 205 |
| A leader crashes, and a second's groups are resent three times | 8 | 9.5 |

So 99% is at the limit for `pausing-leader`, with 50 ms locks. The hot venue misses twice its bound: groups whose BEGIN is already proposed still send their RESERVEs into the pause.

## What stands in the way

- **The session budget shrinks with the round trip.** A message counts until a window after its answer, so `slow-hosts` refuses 4.5% for `VENUE_NO_BUDGET`. The skeleton has no
  throttle. A vote's `lockStartNs` could end a RESERVE's window sooner.
- **Waiting is late.** Groups that wait commit within their timeout, so p99 is 0.5 to 1 s whenever over 1% wait for a full resource.

## Real processes

`experiments/slow-hosts/compare small` ran three times for each build on a quiet machine, under a timeout that ended it before it printed. **So there is no quiet comparison, and none with the skeleton.**
Two early runs of the new build, on shared cores at a load average of 78, committed 0.3 and under 2%, with lanes that ran for 0.13 of a core.
With this controller and no shedding, `peak` on 3 shards committed 99.9% at 52 / 82 ms on a quiet machine.

The final builds ran once each on shared cores, where the load was far beyond the starved hosts. Every audit passed. **The three pairs that ran one after the other favour the old build,** and all need repeating on a quiet machine.

| Percent committed; cores of steal; load average | Before | Final |
|---|---|---|
| `common-timer` | 40.3; 1.0; 49 | 18.2; 7.7; 43 |
| `flooding-accounts`, one shard, 63,000 groups/s | 10.8; 6.9; 102 | 3.2; 6.6; 75 |
| The same, only the ordinary accounts | 10.8 | 14.7 |
| `small` at 40,000 groups/s, with 30% of two processes' time stolen | 84.9; 5.5; 55 | 66.4; 6.9; 76 |
| The same at 20,000 groups/s, both builds at the same time | 58.8; 5.2; 55 | 61.9; 5.4; 55 |

At 40,000 groups/s neither build refused a group as congested. With the old build on a less loaded machine, `common-timer` had committed 94.8%.
