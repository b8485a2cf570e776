# Repeating an overdue RESERVE

## Problem

The design expects the lease rule to abort 0.16% of groups. But a vote also waits about 4 ms for the
venue's fsync and for threads, and 0.58% aborted even at 10,000 groups/s. So 99.5% committed was out of
reach at any load.

## Options

Each message gets its own delay, so a second copy often overtakes a slow first one. The latency
floor's Monte Carlo model, with 4.2 ms added to each round trip and 7.5 ms for the log, matched the
real system at 10,000 groups/s (0.58% aborted, p50 39.4, p99 64.4 ms). In that model:

| Repeat after | Lease aborts | p50 / p99 ms | Extra messages |
|---|---|---|---|
| Never | 0.57% | 38.3 / 63.1 | |
| CONFIRM 14 ms | 0.57% | 38.3 / 63.0 | 9% |
| RESERVE 28 ms | 0.15% | 38.3 / 62.5 | 3% |
| RESERVE 24 ms | 0.09% | 38.3 / 61.4 | 5% |
| RESERVE 20 ms, CONFIRM 16 ms | 0.04% | 38.3 / 60.0 | 15% |
| Both 12 ms | 0.01% | 38.1 / 56.6 | 52% |

Repeating CONFIRM gains nothing, since the fastest venue already decides that phase.

## First decision

Repeat only RESERVE, once, after 40% of the lease. This departs from the design's two inbound messages
per venue, by at most a tenth. The protocol is unchanged, because a network may duplicate any message.
A copy counts against the throttle and locks nothing more.

A fixed delay would add half as many messages again just when a venue is slow. So the delay grows while
over a fifth of RESERVEs are overdue, and a link with a queue or a tight budget gets no copy.

On three 8-vCPU machines with 10 venues at 30,000 groups/s, in the order on, off, on:

| Machine | Committed, on | Off |
|---|---|---|
| 1 | 99.97, 99.94% | 99.43% |
| 2 | 99.82, 97.42% | 99.61% |
| 3 | 97.67, 98.18% | 97.67% |

Every one of these runs included the stall of the [first index run](threads.md), which hides the gain
on the slower machines.

## A trap

After a no vote, the venue answers the second copy with `LOCK_EXPIRED`. If that answer came first, the
client would get the wrong reason. The leader ignores one such vote from a venue that got two copies.

## An earlier repeat

The product now repeats after 30% of the lease, and at most one RESERVE in three. In the
[calibrated model](hot-venue.md#calibration), `peak.yaml`, seed 1:

| Delay; limit | Committed, % | p99, ms | Session messages |
|---|---|---|---|
| 40%; one in five | 99.88 | 65.2 | |
| 33%; one in four | 99.91 | 64.8 | 2% more |
| 30%; one in three | 99.93 | 64.4 | 6% more |
| 25%; one in two | 99.95 | 63.5 | 14% more |

`wide.yaml` gains 0.1 points and 1 ms. Pauses and overload change by 0.15 points or less. The last row
was left out for its CPU cost, which this run of the model does not charge to leaders.

At first `hot-venue.yaml` fell from 97.8 to 97.4%: the group's timer repeated a deferred RESERVE 2.5 ms
after its first copy. With a timer of its own, it is 98.0%.
