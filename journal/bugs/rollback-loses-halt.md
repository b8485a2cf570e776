# A rollback of every replica lifted a confirmed halt

- **Found by** a model that killed and restored the nodes right after `PUT /v1/kill-switch` had returned 200.
- **Symptom.** New groups traded, no halt was listed, and the cluster was healthy. The close and the drop of a trade date
  had the same gap.
- **Cause.** The reply followed the log entry, but the venues learned of it only with a watermark, up to half a second later.
- **Fix.** The change applies at once, and the log skips one sequence number after it. The leader sends each verified venue
  RELEASE for that number, and confirms the change once the reachable ones have synced the tombstone (`ControlEvidence`). A
  restored shard is then behind those venues, and stops. If no venue has answered after 3 s, the reply says that the change
  is applied but unconfirmed.
- **Rejected.** Sending the watermark at once: one open group holds it back, for a whole TTL or while a venue is down. A new
  ledger entry: the tombstone already advances the sequence number that a logon reports. Confirming with no venue
  reachable: nothing outside the nodes could then tell this run from one without the halt.
- **Side effect.** A model saw, by reading, that after a rollback of nodes and venues a halt's tombstone can have the number of a
  committed group in the backup. The venue would exit at its replay. `recover` now gives that group an unused number
  (`BackupRecoveryTest.movesACommittedGroupOffTheTombstoneOfAHalt`).
- **Unchanged.** "Off" and `reopen` wait for no venue. Their loss only refuses groups.
- **Cost.** A round trip and a sync at the venues for each round of a call, and one tombstone in each ledger. A venue that is
  connected but silent adds 300 ms a round, and no reachable venue 3 s. The halt itself is as fast as before.
  On a loaded machine with two shards, the median PUT took 13 and 14 ms before, and 52 and 58 ms after.
- **Tests.** `ControlEvidenceTest`, `RollbackTest.stopsAShardThatLostOnlyAHalt` and `stopsAShardThatLostOnlyTheCloseOfATradeDate`,
  and `KillSwitchEndToEndTest.takesEffectUnconfirmedWithNoVenueReachable`.
