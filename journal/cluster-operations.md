# Changing a running cluster

## One desired state, no master

Shards do not talk to each other and there is no master, so no component could own a multi-step
operation. An operation is therefore one new revision of `cluster.yaml`, and each shard's leader
moves its own membership toward it. A command that is interrupted has nothing to undo.

| How a revision reaches the hosts | Verdict |
|---|---|
| The operator copies the file | Still works, but revoking a token would need access to every host |
| A replicated config shard | Not built: every shard would depend on one quorum |
| The command pushes it over HTTP, and nodes pass it to those that were down | Chosen |

The cost is that a returning node uses its old tokens for a few seconds, and that two operators who
edit separate copies at once get a conflict error instead of a merge.

## Placement

Property tests rejected the first, purely greedy planner twice. Taking the member with the fewest
leaderships, shard by shard, gave some lanes two leaders and others none; leaders are now assigned
along augmenting paths. Adding a fifth node moved replicas between the old nodes too; moves now
start from the busiest nodes.

## Operations under load

The reference workload at 5,000 groups/s on 4 venues, with one disk for all processes. During each
run: add C3, drain C0, kill -9 C1 and replace it, then restart all three nodes in turn. One run per
row, each audited with no violation and no unknown outcome.

| Machine | Committed | p99 | Refused | Aborted |
|---|---|---|---|---|
| 8 cores shared by all processes (warm-up included) | 96.3% of 449,554 | 138 ms | 11,722 | 5,010 |
| The same, with `WarmUp`, venue sync pacing and commands without C2 | 97.0% of 450,725 | 139 ms | 9,844 | 3,846 |
| 32 cores, of which each node has 3 to itself (warm-up excluded) | 99.36% of 324,778 | 71 ms | 574 | 1,489 |

The guess was that leadership transfers cost the missing 3%. They did not: at most 72 groups of a
run aborted with `LEADER_CHANGED`. Most of the loss was `OVERLOADED`, around the time that a new JVM
started on the cores of the running nodes, and it nearly vanished once nodes had their own cores.

## Many shards and many clients on one machine

Three nodes, four venues and the clients shared 8 cores.

- **300 shards**, two runs at 3,000 groups/s. The cluster was ready in 8 and 11 s, and each node led
  100 shards with 40 threads, under 40 sockets and 410 to 640 MB. An idle node used 15 to 22% of a
  core. The first run committed 97.8% and the second 80.9%, with nearly all the loss in the first
  20 s; over the last 5 s they committed 99.8% and 99.1%. Only the second was audited: no violation.
- **3,000 Java clients**, each sending one group a second; not audited. A node held 6,059 sockets
  with 41 threads and 280 MB. Only 11% of groups committed in the first 10 s, and 89% in the last.
  The 3,000 client threads on the nodes' cores are the suspected cause, so the figure needs a run
  with the clients on other machines.

## Commit ratio through all operations

With `load scenarios/peak.yaml --rate 5000 --duration 65 --set cluster.venueCount=4` running through
an add, a drain, the replacement of a killed node and a rolling restart, 99.4% of groups commit, at
a p99 of 71 ms. That is one run on a 32-core AMD EPYC machine, with each node pinned to 3 cores. If
all processes share 8 cores, 97% commit, because a starting JVM delays the others.
