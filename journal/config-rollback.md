# The config after a rollback

## The problem

In 8d38d42 a revision was a number, and nodes that had all returned to earlier disks agreed with each other.
They reused revision numbers, so one index meant GME at a venue and KO at the nodes. They gave one account's
outcomes to another, and accepted a revoked token although every venue had a newer revision. A backup had no
config. Separately, two old nodes of a moved shard renewed each other's lease for ever.

## Options

A rejected option without a figure was not built.

| Question | Chosen | Rejected |
|---|---|---|
| What identifies a revision | A hash of the config and the previous hash. The record carries the whole chain. | A hash of author and time too: emptied nodes that commit the same first file would differ from their venues for no reason. |
| How a venue and a shard agree on names | A venue locks only under a lease from a node with its exact revision, and restarted nodes wait for each venue's report or for that lease to end. | A hash in each RESERVE costs bytes per leg. A hash in the logon needs the chain on both hot threads, and only the newer side can check it. |
| Cold start with a silent venue | Serve after 2.1 s, but add no name. | Waiting for all venues lets one dead venue stop the cluster. Refusing every change would block a revocation. Allowing new names creates two histories that no merge can join. |
| How a restarted node gets the venues' reports | It polls each unverified venue every 100 ms, so it waits one round trip. | Waiting for the venues' own polls, the first version: they come every 500 ms and go to shard 0's nodes, so a simulated shard missed its restart limit of 200 ms. Storing the reports: an old disk brings old reports. |
| How outcomes name their config | One stamp file in each archive, log and ledger directory. | A revision in each BEGIN or group file is exact for single files, but changes three formats. |
| Where the history lives | In the record, so each node, backup and host copy has it. | Only in the Raft log, as before: a refilled log forgot who changed what. |
| How a recovery commits | It sends a descendant of all inputs to the nodes, with a new Raft group on the current nodes. | Through the old group, which may wait for a drained initial node or hold another history. |
| The stale placement | The log lists former node sets until a majority of each has the move, and a revocation waits for that list to empty. | The shard's Raft membership: a node can replicate a move without having stored the config. |

## Wrong guesses

- *A newer revision at a venue proves a rollback.* A node that is 250 ms behind sees the same. So evidence only
  withholds the lease's renewal, and ends when the node's history contains it. No timer decides.
- *Evidence may end when its source goes away.* Stopping the venues, which is the first step of a recovery, would
  then bring revoked tokens back. Nodes keep it and pass it on until all of them restart.
- *A move needs the old majority, which thereby learns the placement.* That holds for the shard's log. The config
  commits the move without them.
- *Equal versions mean equal records.* A venue's copy has the hash of the original, but no tokens. Seed 47 of the
  operator sequences put one in a node's data directory, and the cluster answered 401 to the admin token. A node
  now takes such a copy only as evidence, and overwrites it with the whole record of the same version.

## Limits

If every node, venue and host copy returns to one earlier time, nothing is left to show it. A single group file
that is copied into an older archive brings no stamp with it. Former node sets are lost with the config log.
