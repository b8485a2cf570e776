# A venue could start from a segment that had lost its watermarks

- **Found by** a model that tested the repair, as a lead. It was reproduced in JUnit.
- **Symptom.** The last segment is missing, and the one before it, which `ledger drop` rewrote, lacks its last record. The venue then
  starts at watermark 0, from which a replay records the executions of every earlier segment again.
- **Cause.** A drop moves a segment's watermarks to its last record, and the loss of that record reads as a torn tail.
- **Fix.** In every release, a venue's own checkpoint has a watermark for each shard. A start that reads a checkpoint and no watermark
  now quarantines the ledger.
- **Cost.** The venue then starts as on an empty disk.
- **Tests.** `LedgerRetentionTest.neverStartsFromARewrittenSegmentWithoutItsWatermarks`, `VenueHostTest.quarantinesALedgerWhoseLastSegmentHasNoWatermark`.
