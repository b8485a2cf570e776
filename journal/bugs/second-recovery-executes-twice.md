# A second recovery from one backup recorded a trade twice, if its ID had an aborted attempt

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Everything was rolled back, and a lost ID was resent and aborted. The first `recover` gave the ledgers the backup's legs
  under a new sequence number. A second one, on empty nodes, gave them those legs again.
- **Cause:** `RestoredSequences` forgot a group's restored number at any event of another attempt of the ID, whatever its number.
- **Fix:** It excludes only the sequence numbers that such events have.
- **Cost:** One more read of the ledgers, for each shard whose backup has renumbered groups.
- **Test:** `BackupRecoveryTest.keepsTheSequenceUnderWhichAnEarlierRecoveryRestoredAGroup`.
