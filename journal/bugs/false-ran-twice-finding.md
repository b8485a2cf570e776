# `recover` printed `ran twice` for groups that ran once

- **Found by:** a model that tested recovery, for 161 groups of one run.
- **Cause:** A rollback had reused their sequence numbers, so the backup's groups got new ones. An intact ledger had them under the old numbers, which
  looked like second attempts. They were also reported as rebuilt, although the shard had their whole outcomes.
- **Fix:** `recover` remembers the ID, old number and status of each renumbered group. A ledger's attempt that agrees gets the finding `renumbered` instead.
  One that ended the other way is still `ran twice`. What the shard stores, and which ledgers are refused, is unchanged.
- **Rejected:** Printing nothing. `reconcile` reports a ledger that has the old number, and the finding explains why.
- **Cost:** A hash set entry for each renumbered group. `ran twice` can still be false if an earlier recovery renumbered the group and this one has another
  backup or none, or if the backup's outcome was itself rebuilt with lost legs. No input then links the two numbers.
- **Test:** `ReusedSequenceTest.reportsNoSecondAttemptOfARenumberedGroupOfTheBackup`, `reportsARenumberedGroupOfTheBackupThatALedgerReleased`.
  The remainder is the expected failure `reportsNoSecondAttemptOfAGroupThatAnEarlierRecoveryRenumbered`.
