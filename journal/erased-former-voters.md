# An old disk after former voters were erased

## Problem

A restart probe takes the membership of the most advanced log that it sees. It assumed that if a later membership had
committed, one of any majority of the old voters would say so, from its log or its tombstone. But a removed node can be
erased, and then answers that it has no record. A shard moved from {3,4,5} to {3,0,1}, nodes 4 and 5 were erased, and
node 3 returned from a backup. It took their answers as a majority, voted for the lagging node 1, and committed entries
were lost with one old disk.

## Options

All but the last were compared on paper.

| Option | Result |
|---|---|
| Also ask the desired nodes when a voter has no record | Not enough. A backup has the old placement too. And an erased initial node opens a replica, so it has a record. |
| Never count a node without a record | Safe. But if a voter is erased while it is being replaced, the next restart stalls the shard for good. |
| Send placements in replies | Without versions, a stale one makes a start wait for a drained node. |
| Give every node a tombstone for every shard that it does not host | Closes the remaining gap. It needs a second probing mechanism, and a recovery would have to clear tombstones everywhere. |
| **Ask the desired nodes when a voter has no log, and discount answers that contradict the placement or the tolerance** | Chosen. No format changes. Placements spread without Raft, so a disagreement only delays a start. |

At first only a node without a replica counted as erased. Seed 81,140 then lost entries: the placement had added both
erased voters back, so they had opened empty replicas. An empty log now counts too, unless its node is an initial one.

One gap remains. It takes a replica that missed the removal, the erased former voter, an old disk at a third node, and a
placement on that node that omits the former voter's successor. Those nodes cannot tell this from a restart
while an erased voter is being replaced. So a removed node's disk counts toward the tolerance until all replicas have
applied the removal.

## What the simulation needed

| Schedule | Seeds that fail without the fix |
|---|---|
| Backups before a random move, erased former voters, stale placements | 0 of 4,000 |
| Also a restart of a majority while the others lag | 0 of 3,000 |
| Also a move that keeps only a minority | 13 of 3,000 |

The first Spin instance let two nodes campaign at any time, and passed 18 million states without finishing. Node 0 now leads
the move, and the other elections follow its restart.

## Replay after a snapshot

A checkpoint stores the entries after its snapshot, and an installed snapshot discards them. Once the earlier segments
were deleted, replay could not tell the two apart. Comparing terms handles old logs in the usual case, but a discarded
entry can have a higher term than the snapshot. A new record type would have changed the format. So an install repeats
its conflicting entry first, which makes replay discard the rest by its ordinary rule.
