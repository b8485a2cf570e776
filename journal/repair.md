# Repairing damaged data

## Problem

In 0.1.0 any checksum failure moved a node's whole data directory aside. One flipped bit in a different
shard on each of three nodes emptied all three, although every shard had two intact replicas, and three
empty replicas look like a new shard. On a92b405, `RepairEndToEndTest` reads 0 of its 120 outcomes from
the feed after that damage, and also after silent damage to a running cluster.

## Options

These were compared by reasoning. Only the chosen ones were built.

| For a group file | Verdict |
|---|---|
| Discard the shard's replica | Different damage in two replicas of one shard would lose it |
| Truncate at the damage and fetch the rest | Discards intact records, which may be the last copy |
| Fetch records by position | The source needs an intact index, and a lookup knows only an offset |
| **Fetch records by file offset** | Chosen. It needs no index, so a replica that cannot finish opening is still a source. The transfer to a lagging replica uses the same two messages. Its cost: every replica must encode an outcome to the same bytes. |

| For a damaged log | Verdict |
|---|---|
| Keep its valid prefix | That is an old disk, and two of those silently lose entries |
| Answer no probe until caught up | Deadlocks when all replicas restart, since each needs the others' replies |
| **Mark it as lost in each probe reply** | Chosen. A minority recovers, and a majority stops the shard. |

The evidence of a loss is an empty log beside an archive that has joined its shard. A marker written
while moving the log aside would have missed a deleted directory.

## Mistakes

- The first version took any applied index above 0 as proof of having joined. The bootstrap snapshot
  has such an index before anything is committed, so a new cluster that crashed before its first
  election stopped with `DATA_LOST`. The simulation found it once it ran the real archive, in 19 of
  3,000 seeds. It also found a replica that never finished opening.
- A record's checksum does not cover its offset. After a misdirected write, a lookup could read a valid
  record of another ID and answer "absent". It now compares that record's hash with the index's.

## Not measured

The scrub's effect on latency at peak, and the time to rebuild a run of hundreds of millions of entries.
