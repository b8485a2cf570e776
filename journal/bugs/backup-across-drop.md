# A backup that overlapped a drop restored a date that could not be retired

- **Found:** by a model that tested recovery. The date was dropped on some shards and closed on others, and neither
  export nor drop worked.
- **Cause:** Each shard's file has its own trade dates, and a restored drop has the outcome count 0.
- **Rejected:** Dropping wherever any shard has dropped: that deletes trades after a partial drop and a reopen.
- **Fix:** `recover` finishes the drop if every other shard's backup has the date closed and the shard has no further
  outcome of it. It prints the deleted outcomes.
- **Other cases:** A date stays partly dropped if it traded after that backup, or after a drop that reached only some shards.
  `trade-date export` then writes the remaining shards' outcomes to a second file, against which `drop` checks.
- **Test:** `BackupRecoveryTest`, `RetentionEndToEndTest.retiresADateThatOnlySomeShardsHaveDropped`.
