# `recover` kept halts and closed dates that the backup had lifted

- **Found:** by a model that tested recovery, with nodes from a copy that was older than the backup.
- **Cause:** A recovery only added controls.
- **Failed attempt:** Taking the backup's controls also lifts one that the operator set on the restored nodes.
- **Fix:** The shard stores the entry that last set each control, and a backup has its [history](../history-id.md). A control
  is lifted only if the backup's history contains that entry and the backup lacks the control.
- **Cost:** 16 bytes or fewer for each control in a snapshot. With a backup or a copy of an earlier release, the control stays.
- **Test:** `HistoryIdTest.recoveryLiftsOnlyTheControlsThatTheBackupsHistoryHasLifted`.
