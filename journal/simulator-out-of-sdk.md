# Moving the simulator out of the SDK

## Problem

Storage paced syncs for the benchmark's forty venues on one disk. The SDK had a tick, the runtime parsed injected
latency, and the launcher chose a heap from simulated demand. No setting gave a real venue the benchmark's threads.

## Sync pacing

An earlier study of commit `8d38d42` measured `vote_fsync` at 2.8 ms with pacing and 1.2 ms without, for seven venues
on one disk. `SyncPacer` is now the simulator's, and runs only in a cluster on loopback, where
[it pays](sync-pacing.md). This change was not timed alone.

## Settings

A stored config's hash covers its YAML, so the keys stay. `VenueConfig` parses `throttle`, `clock` and the new
`highLoad`, and carries `latency` and `books` as maps.

| Option | Result |
|---|---|
| Pass every unknown key to the venue | Rejected: a misspelled `throttle` would be ignored. |
| Validate the two maps only in the venue | Rejected: a bad value would be logged first, and then reach every simulator. |
| The simulator registers a validator as a service | Chosen. Commands still name a bad field. A coordinator without the simulator's JAR file no longer checks those two maps. |
| Move the skewable clock too | Rejected: a chaos run could no longer step the clock of another SDK venue. |

## Delay lines

A busy venue's socket thread decoded each delayed message twice and encoded it twice. It now decodes a request once,
to validate it, and copies answers as bytes. Each delay is interpolated between two of 1,000 quantiles, in place of
a Gaussian variate and an exponential. The lowest 0.1% of delays all get the first quantile.

Profiles from a loaded host: one run each, side by side, `peak.yaml` with four venues at 20,000 groups/s for 5 s and
`highLoad` on V00. Both audits passed. The two changes were not measured apart, and the CPU difference is no larger
than the spread between one run's 2 s samples.

| | Before | After |
|---|---|---|
| V00's socket thread, user CPU per group | 8.9 µs | 7.6 µs |
| `vote_injected`, mean / p99 | 16.57 / 36.3 ms | 16.57 / 35.9 ms |
| Committed | 99.97% | 99.97% |
| Latency, p50 / p99 | 31.0 / 54.4 ms | 30.9 / 54.3 ms |

Requests had no view yet in these runs, so each was still encoded once on entering the line.
