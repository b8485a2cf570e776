# Real storage code in the simulation

## Problem

Two faults lost outcomes on a92b405 after 120,000 clean seeds: one flipped bit in a different shard's archive on
each node, and all coordinators restored from a copy. The simulation could find neither. It replaced the archive
with a list, damaged no synced byte, counted bad disks per node, and never exceeded the tolerance.

## Options for the seam

| Option | Result |
|---|---|
| Add damage to `MemoryArchive` | Tests a model of the repair, not the repair. Not built. |
| Temporary directories | A real file system cannot say what is unsynced. Not built. |
| Own `Disk` and `File` interfaces | The least code, but every storage class changes and can no longer use `Files`. Not built. |
| Wrap Jimfs | It tracks no syncs, and intercepting them needs own provider, path and channel classes anyway. Not built. |
| **A `java.nio` file system provider** | Chosen. Production keeps its JDK calls. The price is the provider's boilerplate. |

Threads needed one interface, `BackgroundExecutor`. The merge loop slept between steps, and now reschedules itself.
`MemoryArchive`, `MemorySegments` and two interfaces went away; the warm-up and the unit tests use the same disk.

The old log model tore writes in 16-byte pieces from the frame's start. Sectors are now aligned and 32 bytes,
the smallest size that keeps a group file's header atomic, as a real sector does.

With the real files and no new faults, 1,000 seeds took 117 s of CPU instead of 106 s (one run each, on a loaded
machine) and found nothing. So the crash handling was sound, and the gap was the faults.

## The oracle beyond the tolerance

Predicting which damage is repairable would repeat the product's logic. So every safety invariant stays on, and a
damaged shard must end in one of two states: serving, with every replica's bytes equal to the history, or stopped
with a cause. Appends are observed by a proxy, because reading the archive back would do the scrubber's work.

## Before the fixes

On the code without repair and rollback detection, with a node discarding its disk on damage at startup as the
server did, 397 of 1,000 seeds failed. All 55 runs that restored every coordinator forgot an outcome, changed one
or reused a sequence number. Within the tolerance, 7 runs broke a safety invariant. 215 of the failures are a
node exiting on damage that it read while running, which that experiment did not follow further.

Both faults remain as mutants. The first needs three shards damaged on three nodes: it took 523 seeds, and the
second 29.

## Found in the first versions of the fixes

2,000 seeds had 31 failures.

| Seeds | Fault | Fix |
|---|---|---|
| 25 | An empty log has applied index 1, which counted as having joined. A shard that crashed before its first election stopped with DATA_LOST. | Compare with that index. |
| 1 | A replica with an old group file waited for outcomes that its peers had only in their logs, while they waited for its probe reply. | It answers probes from its stored log. |
| 1 | A restored shard logged an abort for a submission before any venue had replied. | That abort needs a verified venue. |
| 2 | All logs lost their last milliseconds. The new leader aborted a group that had executed, since no watermark had followed. | A logon lists the undecided groups, and a venue that executed one stops the shard. Then 0 of 508 such runs did it. |
| 1 | The same loss, of only the OUTCOME: the group read PENDING again. | A venue sees the same after an ordinary restart. It occurred in 3 of those 508 runs. Making the script wait for a watermark only hid it. A group that was open at a cold start now reads UNKNOWN until it has an outcome. |
| 1 | One fetched page filled 32 index batches of a few keys, which stops a node. | Larger simulated batches only hid it. The lane now waits for the disk. |

A replica that waits for outcomes reports its whole log, not just its snapshot. Reporting less would let its peers
go on when its uncommitted tail is the longest, but would lose committed entries if a second disk were old. That
case stalled the shard in 1 of the next 20,000 seeds (3482 at 674bfc1). So the reply also gives its commit position,
up to which the peers apply their own logs without a leader, and can then supply the outcomes.
