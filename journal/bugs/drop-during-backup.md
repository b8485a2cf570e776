# A backup lacked the outcomes of a date that it did not record as dropped

- **Found by:** a model that designed the incremental backup.
- **Symptom:** A date was closed and dropped while a shard was being copied. The backup had the date as open, with only some of its outcomes. Unless
  another input showed the drop, a recovery onto empty nodes reopened it.
- **Cause:** The controls were read before the pages, and a page omits a dropped date.
- **Fix:** The dates that are dropped after the last page count as dropped in that link.
- **Cost:** None.
- **Test:** `BackupChainTest.restoresADropBetweenLinksOrDuringOne`.
