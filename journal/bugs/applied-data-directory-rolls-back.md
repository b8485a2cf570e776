# A data directory that `cluster apply` moved was rolled back at the next restart

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Each process in turn was stopped, its data moved, its `dataDirectory` applied, and started. After a later
  restart the cluster was healthy, lacked every outcome since the move, and traded those IDs again.
- **Cause:** The stopped process's host had the earlier revision, so it started on an empty `data/NAME`. It then wrote the
  new revision to the host's file but kept running there, and the next start opened the copy from the time of the move.
- **Fix:** A process that started empty, and fetches a revision whose `dataDirectory` for it has data, starts again on that
  data before it uses the revision. In every other case the [last data directory](bundle-copy-abandons-data.md) stops the
  next start.
- **Cost:** The empty directory stays behind.
- **Test:** `ConfigFileEndToEndTest.processThatMissedTheMoveOfItsDataContinuesOnThatData`.
