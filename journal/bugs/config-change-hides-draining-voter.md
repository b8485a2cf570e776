# After a config command during a drain, `cluster up` skipped the draining voter

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A draining voter crashed, and `limit set` ran on its host. After a restart of the other nodes, `cluster up --host`
  started nothing and the shard waited.
- **Cause:** A command computes the record that it has committed, and omits the earlier former placements, since the leader may
  have finished them. It stored that as the host's copy, which [`cluster up` and `cluster renew` read](up-skips-draining-voter.md).
- **Fix:** If the previous revision had unfinished moves, the command first fetches and stores the nodes' record. A record of the same
  version with more former placements also replaces a stored one, so a running node or `cluster renew` corrects the copy.
- **Rejected:** Keeping the placements in the computed record. A node can start from the host's copy, and would take leases from a
  placement for which revocations no longer wait.
- **Limits:** If no node answers just after the commit, the command warns, and the node needs `cluster up --only`.
- **Failed attempt at that:** `cluster up` started every drained node that an unfinished record does not list as departed. The record of an earlier release
  looks the same, so an upgrade then started every node that had ever been drained and still had data (`LocalClusterTest.skipsANodeThatAnEarlierReleaseDrained`).
  `LocalClusterTest.needsADrainingVoterIfNoNodeAnsweredAfterAnotherChange` is expected to fail.
- **Cost:** One more request during a move.
- **Test:** `DrainEndToEndTest.hostCopyKeepsADrainingVoterAcrossAnotherChange`.
- **Later:** Former nodes [grant no lease](../config-lease.md) any more, so the computed record keeps them. The extra request is gone, and the expected failure passes.
