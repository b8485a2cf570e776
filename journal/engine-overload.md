# An overloaded venue

## Problem

Near the hot engine's capacity, commits fell to zero for 300 to 400 ms about once a second, with no
thread stalled. Once the engine's backlog passed the lease, every group aborted. An abort costs the
engine more than a commit: the lock goes into doubt, its lots are released in pieces, and other
RESERVEs wait and are retried. So the backlog grew until the leaders declared the venue silent.

## Changes

1. Adjacent released lots merge, in a primitive list. Their priority queues had been a tenth of the
   engine's profile.
2. An order finds a shortage before it locks any leg, so a retry usually changes nothing.
3. A repeated vote no longer decodes the lock's ledger entry. That decoding had been 13%.
4. A RESERVE that has waited a whole TTL for the engine gets `VENUE_REFUSED`, with no lock or write.
   After a backlog has lasted one TTL, a third of a TTL is enough.

At 240,000 offered, one run each on a busy 32-vCPU host:

| | Committed/s | 100 ms steps under 20,000/s, of the first 60 | Refused as unavailable | Mean log entry |
|---|---|---|---|---|
| Change 2 and a first form of 1 | 151,000 | 10 | 174,825 | 3.5 ms |
| All four | 136,000 | 0 | 1,196 | 7.5 ms |

The collapses are gone. The second run's host was about half as fast, as the last column shows, so the
goodput figures do not compare. A test of change 4 alone on 8-vCPU machines showed nothing, because the
session limit bound first.

## Refusing only what cannot commit

Change 4 also refused RESERVEs with lease left after a pause: 13,332 in `deadline-race.yaml`, and up to
0.45% of `peak-faults.yaml`. These figures are **simulated**, in the [calibrated model](hot-venue.md#calibration)
with the engine about 85% busy. They are the percentage committed in 2 s, over three seeds.

| Rule | 45 ms pause | 70 ms pause | 1.5 times slower for 0.5 s | Lasting overload |
|---|---|---|---|---|
| No shedding | | | 81.8 to 82.1 | 22 to 26 |
| Change 4 | 95.8 to 96.2 | 91.7 to 91.8 | 93.3 to 93.5 | 53 to 55 |
| A third of the TTL only if the delay still grows after one TTL | 94.3 to 95.4 | 91.8 to 92.0 | 93.1 to 93.4 | 53 to 69 |
| That, and any RESERVE whose age exceeds its lease: **the product** | 96.8 to 97.2 | 94.1 to 94.3 | 93.2 to 93.4 | 66 to 69 |

With the product, no group aborts with `VENUE_REFUSED` after those pauses. With change 4, 0.8 to 1.4% do.

- **Shedding less was a wrong guess by itself.** A paused venue's RESERVEs wait in its sockets, where the
  engine's delay does not see them, and locking for the dead ones delays the live ones. So a RESERVE now
  carries the leader's clock, and its transit time above the fastest recent one bounds its age from below.
- **Refusing only at the end of the lease is not enough under overload.** The delay settles at that limit:
  89.2 against 93.5% in the slowdown (an earlier calibration, seed 1). So an overloaded venue still refuses
  some RESERVEs that could commit.
- **Serving old RESERVEs last, in place of refusing them,** only turned refusals into expired leases: 93.4%.
- **Shedding can hide an overload from the leaders.** It holds the delay near the threshold of their rate
  limit, so groups abort that admission should have refused. This remains.

On real processes the result is mixed. A busy loop slowed the engine, and the rule
[alternated within each run](levers.md#real-processes). Each cell is change 4 / the product:

| Case | Machine A | B | C |
|---|---|---|---|
| The venue pauses for 30 ms twice a second; 4 µs added to each lock operation | 94.6 / 96.6 | 88.7 / 87.5 | 77.5 / 72.5 |
| The same with 7 µs | 90.0 / 88.9 | 82.5 / 86.7 | 70.7 / 71.7 |
| A node pauses for 40 ms twice a second; 8 µs | 88.5 / 91.2 | 82.4 / 80.0 | 84.0 / 84.9 |
| Lasting overload; 17 µs | 67.0 / 61.0 | 66.1 / 62.0 | 56.5 / 51.6 |

Pauses are within the noise. **Lasting overload loses 4 to 6 points,** probably because the venue leaves its
overloaded state at one normal delay and needs a TTL to return to it. With no shedding, 16 to 20% commit.
