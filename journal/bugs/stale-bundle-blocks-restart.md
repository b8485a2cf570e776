# `cluster restart` waited for a move that did not exist

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A node was replaced between `token rotate` and the copy of `hosts/HOST`. `cluster restart` on that host then
  waited for the replicas to move back.
- **Cause:** The copy put an earlier revision into `cluster.yaml`, by whose placement the command judged the shards.
- **Fix:** The command uses the host's `config.committed` if that is newer.
- **Cost:** None.
- **Test:** The last step of `ClusterCommandEndToEndTest.upStartsADrainedNodeOnlyWhileItVotes`.
