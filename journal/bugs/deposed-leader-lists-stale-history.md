# A deposed config leader listed a stale history

- **Found by:** a model that reviewed the use of Raft.
- **Symptom:** A leader that had been paused answered `/v1/config/history` without a token that had since been created.
  The list of former placements, on which a revocation waits, had the same fault.
- **Cause:** Both queries trusted the node's own belief that it leads.
- **Fix:** Both answer after a ReadIndex round, and fail with `NO_QUORUM` if the leadership ends first.
- **Cost:** One round trip for each query.
- **Test:** `ConfigReplicationTest.leaderWithoutAQuorumAnswersNoQuery`.
