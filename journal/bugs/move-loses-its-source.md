# A move never finished if its source restarted, and one damaged record read as `DATA_LOST`

- **Found by:** a model that tested storage.
- **Symptom:** After one lost request, a new replica asked only the initial node for its archive. A replica that
  restarted with a damaged record during a move asked only the new nodes, and stopped the shard when they lacked it.
- **Cause:** The sources were the desired nodes and the committed voters of the open replica. An opening replica has
  none, and a new one has the initial nodes.
- **Fix:** `ReplicaHost.listKnownVoters` gives the voters of the stored log while a replica opens, and those of the last
  snapshot that it was sent.
- **Cost:** A replica whose stored log names a voter that has since been removed keeps asking for a lost record, and
  does not report `DATA_LOST` itself.
- **Test:** `OpeningReplicaTest.asksTheStoredVotersForARecordThatTheDesiredNodesLack`,
  `MembershipChangeTest.newReplicaKnowsTheVotersOfASnapshotWhoseSenderIsDown`.
