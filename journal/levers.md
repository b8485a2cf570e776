# Each lever alone

The levers arrived one after another, so their first measurements had different baselines. Here each is
removed from the same product, or added to it if it was rejected.
[`ablations.patch`](../experiments/hot-venue/README.md#ablations) has the switches.

## Simulated

These figures are **simulated**, in the [calibrated model](hot-venue.md#calibration): 150,000 groups/s for
2 s, the mean of three seeds, commit `c58cc41`. That commit precedes the earlier repeat and shedding by
age. Each cell is **without / with** the lever. Ratios are the percentage committed, of the ordinary accounts.

| Lever | Case | Committed | p99, ms | `peak` | `wide` |
|---|---|---|---|---|---|
| CONFIRM and RELEASE ahead of RESERVE (rejected) | Engine | 63.7 / 68.0 | 76.2 / 75.0 | 99.88 / 99.87 | 99.67 / 99.66 |
| Session moves (rejected) | Uneven | 94.0 / 90.6 | 65.4 / 65.3 | 99.88 / 85.30 | 99.67 / 82.24 |
| Admission from heartbeat latency | Slow | 96.8 / 96.8 | 65.4 / 65.3 | 99.88 / 99.88 | 99.67 / 99.67 |
| Admission from vote latency | Engine | 56.4 / 63.7 | 80.1 / 76.2 | 99.88 / 99.88 | 99.67 / 99.67 |
| Admission from log delay | Stall | 82.4 / 82.6 | 345.8 / 343.3 | 99.88 / 99.88 | 99.67 / 99.67 |
| Admission from session budget | Sessions | 14.6 / 37.5 | 80.0 / 66.2 | 99.88 / 99.88 | 99.67 / 99.67 |
| Fair shares | Flood | 47.9 / 99.9 | 67.1 / 65.3 | 99.88 / 99.88 | 99.67 / 99.67 |
| RESERVE timing: the deferral | Thin | 96.9 / 98.0 | 64.2 / 66.6 | 99.88 / 99.88 | 99.67 / 99.67 |
| Bounded wait | Thin | 93.8 / 98.0 | 65.2 / 66.6 | 99.64 / 99.88 | 99.57 / 99.67 |
| Its smallest-first order | Thin | 94.0 / 98.0 | 71.6 / 66.6 | 99.88 / 99.88 | 99.67 / 99.67 |
| Its arrival order | Thin | 98.4 / 98.0 | 65.8 / 66.6 | 99.88 / 99.88 | 99.68 / 99.67 |
| Early RELEASE | Thin | 97.9 / 98.0 | 66.7 / 66.6 | 99.88 / 99.88 | 99.67 / 99.67 |
| Repeat of an overdue RESERVE | Peak | 99.3 / 99.9 | 66.4 / 65.2 | 99.28 / 99.88 | 98.42 / 99.67 |
| Second RESERVE beside a deferred one | Thin | 97.6 / 98.0 | 67.6 / 66.6 | 99.88 / 99.88 | 99.66 / 99.67 |
| Second vote | Thin | 96.8 / 98.0 | 68.1 / 66.6 | 99.88 / 99.88 | 99.67 / 99.67 |
| Second CONFIRM | Thin | 97.8 / 98.0 | 66.7 / 66.6 | 99.88 / 99.88 | 99.67 / 99.67 |
| Start queue's limit per tick | Pause | 99.4 / 99.5 | 111.9 / 100.5 | 99.88 / 99.88 | 99.67 / 99.67 |
| Abort throttle | Doomed | 99.9 / 99.9 | 65.2 / 65.2 | 99.88 / 99.88 | 99.67 / 99.67 |
| Venue shedding | Engine | 24.0 / 63.7 | 81.9 / 76.2 | 99.88 / 99.88 | 99.67 / 99.67 |

| Case | Setup: `peak.yaml`, unless named |
|---|---|
| Thin, Doomed | `hot-venue.yaml`, `doomed-groups.yaml` |
| Engine | The hot engine serves about 70% of the load (`venueCpuNs=5000`) |
| Uneven | 16 hot sessions of 2,500 messages per window, for 6 shards |
| Slow | One venue's round trip grows by 60 ms |
| Stall | The shared disk stalls for 300 ms |
| Sessions | A quarter of the throttle, so the load is about three times the capacity |
| Flood | `flooding-account.yaml` at a third of the rate and of the throttle |
| Pause | A node pauses for 50 ms (`laneCpuNs=5000`, `submitCpuNs=2000`) |

On `peak` and `wide`, no kept lever moves p99 by over 0.1 ms but the repeated RESERVE, which gains 1 ms
for 10% more messages. Seeds agree within about a point, except with session moves and in the Engine case.
There the product gave 68.7, 53.3 and 69.1%, because shedding [can hide the queue](engine-overload.md)
from the leaders.

Some gains are not in the commit ratio, so no lever was removed:

- **Heartbeat latency and log delay turn aborts into refusals,** which lock nothing and leave the ID unused.
  Aborts fall from 1.2 to 0.5%, and from 4.6 to 1.6%. With ample sessions, the log limit costs 2 points.
- **Arrival order** raises the groups with a leg of 500 or more lots from 67 to 76%.
- **The abort throttle** saves 9% of the messages. In the model they still fit the budget.
- **Early RELEASE** is the weakest. It gains 0.07 to 0.26 points when a third of the groups are doomed,
  unthrottled and on thin books.

**Session moves had never been built.** Each venue caps its own sessions, so they can move only between
shards, whose load the ID hash already makes equal. The prototype gives the busiest shard a session every
200 ms. It loses 15 points on `peak` and causes throttle rejects, because messages are in flight on the
session that moves. A better protocol could avoid those, but would gain only where sessions divide unevenly.

**Priority at the venue shows no reliable gain.** Its better mean comes from the product's one bad seed. It
loses a point with the other two, and gains nothing on thin books or real processes. At the leader, CONFIRM and
RELEASE already have their budget set aside.

## Real processes

Three 8-core virtual machines, 30,000 groups/s, 10 venues, 3 shards, the throttle scaled to match, and the
checker, which found no violation. Separate runs differed more than the variants, so each run switches its
lever every 2 s for 24 s. State carries over between those blocks, which understates the adaptive limits.
Each cell is the percentage committed **without / with** the lever.

| Lever | Machine A | B | C |
|---|---|---|---|
| CONFIRM and RELEASE ahead of RESERVE (rejected) | 70.6 / 69.2 | 61.1 / 56.8 |  |
| Session moves (rejected) | 94.8 / 95.6 | 92.6 / 92.5 |  |
| Admission from heartbeat latency | 80.9 / 82.4 | 82.0 / 82.3 | 78.1 / 80.9 |
| Admission from vote latency | 73.7 / 73.3 | 48.4 / 48.8 | 53.8 / 53.5 |
| Admission from log delay | 72.7 / 76.1 | 71.8 / 73.6 | 62.2 / 69.8 |
| Admission from session budget | 36.0 / 38.5 | 30.5 / 37.7 |  |
| Fair shares | 49.7 / 97.1 | 48.3 / 97.3 |  |
| RESERVE timing: the deferral | 99.1 / 98.9; 97.5 / 98.1 | 94.1 / 89.8; 90.7 / 90.3 | 83.1 / 77.6 |
| Bounded wait | 85.2 / 90.4 | 90.3 / 94.2 | 78.2 / 78.8 |
| Its smallest-first order | 93.6 / 97.0 | 84.8 / 89.5 | 79.1 / 88.3 |
| Its arrival order | 98.3 / 98.2 | 96.8 / 96.9 | 83.0 / 72.4 |
| Early RELEASE | 99.2 / 99.0 | 91.2 / 91.6 | 87.3 / 79.2 |
| Repeat of an overdue RESERVE | 99.5 / 99.9 | 98.8 / 98.8 | 93.9 / 91.2 |
| Second RESERVE beside a deferred one | 99.0 / 99.0; 97.4 / 97.4 | 95.6 / 95.7; 86.6 / 85.5 | 88.9 / 81.8 |
| Second vote | 99.1 / 99.3; 97.1 / 97.8 | 94.1 / 93.0; 75.1 / 78.4 | 71.5 / 67.6 |
| Second CONFIRM | 98.0 / 97.5 | 88.0 / 90.4 | 79.9 / 83.7 |
| Start queue's limit per tick | 98.8 / 98.7 | 97.7 / 98.4 | 91.5 / 92.9 |
| Abort throttle | 99.2 / 99.9 | 98.6 / 99.8 | 84.4 / 92.2 |
| Venue shedding | 26.8 / 67.5 | 28.3 / 61.3 |  |

Thin books had 30 symbols, and 8 in a cell's second run. Stalls (150 ms) and pauses (40 ms) came every 0.5 s.
With no switch, the two halves of a run differed by 0.1 points on A and 0.5 on B. C was overloaded, and its
early RELEASE row suggests noise of 8 points. A's and B's first runs had `c58cc41`, and the rest the two later
changes too. With fair shares on throughout, the other accounts got 99.9% on A and 91.2% on B, whose log
entries then took 4.8 ms.

The wait, smallest first, fair shares, the session budget, the log limit, the abort throttle and shedding
gain in every run. **The second RESERVE and admission from vote latency gain nothing on these machines,** and
the deferral gains in one run of five and adds 3 ms or more to p50. They stay on the model's evidence,
because these runs have less contention and less spare CPU than the full size.

## Doomed groups

One full-size run gave the other accounts 97.5%, and an earlier one 99.7%. We found no cause in the doomed
groups. In the model, the other accounts fare as in `peak.yaml`: 99.89% in both, and 99.79% in both with busy
leaders and a pause. A single 60 ms disk stall in 2 s gives 97.7 against 97.4%. On real
processes, three pairs of doomed and peak runs gave 99.8 and 99.8%, 99.3 and 99.9%, and 97.9 and 98.0%.

## Open: a leader that is slightly short of CPU

With `laneCpuNs=8000` the simulated leaders could serve about 135,000 groups/s. They commit 88,000 with a
p99 of 1 s, and rarely declare overload. Lowering the start limit whenever ticks average over 3 ms for
160 ms gave 99,000/s and 240 ms (seed 1). It was not adopted: an idle leader's ticks are long too, and it
was not tried on real processes.
