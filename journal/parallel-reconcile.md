# Parallel `reconcile` and `ledger export`

Both ran on one thread and read everything twice. The target was 600,000 outcomes/s in bounded memory.

## `reconcile`

| Problem | Options, compared on paper | Choice |
|---|---|---|
| One venue has over 40% of the events | A thread for each venue, or for each segment | Segments, since each starts with a checkpoint. |
| The sums of the ranges took about 850 MB of heap for a day | Sums for each thread that are merged, or one mapped table with atomic updates | The table (`RangeTable`), at 0.3 bytes of a scratch file for each group. A quiet venue's segment touches a range for each lock, so the sums of a thread have no small bound. |
| The shards had to be read before the ledgers | A second bit set, for the sequence numbers of the ledgers | Both are now read at once. |
| Each group that traded during the first pass differed, and took the slow second one | Skip the sequence numbers of that time, or fix both ends at the start | Fix the ends: read the shards' positions, and then the ledgers' last segments first. Skipping would hide a reused number. |
| The second pass read everything | Record the positions of each range, and the sequence bounds of each segment | It reads only those that differ, and what is new. Without a difference it does not run, and neither does the wait before it. |
| Threads reorder the evidence, on which `recover` decides between two attempts | One thread, or a rank for each source | The rank gives the earlier order. |

The checksum of an execution is now a 64-bit hash of its fields, with no encoding in between. It still omits the sequence number, so the same ranges differ.

## `ledger export`

An outcome becomes 2.3 KB of lines, which must stay in order. A segment becomes about 400 MB, so a thread for each segment would need gigabytes
of buffers. Instead the counting pass runs by segment, and then one thread decodes while up to eight format batches from cached parts of a line.

| Step, 10 million outcomes, 8 cores | Seconds | CPU seconds |
|---|---|---|
| Batches of 4,096, a cache for each buffer, the serial collector, under a profiler | 21.0 | 100 |
| The parallel collector with 256 MB of young generation | 15.9 | 89 |
| One cache, two digits for each division, batches of 2,048 (10.7 million) | 15.6 | 81 |

The last step gained less than expected, and the profile is now flat: formatting takes 46%, the count 19% and decoding 9%.

## Measurements

The setup is that of [incremental-backup.md](incremental-backup.md#measurements). Each figure is one run.

| Command | Outcomes | Conditions | Seconds | CPU seconds |
|---|---|---|---|---|
| Old `reconcile` | 10 million | Load average 60 to 85 | 155 | 70 |
| New | 10 million | Load average 80 | 28.5 | 31 |
| New | 10 and 10.7 million | No trading | 8.1, 8.5 | 32, 42 |
| New | 10.4 million | 10,000 groups/s on the same cores | 22.5 | 41 |
| New | 100.6 million | 10,000 groups/s on the same cores | 62.2 | 198 |
| Old `ledger export`, into `cksum` | 10 million | Load average 60 to 85 | 282 | 162 |
| New, first step | 10 million | Load average 80 | 81 | 84 |
| New | 10.7 million | 10,000 groups/s on the same cores, for the first 20 s | 29.4 | 85 |
| New, with `-Xmx512m` | 101 million | The cluster is stopped | 105.7 | 558 |

The old export and that of the first step have the same CRC and size, 23,278,981,552 bytes. `LedgerExporterTest` compares the lines with those of a JSON library.

During trading, `reconcile` has a fixed cost of the TTL plus 2 s and a second pass over the last segments. The export is bound by the CPU, so it misses the target
on cores that it shares with a trading cluster. Each segment's read lists the ledger's directory, which will show at some ten thousand segments.
