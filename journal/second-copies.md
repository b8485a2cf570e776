# Second copies and the deferral

## Problem

The [repeated RESERVE](hedged-reserve.md), and the [deferral with its second RESERVE, vote and
CONFIRM](hot-venue.md), were chosen in a model with independent delays. On a real session no copy overtakes.

## Real processes

`experiments/second-copies/variants.patch` takes the next variant each second. A 32-core machine, TCP and TLS,
150,000 groups/s for 20 s, audited. Each cell is the percentage committed, and the median p99 of 100 ms steps.

| Books, delays, shards | Everything | No second RESERVE, vote or CONFIRM | Nor the deferral | Nor the repeat |
|---|---|---|---|---|
| Thin, independent, 6 | 94.9, 75 | 92.4, 76 | 91.2, 73 | 89.9, 73 |
| The same, another seed | 97.7, 66 | 95.6, 69 | 93.5, 67 | 92.6, 68 |
| Thin, independent, 3 | 98.4, 63 | 96.7, 66 | 94.6, 63 | 93.3, 66 |
| Thin, ordered, 6 | 96.1, 66 | 95.3, 67 | 92.7, 66 | 91.8, 69 |
| Reference, independent, 6 | 99.95, 64 | 99.95, 63 | 99.95, 64 | 99.37, 66 |
| Reference, ordered, 6 | 99.6, 64 | 91.5, 62 | 97.8, 64 | 99.6, 62 |

An ordered variant sees only 50 episodes, so those rows are noisy. The model gives all variants the same seed:
93.8, 93.7, 91.5 and 91.7% on thin books, and 98.8, 98.8, 98.9 and 99.0% on the reference books.

## Decisions

- **The deferral stays.** We expected to remove it, but it gains 1 to 3 points under both models. It spends
  lease, though: in the model with steal it raised expiries from about 5.5 to 7.7%. Each such expiry now cancels a
  conflict of its book, which gave 6.1%, and changed nothing on thin books.
- **The second RESERVE, vote and CONFIRM go.** They gain 2 points on thin books, but only from independent
  delays. Commit `499c409` has them.
- **A RESERVE is repeated only once a message sent 10 ms later has been answered,** as in TCP's time-based loss
  detection. That needs no adaptive delay, and turns itself off on an ordered session or a stalled venue. In the
  model it halves the repeats at the hot venue, and `peak` goes from 99.99% at p99 54.9 ms to 99.95% at 57.5 ms
  (99.63% at 60.2 ms with none). A threshold of 6 ms gave 56.4 ms, for 8% more messages and more refusals under steal.

## Thin books

The target is 99% of all groups and 90% of those with a leg of 500 lots. No setting reaches both. Simulated,
with 2.5 ms per log entry, and on a fast host (0.4 ms syncs, 0.2 ms hand-offs):

| Variant | All; largest, % | On the fast host |
|---|---|---|
| The product | 97.4; 77 | 99.1; 86 |
| A deferral of 45% of the lease | 97.5; 76 | 99.2; 86 |
| Deferral from a conflict share of 0.001 | 97.4; 77 | 99.0; 87 |
| Waits 5 ms longer | 97.3; 78 | 99.2; 87 |
| Smallest first for 40 ms, in place of 150 | 96.0; 80 | 98.8; 89 |
| Arrival order only | 93.3; 77 | 97.4; 87 |

The top books lack volume, so only a shorter lock helps both figures. The settings are unchanged.
