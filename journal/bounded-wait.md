# The wait of a group in a lasting overload

## Problem

Under overload, p99 was 0.5 to 1 s, and all of it was the admission queue. A queue counted as overloaded only until it was empty once. Each peak of the rate limit
emptied it, so it took another second's backlog, and the next peak started those groups late. In a lasting overload such a group only takes the capacity of a newer one.

## Options

`TimedRun`, 5 s after 4 s of warm-up. Cells are percent committed; p99 in ms. `slow-hosts` has seeds 1, 2 and 3, or only the first. It is not overloaded on average, so its backlogs should wait.

| Longest wait; the overload ends after no refusal for | Leader at 150% | Hot venue at 150% | Throttle at 150% | `slow-hosts`, percent committed |
|---|---|---|---|---|
| Before | 59.7; 591 | 66.6; 348 | 66.6; 218 | 86.1, 76.2, 90.1 |
| 25 ms; 500 ms, where only a full queue's refusals count | 60.7; 105 | 66.3; 74 | 67.8; 546 | 84.7 |
| 25 ms; 500 ms, where a late venue's refusals count too | 60.6; 101 | 65.9; 70 | 66.4; 69 | 80.4 |
| 25 ms; 200 ms | 60.6; 101 | 65.9; 70 | 66.4; 69 | 81.9 |
| 25 ms; 100 ms | 60.8; 107 | 65.9; 70 | 66.4; 69 | 77.8 |
| 25 ms; 40 ms | 60.8; 107 | | 67.7; 522 | 83.3, 85.7, 90.5 |
| 60 ms; 100 ms | 61.2; 111 | | 66.6; 73 | 83.2, 80.9, 89.9 |

With 25 and 500 ms, a leader at 400% went from a p99 of 888 ms to 94. `common-timer` (99.87%) and a failover at 85% of the capacity (98.01%) did not change, since neither has a backlog for a second.

## Decision

50 ms and 100 ms. A short wait with a long memory sustains itself: each stall of a slow host then refuses groups, which prolongs the overload. A wait of a whole lock TTL outlasts most stalls.

**What remains:** the first second of an overload still queues, and so does that of each new leader. A measured period of 2 s, early in an overload, had a p99 of 387 ms.
