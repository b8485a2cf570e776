# Admission under overload, slow venues and abusive accounts

Admission first checked only the log delay, venue silence and the session budget. The concurrency
limit and the fair share below were [later replaced](admission-pacing.md).

## Method

Each run is `leglock run` with the checker on one 8-core virtual machine: 10 venues, 3 nodes, 3
shards, a new seed, and 9 s measured (12 s with pauses). Variants alternate on one machine, with a
lever disabled by a temporary patch. No run had a violation.

The plan was 35,000 groups/s, but these machines committed only 96% and 74% of that with no fault.
The comparisons therefore use 12,000 groups/s, 8% of the peak, with the hot throttle scaled to match:

```sh
--rate 12000 --set warmUpSeconds=16 --set cluster.venueCount=10 --set cluster.laneCount=1 \
--set cluster.shardCount=3 --set venues.throttle.hotSessionCount=24 --set venues.throttle.windowLimit=160
```

Two effects are in these figures. The warm-up is short (16 to 20 s), so the JIT compiler is still
busy. And all venues reach their second young collection within 0.4 s of each other, many for 70 to
135 ms. So even plain load commits only 97.9% with the levers and 97.8% without (one run each).

## Each lever

| Lever | Scenario and figure | Without | With |
|---|---|---|---|
| Fair share | `flooding-account`: other accounts committed, % | 37.5, 41.9, 41.1 | 86.7, 94.5, 97.9 |
| Abort throttle, fair share off | `doomed-groups`: other accounts committed, % | 79.6, 80.5, 80.3 | 98.4, 97.9, 98.7 |
| Heartbeat probe and concurrency limit | `slow-venue`: `LEASE_EXPIRED` among its groups | 6,530, 6,600, 6,721 | 686, 690, 814 |
| The same | p99 of the groups that avoid it, ms | 64.5, 59.8, 58.9 | 62.7, 59.9, 59.0 |
| Concurrency limit alone | `slow-venue`: `LEASE_EXPIRED` among its groups | as above | 1,360 |
| Concurrency limit, first version | 84,000/s with ample sessions: commits/s | 1,516, 2,850 | 5,076, 2,463 |
| Concurrency limit | 60,000/s with ample sessions: commits/s | 5,509, 12,850, 5,691 | 10,296, 9,438, 7,342 |
| Pacing (removed) | Overload at 2.9 times capacity: commits/s | 15,019, 14,499 | 15,101, 14,588 |
| Pacing (removed) | At 3 times capacity, thin books: commits/s | 14,378, 13,949, 14,848 | 14,126, 14,338, 14,127 |

Each overload run includes 1 s at 12,000/s. Undisturbed seconds commit about 16,000, which is the
capacity. Bursts of 1 s committed 15,100 to 15,400 each. On a later build without pacing, the other
accounts of `flooding-account` committed 97.9, 98.4 and 97.0%. One run of plain load on that build,
at 6.3 ms per log entry, committed 96.6% and refused 0.5% with `RATE_LIMITED`, which it should not.
Hedged CONFIRMs, which may fill 93% of the admission budget, are the suspected cause.

**Fair share.** The first idea was to limit an account's share of the admissions above half of the
budget. It was not built: the peak load already uses 75%, and a throttled flood has about the same
share of admissions as the largest ordinary account. The share of requests separates them. The
headroom costs total goodput during a flood: 11,700 to 13,300/s, against 13,500 to 15,100.

**Abort throttle.** With fair share on, one noisy pair showed no further gain in commits (88.9%
without, 88.1% with), although doomed groups fell from 7,625 to 2,224. It stays because fair share
does nothing while the doomed groups fit the budget.

**Concurrency limit.** Growing the limit by 10% per lease overshot, and gave 74% of a saturated
venue's throughput in `LinkAdmissionTest`; 1% gives over 90%. That made recovery from a failover
slow (9,200 to 11,200/s in the following seconds, against 11,400 to 12,000 with no lever). The
likely cause was that the target left no time for a slow log. With the log delay added to the
target, recovery matches the runs with no lever. The limit does not prevent a collapse when the
whole machine lacks CPU: refusals, the load generator and the compiler use the same cores, and the
generator itself ran up to 2 s late.

**Pacing was a wrong guess.** An overload spends the budget in one burst per window, which was
expected to exhaust liquidity. A token bucket (`OverloadPacer`, commit 0398843) changed neither
goodput nor `LIQUIDITY_LOCKED` aborts (3,230 to 3,486 with it, 2,622 to 3,793 without, on thin
books). It was on in the other comparisons, and it was not measured at full size.

## Scenarios that got no lever of their own

| Scenario | Result |
|---|---|
| `throttled-venue`, one run | Its groups are refused, and the others have a p99 of 59.8 ms (61.9 with no fault). The venue rejected 395 messages, because a leader learns a new limit only from a heartbeat. |
| `dead-venue`, one run | Its groups are refused. The others have a p99 of 73.9 ms over a run that includes the restart of its JVM, which misses the 10% target. |
| Venue pauses of 100 and 200 ms | Refusals end within 200 ms of the end of the pause, with and without the levers. |
| Coordinator pauses of 31 to 46 ms | About 50 to 170 `OVERLOADED` refusals each, with and without the levers. A sole account got no `RATE_LIMITED`. |
| `retry-storm`, 12,000 groups three times | No throttle reject. Goodput first returns to 90% after 1.1 and 1.2 s with the levers, and 1.4 and 1.7 s without, which misses the 1 s target. The cost of the failover alone was not separated. |

## Reasons for smaller rules of the current design

- New groups overtake the queues, and a queue starts its newest group first. So after a pause or a failover, only the
  groups that arrived during it are late.
- A refusal waits for one round of heartbeats, which proves that no later leader has begun the ID. With too many waiting
  refusals, or while none of the group's venues is verified, it is sent at once and is not `lookedUp`.
