# A departed sole voter on an empty disk can start a history of its own

- **Found by:** a model that tested [the wait for departed nodes](departed-nodes-accept-revoked-token.md).
- **Symptom:** The node started with an earlier `cluster.yaml` while the config log's leader was paused. It committed that file, never
  adopted the cluster's config, and revocations kept waiting for it.
- **Cause:** With an empty disk, a file that names it as the only voter, and no answer from a node, this is a cluster's first start.
- **Failed attempt:** A node whose history has one revision replaced it with a record that lists the node as departed. The simulated cluster then ended the wait.
  With real files, a restart loaded the replaced record again, because the data directory, each stamp and the host's copy keep a diverged record as evidence of
  a rollback. The node would grant itself leases on the old tokens after the revocation had completed, which is worse than the wait. Erasing that evidence and
  the node's config log atomically was not built.
- **Fix:** Open. The node grants itself leases on that file, so the revocation is right to wait. The command's
  error and the manual now ask for the current `cluster.yaml`, in which the node is no voter.
- **Test:** the expected failure `ConfigMembershipTest.SoleVoterWithAnOutdatedFile`.
- **Later:** With [leases from the shards' logs](../config-lease.md), no revocation waits for the node, and it has no lease unless it is also a shard's only initial node. The test now passes.
