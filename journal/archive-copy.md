# A new replica votes before it has the archive

## Problem

A replica installed a snapshot only with every outcome that it covers. A spare took 10 s for 10 million outcomes, and so would take an
hour for a day at peak. Meanwhile the next failure stalled the shard. Both lanes read, parsed and appended each page.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where later outcomes go | At their final offsets in a sparse group file. The snapshot has each partition's end. | Only in the log until the copy meets it: 50 GB of log an hour, replayed at each start |
| How the gap is stored | A marker in the index. If that is lost, the zeros are ordinary damage. | In the group file's header: a new format, and a second copy mechanism |
| Who gets a gap | Only a replica with an empty log | Every lagging replica. That was the first plan, and loses data: the install discards unapplied entries, which can be the last copy (`GAP_REPLACES_LOG`). |
| Whether it leads | Last in rank, without serving, until it can hand over | Never: if it has the longest log, the shard stalls for the whole copy (a mutant, seed 79). Only after it has refused a vote: a restarted replica that is behind asks for none. |
| When a former voter goes | A running one when all are complete, a dead one when a majority is | A dead one only when all are complete: four voters with one dead tolerate no failure, which was the problem |

A damaged run now becomes a gap too, so one class indexes both, and its progress survives a restart.

## Results

`experiments/large-archive/copy`, 6 shards, no TLS, one run each. Three nodes, the venues and the load shared the cores. Other work kept
the machine's load at 40 to 110 and shared the disk, so the rates are lower bounds and the commit ratios are noisy. Each ratio includes the node's kill.

| Build | Outcomes | Cores; groups/s | Snapshot installed | Archive complete | Committed |
|---|---|---|---|---|---|
| Before | 10 million | 8 reserved; 20,000 | 9.8 s | 9.8 s, 95 MB/s | 98.9% |
| After | 10 million | 8 reserved; 20,000 | 0.06 s | 9.3 s with the warm-up, 99 MB/s | 99.4% |
| Before | 10 million | 16 shared; 5,000 | 10.6 s | 10.6 s, 84 MB/s | 99.6% |
| After, with pages from 64 KiB and four threads | 10 million | 16 shared; 5,000 | 0.14 s | 20.5 s, 43 MB/s | 98.9% |
| After | 30 million | 16 shared; 5,000 | 0.08 s | 29 s, 91 MB/s | 96.5%; 99.5% during the copy |
| After, and a second node is killed during the copy | 6 million | 16 shared; 2,000 | 0.10 s | 12.8 s | 98.4% |
| After, with a crash and then an old disk during the copy | 6 million | 16 shared; 2,000 | 0.19 s | 34 s with both restarts | 99.5% |

Times count from the node's first HTTP answer. The two runs of 5,000 groups/s at 10 million had the stored groups in their ledgers, which the audit reports as
unsent; it found nothing else. The other five passed. Three replicas of 100 million did not fit the disk.

**The copy is no faster than before on this machine, and is far from the disk's speed.** In one process, without a network or a lane, three shards copied:

| Page | MB/s | CPU of both sides, s/GB | Three `dd` with `oflag=dsync`, MB/s |
|---|---|---|---|
| 256 KiB | 91, 136 | 7.6, 6.2 | 595 |
| 1 MiB | 216, 261 | 5.5, 4.5 | 1,456 |

So the limits are CPU, since each record is verified twice, hashed and sorted, and the five thread switches of each page on busy cores.
The wrong guess was that a page could shrink to 64 KiB whenever its round was 15 ms late: other processes caused the delay, and the rate halved.
Not tried: several pages in flight, copying the runs with the source's key multiplier, and a connection of its own.

## Lookups

A lane read buckets and records itself, and waited for the index's monitor while another thread read. Now it tests only filters. Java cannot
ask whether a read would block, so every match goes to a lookup thread, also the 1% or so of false ones. If the ID may have been appended meanwhile, the lookup repeats.
Its cost at peak was not measured alone.

Still on a lane: the checksum of one outcome for a restarted peer's probe, the check for a diverged archive after a start, a recovery's lookups, and
a page fault on an evicted filter.

## Start time and heap

A start read all summaries to verify each run's checksum: 8.4 GB for a day at peak. Version 4 has a checksum of the footer alone, since each line has its own.

`experiments/large-archive/start`, one node with 6 shards and a cold cache, at a load of about 65:

| A start loads | Outcomes | Listens after, s | Live heap, MiB |
|---|---|---|---|
| 1 MiB of each run | 2 million | 2.5, 2.4, 2.3 | 15, 16, 16 |
| | 60 million | 3.3, 3.9, 3.6 | 17, 15, 15 |
| **Only runs of up to 32 buckets** | 2 million | 2.9, 3.7, 3.2 | 16, 14, 16 |
| | 100 million | 2.8, 3.3, 3.4 | 16, 16, 17 |

Compare within a pair, since the load changed between them. The build that read all summaries was not timed.
