# A halt before `recover` kept a backup's committed groups out of the ledgers

- **Found by:** a model that tested recovery.
- **Symptom:** After a rollback of everything, `kill-switch on` and `recover --backup`, two groups read COMMITTED and no
  ledger had them. `reconcile` reported them.
- **Cause:** The halt skipped their sequence numbers, and the venues' watermarks passed them. A backup's group got a new
  number only if another group had its own.
- **Fix:** A committed group also gets a new number if a whole ledger of one of its venues has passed its number without
  it.
- **Cost:** None. By reading, a second recovery on empty nodes from the same backup renumbers such a group again, and
  its venues record it twice. Back up after each recovery.
- **Test:** `BackupRecoveryTest.movesACommittedGroupOffASkippedSequenceThatAWatermarkHasPassed`.
