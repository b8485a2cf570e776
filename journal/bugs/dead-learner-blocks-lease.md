# A new node that died during a move let one restart stop the cluster

- **Found by:** a model that tested storage faults. Reading the other uses of the placement found the rate permits.
- **Symptom:** C3 died while it copied C2's archive. After a restart of C1, all three voters ran and had a leader, but every
  request got `NO_QUORUM`, and no config change was accepted.
- **Cause:** The config lease counted only the desired nodes, of which a restarted one needs all. The config log, which has no
  archive, had already moved to them. A shard also asked only the desired nodes of the counting shard for a rate permit.
- **Fix:** The stored config has the *moves* of its revision: the former placements, which grant leases and get permit requests
  too. Leaders report that their voters are the desired nodes, polls spread the reports, and a process that has them all
  stores that the moves are finished. A revocation waits for a majority of each former placement until that majority has stored
  this. The config log's leader starts its own move only after shard 0 has moved.
- **Rejected:** A revision that ends the move would make an operator's edited file outdated at a random moment. Leases from
  the voters that each node reports would let an old disk revive a placement that revocations no longer wait for.
- **Cost:** Stored config format 3, and two more fields in a poll. `node drain` takes about a second longer.
- **Test:** `ConfigMembershipTest.restartedVoterGetsALeaseAndCommitsWhileTheLearnerIsDead`,
  `revocationWaitsForTheFormerVotersOfAnUnfinishedMove` and `MovingRateCounterTest`.
