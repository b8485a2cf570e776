# The config lease from the shards' logs

## The problem

The lease had a quorum system of its own ([config-log.md](config-log.md)): replies from a majority of any desired or former
placement, in which a restarted node counted only if all answered. It repeated Raft's rule for old disks, and rebuilt Raft's
membership by gossip. It also stalled by itself:

- With one of three nodes dead, a restarted second one had no lease, whatever its shards could do.
- A revocation waited for a majority of every placement since the last finished move, even one that never had a replica.
  The manual told the operator to start dead, drained nodes.

## The rule

Each shard logs the revision (`SetConfigVersion`). Its leader starts a ReadIndex every 100 ms, and one that returns no later revision
gives 2 s from its start. A change is complete 2.1 s after every shard has committed it. Raft supplies the intersection, across
moves and old disks.

| Question | Chosen | Rejected, by argument unless it has a figure |
|---|---|---|
| How a follower or a gateway gets a lease | It takes over what remains of any node's lease, less 5% for the clocks. It keeps polling the node that gave the most, which becomes a leader. | A ReadIndex for each poll: heartbeats grow with the number of gateways, and each process must find and reach a leader. |
| The first lease after an outage | A node answers the polls that got none again, once it has one. | Only the 25 ms retry: after a restart of a shard's three nodes, two lacked a lease at the test's limit of 200 ms. |
| When a leader logs a revision | Once a majority of the shard's voters has stored it | At once: if that leader dies, the shard refuses every node until the config log has a leader. |
| `recover` while no shard has a leader | All of shard 0's nodes answer. That opens only the admin routes, and a route starts the empty shards. | The same for the lease: with {0,1,2} moving to {0,1,3}, a revocation stored by 1 and 2, and 1 on an old disk, {0,1,3} would agree on the old tokens. |
| When a move is finished | The config log's leader collects, for each shard, a read that has the revision and the desired members. Replies spread one flag. | A revision for it: an operator's edited file would be outdated by a change that nobody made. |
| The stamps | Those in the six logs are gone, since a log names its revision. The archive keeps one. | Dropping that too: an archive that outlives its log and its config would be recovered under other names. |

A leader's loss leaves each process at least 1.25 s of its lease, and any other shard's leader renews it. So the lease adds
nothing to a failover.

## Wrong guesses

- *A sole voter can still wait for a lease before it leads.* The lease now needs that leader. It waits for what the lease had
  implied there: a committed config, the venues' reports, and no contrary evidence.
- *A departed node learns of its departure from a later revision.* Its peers used to renew its lease until then. Now it has
  none, and reported an unconfirmed config. A reply with the same revision tells it too.
- *This deletes about a thousand lines.* The change deleted 1,071 lines of shipped code and added 1,191, and the shards' side about 200 more.
  The old quorum rules were only about 400 of them. Fetching, rollback evidence, venue reports and departed nodes all stay, and
  the split of `ConfigFollower` (500 lines, now 95) into seven classes added headers and imports.
- *The simulation catches a read without a quorum.* 300 seeds did not: a cut-off leader resigns long before a change completes. The
  Spin model and a unit test have that rule.

## Costs

A process has no lease 2 s after the last shard has lost its leader, where a majority used to be enough. An old disk at the sole
voter of a shard can grant leases on an old revision, as it can lose that shard's outcomes.
