# Two nodes could bootstrap a shard with different entries

- **Found** by reading the fix for [former voters' tombstones](recover-blocked-by-former-voters.md), which caused it. It was shown
  in the scripted Raft test only, not on real processes.
- **Symptom.** During `recover` of a moved shard on empty nodes, one desired node reaches a former voter that the others do not.
  The shard then stops with a false `DATA_LOST`, and has no leader.
- **Cause.** Each desired node that got the request committed a first entry, whose term follows the tombstones that it had seen.
- **Fix.** Only the lowest desired node bootstraps. A bootstrap already needed all of them to run, and the client asks each in turn.
- **Rejected.** Replacing the first entry on a conflict: it would be the only exception to the rule that a committed entry stays.
- **Cost.** `recover` may need two more redirects for a shard. The Spin model has no bootstrap.
- **Test.** `BootstrapTest.replicasThatSeeDifferentTombstonesStartOneLog`, and the mutant "every desired node bootstraps".
  `oneReplicaStartsTheShardOnTheDesiredNodes` now asks the lowest node instead of node 3.
