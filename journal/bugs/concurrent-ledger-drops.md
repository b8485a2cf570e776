# Two concurrent runs of `ledger drop` could write an incomplete export

- **Found by:** a model that tested the cluster, as a lead. It was not shown on real processes.
- **Symptom:** One run could hide the date's events after the other had decided to export them. That export then lacked
  them, and had a valid checksum.
- **Cause:** The check and the export ran before the drop's lock was taken.
- **Fix:** Both run under the lock.
- **Cost:** A second run fails with "is in use" during the export too.
- **Test:** `LedgerRetentionTest.noOtherDropHidesTheEventsDuringTheirExport`.
