# Restoring a former host stopped a shard of one replica

- **Found by:** a model that tested storage.
- **Symptom:** The restored node elected itself, added the real replica as a learner, and both stopped.
- **Cause:** By its old log and its old config it was the only voter, so its probe needed no reply.
- **Fix:** A sole voter's probe ends only once the node holds a config lease. With the current placement it asks the
  real replica, and learns of its removal. After 5 s without a lease it leads anyway, because locks must end while the
  config's nodes are down. The Spin model has no shard of one voter.
- **Cost:** A shard of one replica starts up to 5 s later. A restored former node that learns no current config in those
  5 s can still stop the shard, until both nodes are restarted.
- **Failed attempt** at that remainder: waiting for the lease without a timeout. The expected failure passed, but
  `OpeningReplicaTest.soleVoterLeadsWithoutAConfigLeaseAfterATimeout` failed: a current sole voter never led while the config's nodes were down, so its venues kept their locks.
  A node that is cut off has the same inputs in both cases, so it must lead in both or in neither.
- **Test:** `MembershipChangeTest.formerSoleVoterOnAnOldDiskDoesNotLeadBeforeItHasThePlacement`,
  `OpeningReplicaTest.soleVoterLeadsOnceItsConfigIsConfirmed`.
  `FormerSoleVoterTest.shardRunsAfterAPartitionOfSixSeconds` is expected to fail: the shard stops with DATA_LOST. After 4 s it runs.
