# `recover` held every lost group on its heap

- **Found:** by a model that tested recovery. 150,000 groups since the backup exhausted 160 MB, with every shard
  stopped.
- **Cause:** The second pass of `Reconciler` kept the events of all differing ranges, at 1 to 2 KB a group.
- **Rejected:** A bounded number of ranges for each pass over the ledgers takes quadratic time.
- **Fix:** `EvidenceSpool` writes them to a temporary file, and returns pages of about 1 MiB. `SequenceOwners` maps such
  a file. `reconcile` shares the code.
- **Cost:** Temporary disk space. The heap still has a checksum, a bit set and file offsets for each 1,024 sequence
  numbers, estimated at under one byte a group.
- **Test:** `LargeRecoveryTest.rebuildsMoreGroupsThanItsHeapHolds`.
