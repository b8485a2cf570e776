# After a power loss during a drain, `cluster up` skipped a voter

- **Found by:** a model that tested storage faults.
- **Symptom:** All nodes died while `node replace` copied the archive. `cluster up` left the old node stopped, the status
  listed it as `DRAINED`, and the shard waited for it.
- **Cause:** `drained` is set when a drain starts, and the commands read it as "has left".
- **Fix:** `cluster up`, `cluster renew` and the operator page include a drained node while the stored
  [moves](dead-learner-blocks-lease.md) have it in a former placement. `cluster status` shows its real state while a shard
  lists it as a voter.
- **Cost:** A node that was stopped before it learned of the end of its drain starts once more, if its data still exists.
- **Test:** `ClusterCommandEndToEndTest.upStartsADrainedNodeOnlyWhileItVotes`, `DrainEndToEndTest` and
  `LocalClusterTest.needsADrainedNodeWhoseHostCrashedBeforeItStoredTheMove`.
