# One source for tokens and limits

## The problem

In a92b405 each host's `cluster.yaml` was the source. A command saved a revision and pushed it over HTTP,
nodes gossiped it, gateways pulled it, and every process watched its file. All six tests of
`ConfigEndToEndTest` fail on that commit:

| Case | a92b405 |
|---|---|
| A host is restored from a backup | A revoked token trades (200). The node served from its file at once, and gossip never rechecked a peer that it had seen at the current revision. |
| A node is paused and cut off during a revocation | The command succeeds, and the token trades (200) |
| A shard has no majority | The command succeeds with a warning |
| One process rejects `cluster apply` | The other hosts have saved the revision |
| A node is drained | Its service token trades (200) |
| A venue host | Holds every token hash and limit. Each push also sent it an admin token. |

A relative turned up in the gateway: HTTP checked the token with the request's head, so a body that was
held back could trade after the revocation. The token is now checked again if the policy has changed.

## Options

Only the last was built. The others were rejected by argument, so they have no measurements.

| Option | Result |
|---|---|
| Log each change in every shard | Exact at each leader. But a change is not atomic across shards, two operators can order changes differently, and a gateway authenticates callers by itself, so it would still be stale. |
| A Raft group, with one linearizable read at start | Fixes restored hosts. A partitioned node, and any gateway process, keeps a revoked token, and no command can know when that ends. |
| The same, with leases from that group's leader | Bounded. But the loss of that one group's quorum stops every shard. With four nodes, two failures can leave a shard alive and any choice of config group dead. |
| Send the caller's token with each submission | Removes the gateway's staleness but not the leader's, and adds bytes and a lookup to every group. |
| **A Raft group for order, and leases from any shard's majority** | Chosen |

## Why the lease is safe

A change is complete 2 s after a majority of *every* shard's nodes have stored it. A lease lasts 2 s from
the time at which a poll was *sent*, if a majority of *any* shard's nodes answered with nothing newer. The
two sets intersect, so every lease on an older config comes from a poll before the change was stored, and
ends before it is complete. A process that reaches no shard's majority could not trade anyway.

A node that has just started may have lost a revision that it acknowledged. So, as in `RestartProbe`, it
counts only in the full set of a shard's nodes. `ConfigReplicationTest` runs the real actors through
partitions, restarts and restored disks, and checks the invariant at each step. The argument for moved shards was
wrong: see [config-rollback.md](config-rollback.md).

The submit path gains one comparison on a lane, and two clock reads in the HTTP gateway. The config's
thread does the parsing and the syncs. Failover does not involve the lease, because the surviving majority
renews it with no leader. The costs: a revocation takes 2 s, a node without a majority stops serving stored
outcomes, and no change is possible while shard 0 has no majority.

## Wrong guesses

- *The group can start on shard 0's `initialNodes`.* An existing cluster may have drained them. It starts on
  that shard's current nodes, and each committed config records them.
- *A file's revision can be compared with a committed one.* An edited file could then outrank the log. Any
  committed config is newer than any file.
- *Every replica can adopt what it applies.* A new node replays revisions that do not list it. Only the
  leader adopts from the log, and all others poll, so there is one path for nodes, gateways and venues.

## For markets

An entry is a whole config, which suits a few kilobytes. 100,000 instruments per venue should be separate
entries and fetches, one per venue, that the config names by hash. A process already stores a revision
before it reports it, so a definition can be distributed first and activated by a second revision. A lease
bounds staleness but does not order a change against groups: BEGIN must carry the revision under which its
group was admitted.

The lease described here was [replaced](config-lease.md).
