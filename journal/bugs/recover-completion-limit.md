# A backup with over 10,000 partial groups could not be completed

- **Found:** by a model that tested recovery. The runbook's repeat on empty nodes failed too.
- **Cause:** The backup's partial groups were archived before the ledgers were read, so each needed one of the limited
  completions.
- **Fix:** They go to the evidence, and are archived once, as complete as the ledgers make them.
- **Cost:** Such groups come later in the feed.
- **Test:** `BackupRecoveryTest.completesEveryPartialGroupOfABackupOnEmptyNodes`.
