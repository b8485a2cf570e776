# `recover` refused a whole ledger after a halt

- **Found:** by a model that tested recovery. A kill switch was set while the venue was down, before the backup.
- **Cause:** A halt uses a sequence number that no group has, which looked like a lost group.
- **Fix:** Backup format 3 stores the sequence number below which every group has an outcome.
- **Cost:** A halt after the backup, or an earlier backup, still gives that refusal: no input tells its number from a
  lost group.
- **Test:** `BackupRecoveryTest`, `BackupFixtureTest`.
