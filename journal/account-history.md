# One account's history, and bulk reads of the feed

## Problem

A read of one account scanned every outcome after its cursor, 16,384 for each page. 102 outcomes took 2.1 to 2.8 s among 10 million, and 23 s among
100 million. `feed` of all accounts printed 83,500 outcomes/s: it read one round of pages, discarded the last of them, and then formatted on one thread.

## The index

Only the last row was built. The other figures are arithmetic.

| Option | Bytes for each outcome | |
|---|---|---|
| The lane adds an account key to the ID index | 18 | Work on the lanes, twice the filters to keep cached, and stored runs lack the keys |
| An entry for each outcome, by a hash of the account | 18 | The busiest account has 12% of the entries, all in one bucket |
| Runs sorted by account and offset | 16 | A second run format with a binary search, and five times the merge work |
| A tree of bitmaps | Up to 3 times the next row | Each small run repeats the upper levels |
| **A bitmap of blocks for each account and window** | 3.3, measured | The run format, the merges and the checks are unchanged. A read parses 256 records for each outcome, and never more than a scan. |

The index only lets `FeedScan` skip, so the scan remains the one path. It covers a prefix of the synced records. What follows, up to 4 MB of each partition, is scanned.
So it needs nothing from the lanes, from the transfer to a new replica, or from a repair.

Indexing 100 million stored outcomes took 109 s, and 33 s of the merge thread's CPU, which includes the merges and the scrub. That is 0.33 µs an outcome, or 5% of a core
at 150,000 groups/s. It left 4 runs in each shard, and the heap held 28 MB. A start verifies the runs' summaries, 0.4 bytes an outcome beside the ID index's 2.4.
Opening them lazily was rejected: after a restore of an older group file, a stale run must be deleted before that file grows again.

Three things would have given wrong answers or no gain:

- A page's bookmarks serve the next reader of any account, so one that has skipped past the page's end must not be saved.
- `FirstReleaseOutcomes` compares the ends of two first pages. So the page at position 0 never uses the index, which costs one round trip.
- Readers at nearby positions shared pages at the gateway, and then advanced together. A reader of one account would have kept the pace of a reader of all.

## Measurements

`experiments/large-archive/measure_reads.py`, with TLS. The cluster, the load and the reader share 8 virtual cores. The other cores had a load average of 35 to 80, and used the
same disk, so the runs differ by more than some changes do. 10 million outcomes have three replicas, and 100 million have one. The old and new builds did not alternate, each row is
one run, and the trading was not audited. Every read of the history returned the expected number of outcomes.

Medians in ms, for 102 outcomes:

| Build | Stored | Groups/s | Java pages | Stream | HTTP | FIX | Java, evicted files |
|---|---|---|---|---|---|---|---|
| Before, single reads | 10 million | 0 | 2,146 | | 2,790 | | 1,743 |
| Before, a single read on the loaded cores | 100 million | 0 | | | 23,320 | | |
| Index, on the loaded cores | 10 million | 0 | 58 | 20 | 52 | 141 | 84 |
| Index; a drop copy starts at its Logon, not at a timer of 100 ms | 10 million | 5,000 | 122 | 62 | 120 | 167 | 186 |
| No sync for a page that one has covered; an indexed page goes to the leader at once | 10 million | 5,000 | 58 | 42 | 72 | 95 | 134 |
| The same | 100 million | 5,000 | 75 | 39 | 97 | 96 | 866 |
| The same, again | 100 million | 5,000 | 76 | 30 | 67 | 86 | 188 |

In the last three rows the very first read took 142, 550 and 232 ms, and the slowest later one 235 ms. The command line takes 1.9 to 2.4 s, as does `trade-date list`: that is its start.
The first run at 100 million committed only 74 to 95% in its first 35 s, starting before any read, and 96% in all. The cause was not found; another process was writing 13 GB at about that time.
The other runs committed 99.8% or more.

Outcomes/s of `feed` into a pipe, with its start:

| Change | Stored | Groups/s | `feed` | `trade-date export` |
|---|---|---|---|---|
| Before | 10 million | 0 | 83,500 | Not measured |
| A page open at each shard, and four threads that format; on the loaded cores | 10 million | 0 | 224,000 | |
| Six threads that decode one outcome at a time, and encoded field names; on the loaded cores, into `/dev/null` | 10 million | 0 | 435,000 | |
| Faster decimals and cached names | 10 million | 5,000 | 285,000 | 298,000, partly after the load |
| No sync for a page that one has covered | 10 million | 0 | 480,000; 320,000 while the nodes still compiled | 364,000 |
| Eight threads, a young generation of 384 MB, the digest on its own thread | 10 million | 5,000 | 353,000; 374,000 from evicted files | 366,000, partly after the load |
| The same, the first 45 s | 100 million | 5,000 | 471,000; 478,000 from evicted files | |
| The same, the first 40 s | 100 million | 0 | 581,000 | |

## Wrong guesses

- The pages seemed to be the limit. A warm node needs about 1 µs for each outcome with its gateway, and the command 7 µs, for 870 bytes of JSON.
- With whole pages decoded into lists, the collector took a quarter of the command's CPU, on one thread.
- Encoded field names and `BigDecimal.toString` gained too little to see among the noise.

## What stands in the way of 600,000/s

- Formatting needs over 4 cores at that rate. Its profile is flat: Jackson's calls, `BigDecimal`, dates and allocation. A formatter of stored bytes would be a second copy of the JSON format, and was not built.
- One thread writes, at 1.1 µs an outcome into a pipe and 1.0 µs into a file. An export at that rate also needs 520 MB/s from the disk.
- From evicted files, a node's one reader thread waits for up to two reads for each outcome of a history.
- A token with over 1,024 accounts scans every outcome.
