# One old disk after a replica move lost committed entries

**Found by** a model that reproduced the limits in the documentation.

**Symptom.** C1 was down while `node drain C2` moved the shard to C3. The drain succeeded, and C2 was erased. C0 then
returned from a backup. C0, C1 and the empty C2 elected a leader without five reported outcomes, and an ID traded twice.

**Cause.** None of the three had heard of C3. They cannot tell this from a shard that never moved and whose C2 lost its disk,
which must recover. So the evidence has to be on C1 before C2 may be erased. The drain did not wait for the config log either.

| Option | Result |
|---|---|
| Tombstones on every node | Rejected on paper: the erased C2 reaches no leader that could give it one. |
| `node drain` waits until every voter has applied the removal | Rejected on paper: `cluster apply` and the config log would each need the same wait, and the status would still show C2 as gone. |
| **The leader removes a voter only once every desired voter has synced the membership with its replacement** | Chosen. One rule covers every command and the config log. |

**Fix.** That rule is in `MembershipPlanner`. A restarted C0 now learns of C3 from C1, and waits for it. Shard 0 also stays `MOVING` until
the config log has moved. The tolerance no longer counts a removed node's disk.

**Cost.** A move does not finish while a remaining voter is down. It waits with four voters until that one is started or replaced.

**What no rule of the replicas can cover.** If *every* other voter of a backup's membership has since been replaced, and all of
those are started again with the config of that time, they and the restored node are a whole copy of the earlier shard. That is
a rollback of every replica, which only the venues can [detect](../../docs/protocol.md#rollback-of-every-replica).

**Tests.** `FormerVoterTest.nodeThatIsErasedAsSoonAsItIsRemovedCausesNoLoss` lost an entry without the rule. `ConfigLogMoveTest` and
`ClusterHealthTest` cover the config log. The Spin model now lets the erased node reply like a voter: it holds in 3.7 million
states, and the mutant `MOVE_REMOVES_EARLY` fails. Three earlier tests set up a removal that a voter had missed, which the rule
prevents. They now build that state from a disk copy, since 0.3.0 could leave it, and the mutants of their rules are still caught.
