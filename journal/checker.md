# Checker

## Problem

Ten minutes at peak leave 90 million groups in 40 ledgers and several histories. Every rule needs all
records of one group together. The audit must use bounded memory, about 12 GB of temporary disk and
less time than the run. On many hosts there is no shared disk.

## The join

Only the last option was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Export JSON Lines, then sort | An exported line measures 274 bytes, and there would be 720 million: about 200 GB |
| Merge the inputs by time, in a sliding window | Needs no disk, but misses a second reservation or a changed outcome that comes minutes later |
| Join on a 64-bit hash of the ID | Smaller, but about one run in 5,000 would report a false violation, and an example could not name a group that nobody sent |
| Hash partitions of exact keys | Chosen. The same partitioner routes records to checker processes. |

Records do not refer to each other, so a binary history is partitioned without being decoded. A
lock's RESERVED event shares a record with the next event. Ledger segments are read in parallel,
since the hot venue alone takes part in 95% of the groups.

The partitions take about 218 bytes for each group (we had estimated 182), which is more than the
disk limit. The store does not predict a pass count. At the limit it discards a 32nd of the key
space, and a later pass collects that again. For 90 million groups the first pass kept 20 of 32
slices (11.5 GB) and the second took the other 12 (6.4 GB).

## Measurements

Synthetic input from `experiments/checker-scale`, JDK 17, 32 cores shared with other work.

| Groups | Heap | Load average | Wall time | User CPU | System CPU |
|---|---|---|---|---|---|
| 4.5 million | default | 65 | 10.2, 9.0, 8.3 s | 86, 94, 76 s | 44, 19, 18 s |
| 4.5 million | 4 GiB | 65 | 7.2, 7.5, 7.6 s | 84, 87, 95 s | 12, 10, 12 s |
| 90 million | 4 GiB | 33 | 101 s | 1,369 s | 203 s |

The first two rows ran alternately. The smaller heap is faster. In one logged run G1 grew the default
heap to 16 GB, so page faults are the likely cost. The profile is flat, with varint decoding first.
At 17 microseconds of CPU for each group the audit takes a sixth of the run, so we stopped there.

## Faults have four timestamps

The first design had a start and an end. But injection takes time, and the two uses need opposite
errors. P3 must grant every moment in which the fault may have acted. P5 may accuse only in moments
in which it certainly did. On a CPU-starved machine one kill took 790 ms to confirm.

## Failover time

"The first commit after the fault" is nearly zero, because answers in flight still arrive. "The
longest gap between commits" is noise at low rates. We take, for each shard, the first commit of a
group that was reserved after the fault, since only a working leader can produce one.

## What real runs showed

- A 7 s latency spike flattened the linear latency plot, so that axis is logarithmic.
- Deleting one EXECUTED line from a real export of 16,287 lines is reported as `PARTIAL_EXECUTION`.
- On a CPU-starved cluster the audit reported two groups whose locks stayed in doubt for 4 s with no
  fault to excuse them. Of 58 ballots in that run, 25 were preempted. Starvation is not a recorded
  fault, and we kept it that way.

## Histories that passed and should not have

The first rules judged only answers that came after a reported outcome, and trusted their input to be
whole. Planted histories showed the gap: PENDING then NOT_FOUND, PENDING 9 s after execution, a
committed ID refused, a venue's ledger left out, and a leg locked for ever all exited with 0.

| Question | Options | Choice |
|---|---|---|
| How is a truncated export detected? | A trailer line breaks readers that expect one line for each leg, and its absence looks like a ledger from another tool. Line numbers miss a cut tail. | The first line of each venue declares every ledger's size, at the cost of a second pass in the export. |
| And a ledger from another source? | "Every venue of a started group has an event" is false, because RELEASE can overtake RESERVE. | Only a ledger that is empty or ends over 2 s early counts. |
| How is a replaced disk audited? | Adding its events reports every replayed execution as a duplicate. Merging without duplicates hides an execution that the new disk never regained. | Both the merged and the current view must pass. |
| How long may a restart excuse a lock? | Until `/ready`, so that a slow recovery excuses itself. Until the launch, which no JVM meets. | Until `/ready`, but at most 10 s after the launch. |

## Repeating the scale measurement

| Synthetic run at 150,000 groups/s | Input | Time | Peak temporary disk |
|---|---|---|---|
| 30 s: 4.5 million groups, three audits | 0.9 GB | 7.2 to 7.6 s | |
| 10 min: 90 million groups, 227 million locks, one audit | 17.7 GB | 101 s, in two passes | 12 GB |

Measured with JDK 17 and a 4 GiB heap on a 32-core AMD EPYC virtual machine that also ran other
work (load average 65 for the first row, 33 for the second), with the input in the page cache. The
long audit peaked at 4.4 GiB resident. To repeat it, with `LIB` the `lib` directory of a distribution:

```sh
java -cp "$LIB/*:$LIB/testing/*" experiments/checker-scale/GenerateRun.java big 90000000
LEGLOCK_OPTIONS=-Xmx4g ./leglock check --dir big --history big/history
```

## The exact conditions

An audit with no violation still does not pass if its input cannot show the whole run. The report's
`incomplete` field lists the reasons:

- A lock is still open under a fault that never ended, so another leg may have executed alone.
- A ledger has fewer lines than its export declared.
- A ledger is empty, or ends over 2 s before a group with a leg there was reserved at another venue
  with no rejection and no fault.

`check --dir` also stops if a venue's ledger directory or its first segment is missing.

For the three routes of a [lock deadline](../docs/checker.md#lock-deadlines):

For a group on one venue, the first two are replaced by the shard or the
[witness](../docs/protocol.md#groups-on-one-venue), and by both if the venue has restarted. Without `--dir`, the
checker assumes that the cluster has more than one venue.

The checker applies these definitions:

- A venue that has restarted always needs the shard.
- A shard is reachable if it has a connected majority. A restarted replica counts only after contact with
  [enough others](../docs/replication.md#restarts).
- A lock on an old disk is timed from the venue's return.
