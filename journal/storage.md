# Storage

## How to sync a log

Forty venues and six coordinator lanes share one disk in a one-machine run. A small C program
appended 600 bytes per sync, for 1.5 s per cell, on ext4 on an otherwise idle virtual machine. The
46-writer cells show both of two runs.

| | 1 writer: syncs/s, CPU per sync | 46 writers: syncs/s | p50 ms | CPU per sync, µs |
|---|---|---|---|---|
| Append, `fdatasync` | 3,020, 138 µs | 11,821 / 11,614 | 3.5 / 3.6 | 282 / 279 |
| Zero-filled, `fdatasync` | 4,605, 87 µs | 15,132 / 15,801 | 2.8 / 2.5 | 295 / 307 |
| Append, `O_DIRECT` and `O_DSYNC` | 4,265, 95 µs | 17,160 / 15,158 | 2.3 / 2.6 | 218 / 236 |
| **Zero-filled, `O_DIRECT` and `O_DSYNC`** | 5,184, 72 µs | 17,503 / 17,095 | 2.3 / 2.4 | 209 / 213 |

The last one won or tied every column. Zeros double the bytes written, and the disk wrote 662 MB/s, so large
frames carry none and deleted segments are recycled. Even so, saturating the disk costs 3.6 cores.
The larger gain was to sync less often: see [sync pacing](sync-pacing.md).

Padding each frame to 4 KiB would avoid rewriting synced bytes, but a quiet venue syncs under 100
bytes at a time and keeps its ledger forever. So frames are packed.

## How to index outcomes

Each group costs three appends and one lookup, which is nearly always a miss. The whole coordinator
aims at 13 µs of CPU per group. Three designs were built:

1. **One RocksDB put per group**, keyed by ID, with a 16-bit Bloom filter and no write-ahead log.
2. **A group file and a RocksDB index** (commit `caa6dc5`, whose `ArchiveBenchmark` also has design
   1). Sorted batches of hash-to-offset entries were ingested as table files, with a column family
   per shard, a merge operator for collisions, and universal compaction six runs at a time.
3. **The same group file and our own sorted runs**, which is the product.

`ArchiveBenchmark`, 6 shards, JDK 17, an 8-core AMD EPYC virtual machine on a shared host. Designs 2
and 3 ran alternately three times with 30 million groups; the cells are ranges. Design 1 ran once,
with 10 million, on a 32-core machine that other jobs were using. Times are CPU µs per group.

| | Append, caller | Other threads, GC and JIT included | Miss | Recent hit | 3 appends + 1 miss | Bytes |
|---|---|---|---|---|---|---|
| 1. Put per group | 6.4 | 2.8 | 8.1 | 8.2 | 36 | 103 |
| 2. RocksDB index | 0.75 to 0.82 | 2.7 to 2.8 | 3.4 to 3.5 | 5.9 to 6.1 | 13.8 to 14.5 | 93 |
| 3. Sorted runs | 0.52 to 0.61 | 1.1 to 1.4 | 1.2 to 1.3 | 3.4 to 3.8 | 6.1 to 7.3 | 88 |

The wrong guess was that ingestion would make RocksDB cheap enough, near 1.5 µs an append and 2 a
miss. At 10 million groups, before any compaction, it nearly was: 2.2 and 2.1. At 120 million, on
the shared machine, it was 3.5 and 4.8, more than the whole budget.

Uniform 8-byte keys that are never updated need little of what RocksDB does. Arithmetic replaces its
index blocks, a miss is one cache line per run, and a merge compares longs. The risk of our own
format is small because the index is derived data: a run that fails its checks on opening is rebuilt
from the group file. It also removed the only native storage library.

In a profile of design 3, the largest item is the probe of the in-memory hash table (8 MiB a shard),
then the filters, then hashing the ID, which happens once per lookup and once per append. Huge pages
and passing the hash along are untried.

## Cost of the archive for each group

From `ArchiveBenchmark DIRECTORY 15000000` in the module's tests: 6 shards, reference-shaped groups,
`-Xmx1g -XX:+UseSerialGC`, JDK 17, a 32-vCPU AMD EPYC virtual machine, three runs.

| Per group | |
|---|---|
| Append, on the actor's thread | 0.28 to 0.35 µs of CPU |
| All other threads, GC and JIT included | 0.47 to 0.51 µs |
| Lookup of a new ID | 0.49 to 0.54 µs |
| Lookup of a recent ID | 2.6 to 3.0 µs |
| Disk, fills and index included | 89 to 91 bytes |

The benchmark's records have no provenance or feed keys. Those add 14 bytes and the token's name, and a
trade date adds 3.

[Performance](../docs/performance.md#memory-and-disk) has a node's memory and disk use, and its speed with 300 million
outcomes.

## Reasons for smaller rules

- A failed sync is never retried, because the kernel may have dropped the data.
- A frame's marker depends on its segment and offset, so zeros and the frames of a recycled file are never valid.
- A frame is written only after the previous one is synced, and a segment only after the previous one's end frame. That
  is why a marker or segment after an invalid frame proves corruption. An empty frame follows the last records after an idle
  second and on closing, so that they get this protection too.
- A record has the same bytes and offset on every replica, so repair can overwrite single records. The checksum's salt
  leaves the varint's last byte unchanged, so offsets do not depend on it.
- A lookup compares the ID of every candidate, so equal hashes cost time and never give a wrong answer. One that meets
  a damaged run is redirected, and never reports an absent ID.
- Four runs of similar size merge into one, so a shard keeps about three for each fourfold growth. Runs of 369 million
  entries are not merged; at peak a shard adds one every four hours.
