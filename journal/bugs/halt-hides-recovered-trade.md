# A halt before `recover` kept a backup's committed groups out of the ledgers

- **Found by:** a model that tested recovery.
- **Symptom:** After a rollback of everything, `kill-switch on` and `recover --backup`, two groups read COMMITTED and no
  ledger had them. `reconcile` reported them.
- **Cause:** The halt skipped their sequence numbers, and the venues' watermarks passed them. A backup's group got a new
  number only if another group had its own.
- **Fix:** A committed group also gets a new number if a whole ledger of one of its venues has passed its number without
  it. A later recovery from the same backup would have renumbered it once more, and its venues would have recorded it
  twice, so it now keeps the number of its restored execution.
- **Cost:** One more read of the backup, and of the ledgers for each shard that has such groups.
- **Test:** `BackupRecoveryTest.movesACommittedGroupOffASkippedSequenceThatAWatermarkHasPassed` and
  `keepsTheSequenceUnderWhichAnEarlierRecoveryRestoredAGroup`.
