# Where the lease starts

## The problem

The lease ran from a group's first RESERVE, when no lock existed yet. A venue 25 ms away never traded, and every slow
outbound message used up lease that no lock had used. In the skeleton, a lease from the lock's start gained 5 ms.

## Who computes the bound

| Option | Verdict |
|---|---|
| The vote carries the venue's own time, and the leader keeps an offset for each venue | Rejected on paper. The leader is the bottleneck. It would need the venue's incarnation in each vote, and would apply a later sample to an earlier lock, which is unsafe if the venue's clock stopped in between. |
| The RESERVE carries the leader's time, and the venue reports the start on that clock | Chosen. A venue's restart forgets the sample by itself, samples only bound later locks, and the leader takes one minimum for each vote. It also replaced `TransitTimer`, a second estimate of the same offset. |

The stated minimum delay goes into the RESERVE's time, not onto the vote. Added to the vote, a raised value would
apply to samples from the shorter route. The TTL goes into the vote, so a change needs no agreement on when it applies.
RESERVE grew by 8 bytes and VOTE by 10. The Spin model is unchanged, because its lease timer may fire at any time.

A forward jump of the venue's monotonic clock looks exactly like a slower way out with a faster way back. So the rule assumes
that there is none, and the simulator, which injects them, reports them. Random simulation did not catch the removal of that report in
1,200 seeds, so a unit test has it.

## What each change gains

Committed share. Real: 1,000 groups/s for 12 s, 8 venues, 8 quiet cores. Simulated: `LeaseCurve`, 2,000 groups/s
for 8 s, and 20,000 for the reference. `experiments/lease/variants.patch` has the switches. None of the 32 real runs had a violation.

| Case | Variant | Real | Simulated |
|---|---|---|---|
| Reference delays, groups of the venue at 8 ms (simulated: all) | From the first RESERVE | 99.71, 99.85 | 99.89 |
| | **From the lock** | 99.93, 99.89, 99.93 | 99.95 |
| | From the lock, no second copies | 99.71, 99.71 | 99.73 |
| Reference delays, other groups | From the first RESERVE | 99.95, 99.91 | |
| | **From the lock** | 99.98, 100, 99.98 | |
| | From the lock, no second copies | 99.77, 99.83 | |
| 20 ms, no minimum | From the first RESERVE | 95.4 | 99.94 |
| | **From the lock** | 98.5 | 99.94 |
| 20 ms, minimum 19 | No stagger | 94.1 | 99.97 |
| | **Leases end together** | 100 | 100 |
| 28 ms, minimum 27 | No stagger | 2.7 | 3.1 |
| | Votes arrive together | 99.78 | 99.86 |
| | **Leases end together** | 99.96, 100, 100 | 100 |
| 35 ms, minimum 34 | Votes arrive together | 92.9 | |
| | **Leases end together** | 99.71 | 100 |
| 40 ms, minimum 39 | Votes arrive together | | 87.0 |
| | **Leases end together** | 81.2 | 99.97 |
| 40 ms, TTL 120 | No stagger | 0 | 0 |
| | **Staggered** | 100, 100, 100 | 100 |

[The docs](../docs/distant-venues.md#the-limit) have the other runs. The gain at full size was not measured by itself.
Three earlier runs at 28 ms, under a load average of 40, committed 57, 26 and (with no stagger) 24% of that venue's groups, and 55 to 80% of the others.

## Wrong guesses

- **Votes should arrive together.** That leaves a near vote only the distant venue's slack, and the near delays have a long tail. The near
  RESERVE should leave just late enough not to shorten the lease. Only under a long TTL is that later than the votes allow.
- **Staggering is free.** At 10 ms it gained nothing and added 1 to 2 ms in simulated time, so it starts at a round trip of half a lease.
- **The new lease replaces second copies.** They still gain 0.2 points, more than the lease does.
- **Wait two leases for the first vote,** as the skeleton does. It could help only if every lock starts late, and it doubles the time for which
  a dead venue holds budget. It was dropped without a measurement.
- **The simulator's `minMs` is a minimum.** The first real run under the new `LATE_DECISION` rule had 2 violations in 11,198 commits, by 0.3 and
  0.6 ms. Ticks round a delay down by up to 1.5 ticks, so the stated 26.5 ms was false, and one fast RESERVE moves the bound for a second. A round trip
  disproves a value only if both directions are fast. The injector now keeps a stated minimum. On a real route, only the operator can.
- **A disproof should be permanent.** In 5 of 6,000 simulated runs, a distant venue never traded again under one leader. Two of them had a faulty clock,
  which measures too short a round trip. The others had none: a reply to an earlier leader's logon has that leader's time. Such a reply is now ignored,
  and a disproof lasts 2 s and doubles each time.

## The checker on real processes

`distant-venue-faults.yaml` with 4 venues at 400 groups/s, one run each, on an overloaded host that put many decisions at the end of their lease:

| Build | Decisions checked | `LATE_DECISION` |
|---|---|---|
| The product | 4,636 | 0 |
| The leader adds 5 ms to each lease | 7,979 | 88 |
| The venue keeps its sample across a clock step | 7,676 | 4 |

## Left

Within about 3 ms of the limit, a few timely answers keep a venue admitted: at 25 ms with no minimum, 63% of its groups were refused, 32% expired
and 5% committed. Refusing on the median round trip would close that band, but would also refuse everything on starved hosts.
