# A shard with groups that never closed read healthy

- **Found by** models that tested recoveries: committed groups never settled, their trade date could not be closed, and at
  32,768 of them the shard refused everything. The status showed no problem.
- **Cause.** Only venues reported an age, and only of their locks. A group that every venue has executed has no lock.
- **Fix.** Every replica scans its open groups once a second (`OverdueGroups`), so an election resets no age. The leader's status names
  those that are open 15 s after their TTL, which makes `cluster status` unhealthy, and sets `overdue_groups`. The shard's state stays
  HEALTHY, so that a dead venue blocks no operation on the nodes.
- **Cost.** One scan a second for each replica.
- **Tests.** `OverdueGroupTest`, `OverdueGroupHealthTest`.
