# The archive's sync before a reply

A reply waits until the replica's archive has synced its outcome ([why](bugs/zeroed-log-tails-lose-abort.md)). That wait was in no stage, and
was [9 to 11 ms](where-the-time-goes.md) of a group at peak, although a sync takes about 1 ms. All shards of a node queued their syncs on one thread, and a lane
learned of the result from a 1 ms poll.

## What a sync costs

A C program with six threads wrote 7.5 KB every 2.5 ms, in five ways in turn, beside threads that wrote as a log does. Other work shared the disk,
and the five ways shared its journal, so read only the order. Cells are mean ms.

| Write | Beside 6 logs | Beside 58, as on one machine |
|---|---|---|
| Append, `fdatasync`, then the header, as the archive does | 0.87 | 2.2 |
| The same with no header | 0.84 | 2.7 |
| Over zeros that were written ahead, with and without the header | 0.60, 0.55 | 2.4, 1.7 |
| Direct I/O over zeros, as the log does | 0.52 | 1.1 |

## Options

| Option | Result |
|---|---|
| **A writer thread for each shard, up to eight, which wakes the lane** | Chosen: see below |
| Zeros ahead of the records | At most 0.3 ms, for twice the writes and a file whose length no longer ends its records. Not built. |
| Direct I/O | At most 1 ms on a busy disk, but the outcome stream reads the newest records from the page cache. Not built. |
| A small marker file with the outcome count | It would detect the loss, but `recover` could not restore a lost abort. Rejected. |
| A second copy of each log entry, written during its replication | No wait at all, for twice the leader's log syncs and a new repair rule. It would [not keep the guarantee](leader-cache-misses.md#the-archives-sync). |

`peak` for 10 s on one 32-core machine, alternately, with the first batch leader. The host was noisy and its disk slow: a venue's sync stage took 4 to 8 ms. Every run passed its audit.

| Pair | One writer: the stage's mean; committed; p50; cores of steal | A writer for each shard |
|---|---|---|
| 1 | 48.6 ms; 63%; 147 ms; 4.2 | 10.0 ms; 58%; 107 ms; 4.3 |
| 2 | 39.5 ms; 54%; 138 ms; 4.4 | 5.5 ms; 78%; 76 ms; 1.0 |
| 3 | Nothing committed; 17.1 | 5.2 ms; 78%; 72 ms; 0.6 |

Only the first pair had equal steal. The stage now takes about as long as a log entry on the same disk (8.3, 5.0 and 4.8 ms), so what remains is the disk.

The appender also reuses the buffer of its last written chunk. Before, each sync freed its buffers and copied the chunk.
