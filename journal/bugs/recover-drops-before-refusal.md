# A refused `recover` had already deleted outcomes

- **Found:** by a model that read the code. A test confirmed it.
- **Cause:** Dropped dates were restored before the later checks. Their findings could be the only copy of an outcome,
  and the runbook's repeat overwrote that file.
- **Fix:** `ControlRecovery` runs after every check, just before the shards resume. The findings are synced first, and
  the runbook appends to the file.
- **Cost:** None.
- **Test:** `BackupRecoveryTest.deletesNoOutcomeInARecoveryThatIsRefused`.
