# One admission controller

## Problem

On separate machines about half of the failed groups were refused as `VENUE_CONGESTED` beside idle cores.
The [five limits](admission-pacing.md) inferred a queue from round trips, and CPU steal, jitter and slow
syncs look like one. Most of them refused a group that could have waited.

## Options

- **A window of unanswered RESERVEs, or a rate from round trips.** Not built. Both need a baseline, and no
  baseline separates a queue from an ordered session's episodes of 5 to 40 ms.
- **A fair queue per account.** Not built. After a failover the largest account's new groups would wait
  behind 3,000 small backlogs.
- **A rate from the input delay that each thread measures itself.** Chosen. Fairness, the abort throttle and
  the budget for repeats became four priorities on the same two limits.

## Simulated

`experiments/hot-venue`, 3 shards, seed 1, 1 to 6 s, `hotHopMicros=400 coldHopMicros=600 stallMicros=2000`.
Each cell is **before / after** commit `c5a6064`. Each case exercises mainly the change beside it.

| Change | Case | Committed, % | Refused, % | p99, ms |
|---|---|---|---|---|
| | `peak` | 99.99 / 99.95 | 0 / 0 | 55 / 58 |
| | Twice the peak | 99.99 / 99.96 | 0 / 0 | 55 / 57 |
| No limit from round trips | Ordered sessions | 98.8 / 99.1 | 0.3 / 0 | 66 / 66 |
| The same, and waiting | 3 ms round trips, jitter, 12% steal at V00 and C0 | 90.3 / 91.6 | 4.8 / 0.2 | 326 / 292 |
| Waiting | The hot venue pauses for 70 ms | 95.0 / 97.2 | 2.0 / 0 | 59 / 96 |
| Waiting | The disk stalls for 150 ms | 95.5 / 98.5 | 3.9 / 0 | 297 / 404 |
| The venue reports its delay | Its engine serves 70% of the load | 54.1 / 70.8 | 0.2 / 28.8 | 72 / 64 |
| The same limit at the leader | Its thread serves under 90% | 73.0 / 72.6 | 27.0 / 27.2 | 104 / 109 |
| The forecast follows the log | 15 ms syncs | 96.4 / 95.8 | 0.07 / 0 | 144 / 146 |
| Priorities | `doomed-groups`, the others | 99.99 / 99.85 | 0 / 0 | 55 / 59 |
| | `overload` | 37.8 / 37.7 | 62 / 62 | 58 / 59 |

The loss on `peak` comes from [later repeats](second-copies.md). More groups exceed 62 ms in the 2 s around a
30 ms pause (1.5 / 2.3%) and a failover (3.7 / 5.0%), though the failover's p99 falls from 513 to 350 ms.

- **The leader's delay as the lesser of two ticks was a wrong guess.** A saturated leader committed 59.8%.
  Twice the time-weighted mean, with each tick capped at 8 ms, gives 73%.
- **A bucket of 4 ms** refused 1.9% under steal, against 0.3% with 10 ms.
- **A backlog that waits for a short delay starves** on a host whose timers are always late. It keeps 10 tokens.
- **A flood took those tokens from the backlog.** Placing it behind the queue cut the others' p99 in the
  flood's first second from 538 to 120 ms. The old limits had 55 ms.

## Real processes

A shared 32-core machine, TCP and TLS, 3 shards and lanes, 18 s of warm-up, 5 to 20 s measured, one audited run
each, no violation. A leader's thread was over 90% busy at peak, so floods exceeded its CPU.

| Scenario | Before | `c5a6064` | `475c788`, without the casts |
|---|---|---|---|
| `peak-faults`: committed; refused | 95.6%; 2.0% | 64.7%; 15.5%, with 6 cores stolen | 95.7%; 0.14% |
| `flooding-account`, the others: committed; p50 | 52%; 550 ms | 8%; 972 ms | 50%; 67 ms |
| `overload`: commits/s | Not run | 7,900 | 56,200 |
| `retry-storm`: committed | Not run | Not run | 83.9% |

On `c5a6064`, no group that avoided a throttled, dead or slow venue was refused. Their p99 was 85, 87 and 69 ms,
with 1.9, 0.7 and 0 cores stolen. `peak` and `doomed-groups` committed 33% and 51% with 11 and 9 cores stolen.

**Overload first collapsed, which the model had not shown.**

1. Clients get 1 ms of each iteration, so submissions queued in the sockets, where admission cannot see them.
2. After 500 ms the client resent them, and each then became a logged abort. It now resends nothing while the
   node is answering earlier requests.
3. Two periodic scans of the long queue took 40% of the leader's profile. Neither touches it now.

The last column gave any lasting client backlog 3 ms per iteration. A retry storm then held goodput at 24,000 to
60,000/s for 2.5 s. So the extra time is now earned per byte, which favours new groups over archive reads. That
last change has not been measured.

**The virtual casts stay.** One pair of `peak` runs cost 51.1 µs a group with them and 52.3 without
(`experiments/ablation/no-casts.patch`), and committed 99.5 and 97.2%. One pair does not prove a gain, but it
gives no support for a removal while the leader's CPU is the limit.
