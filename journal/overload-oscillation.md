# The start rate oscillated under overload

## Problem

At 300,000 groups/s on three coordinator machines, 36 to 43% of the groups locked liquidity and then missed their lease.
The timeline showed a cycle of about 270 ms. The leaders started 370,000 groups/s at a hot venue whose engine serves about
200,000, until every answer was late. Then they started none, the queue drained, and the next burst began.

`StartRateLimit` should have prevented that, and had two faults:

1. **It counted unused tokens as starts,** so that low demand would not lower the limit. While a venue is late, another check
   stops every start. The limit took that for low demand, and regained in each stop what it had lost in the burst.
2. **Its gain was too high.** Its test assumed that a start shows in the venue's delay after 15 ms. A log entry and a round trip
   take 30 to 40 ms on separate machines.

## Options

Each column is one audited run at 300,000 groups/s, which changed the variant every 2 to 6 s. Cells are percent committed, and
percent that missed the lease. Compare only within a column: steal moved by up to 4 cores within a run.
`experiments/overload/variants.patch` has all but the last three rows.

| Variant | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before | 25; 43 | 37; 38 | 30; 40 | 40; 39 | | 46; 38 | 37; 38 | |
| Shorter waits for liquidity | 26; 42 | | | | | | | |
| Half the target delay at leaders | 28; 38 | | | | | | | |
| A longer one | 23; 44 | | | | | | | |
| Half the target delay at venues | 20; 40 | | | | | | | |
| A second signal: over 10% of leases expire | 48; 9 | 47; 14 | | | | | | |
| 5% above a slowly rising baseline | | 43; 11 | 38; 14 | | | | | |
| The same, averaged over 20 ms and not 100 | | | 37; 28 | | | | | |
| The votes' round trip above a baseline | | 40; 24 | | | | | | |
| Half the gain | | | | 35; 37 | | | | |
| No credit for unused tokens after congestion | | | | 46; 24 | | | | |
| No credit, and a lower gain | | | | 55; 20 | 54; 13 | 56; 22 | | |
| That, and the second signal | | | | 55; 11 | 55; 8 | | | |
| A lower gain, and unused tokens hold the limit | | | | | | 44; 35 | | |
| **No credit and a lower gain, once the delay is often over its target** | | | | | | | **54; 19** | **71; 16** |
| That, for 1 s after the last congestion and not 300 ms | | | | | | | | 59; 21 |
| For 1 s, with the second signal; with a lower target | | | | | | | | 64; 14 and 71; 13 |

- **A second signal was our first guess, and it worked,** which hid the cause for three runs. It still wastes fewer locks.
  But it commits no more, and a distant venue misses leases at any load, so it needs a baseline.
- **Reacting to every congestion costs commits after a pause.** At peak, with the hot venue paused for 70 ms and a node for 50 ms
  every 1.3 s, it committed 75.7% against 79.7%. With the condition "often", that was 83.0% against 83.6%.
- **The cycle is not gone.** One run of the adopted code committed 54% with 28% expired, in cycles of about 450 ms. An abort costs the
  engine more than a commit, and retrying the RESERVEs that wait for liquidity takes a fifth of its time, so a small overshoot grows.
- **Serving the smallest order first after an 8 ms wait** gained 1.6 points in the model, and 0 and 4 in two real runs at peak. The
  largest orders of the busiest book fell from 12 to 3% in the model, so it was not adopted.
- **Removing the deferral,** which [had looked like a gain](packet-rate.md), lost 1.7 points in the model and 1.8 in a real run. It stays.
