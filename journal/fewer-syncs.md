# Fewer syncs on a shared disk

## Problem

A group waits for five syncs in series, and 58 logs keep the one disk near saturation
([roofline](roofline.md)). When quiet venues synced every 2 ms in place of 4, which should have saved
each vote 1 ms, p50 rose from 42.2 to 48.5 ms. So a sync that no group waits for delays every group.

## Changes

1. **The follower that a quorum did not need gets its next entries 5 ms later,** in one append. No
   follower is chosen: the one whose acknowledgement arrives after the commit is spare. If the other
   stalls, one entry is up to 5 ms late, and then the roles swap.
2. **A follower syncs on its own thread,** which saves two wake-ups in each round.
3. **A quiet venue waits four sync times between syncs, up to 8 ms.** It was five, up to 4 ms.

## Each change's own gain

`peak.yaml` on 32 vCPUs, by the method of [`experiments/ablation`](../experiments/ablation/README.md):
two audited runs in opposite orders, with seven turns of each variant in each. The last three rows
are older changes that had no figure of their own.

| Removed from the product | p50, ms | p99, ms | Coordinator cores |
|---|---|---|---|
| Nothing | 38.5, 37.0 | 60.5, 58.0 | 9.08, 9.07 |
| 1. Batches for the spare follower | 39.2, 38.8 | 61.0, 59.9 | 9.46, 9.44 |
| 2. The follower's own sync | 40.1, 38.0 | 62.1, 59.2 | 9.40, 9.48 |
| 3. The longer interval | 40.0, 38.5 | 61.9, 59.8 | 8.82, 8.75 |
| Avoiding the [disk's interrupt CPU](disk-interrupts.md) | 41.8, 39.1 | 72.8, 65.5 | 8.93, 9.00 |
| All four | 48.0, 41.8 | 82.2, 67.2 | 8.93, 9.60 |
| Virtual casts in place of `instanceof` | 38.8, 38.8 | 60.0, 60.2 | 8.98, 9.02 |
| UUIDs hashed as bits | 39.2, 38.0 | 60.8, 59.0 | 9.13, 9.33 |
| The ring in `SequenceMap` | 39.2, 36.8 | 60.5, 57.8 | 9.10, 9.23 |

Differences under about 1 ms or 0.1 cores are noise. The casts show no gain in CPU.

## What went wrong

Change 2 broke a promise that its tests could not see. A follower that blocks in a sync answers no
heartbeat, so a stall of a shared disk for 175 ms made every leader step down. The test of a 2 s stall
still passed, because the simulated log never blocked. Two reviews found it by reading; the
[dependency review](dependency-review.md) has the fix.

## Rejected

| Idea | Result, one run each |
|---|---|
| At least 2 ms between log entries | p50 42.8 ms against 42.2 |
| Five sync times, up to 8 ms | p50 41.0 against 40.1 with four. On a busy host, 90% committed against 96%. |
| A fixed 6 ms between a venue's syncs | p50 38.6 against 40.1, but a venue with a fast disk of its own would wait for nothing. |
| One log for a node's six lanes | Not built. By calculation it saves 4,500 of 18,000 syncs a second, but each entry first waits for another lane's sync, which leaves about 1.5 ms. Change 1 gains nearly that, with no new disk format. |
