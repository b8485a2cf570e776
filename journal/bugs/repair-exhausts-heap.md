# The repair of a large segment halted its venue at every start

- **Found by** a model that tested the ledger. No release has the repair.
- **Symptom.** After a replay onto an empty disk and one flipped bit, the venue halted with `OutOfMemoryError`, and again after a restart.
- **Cause.** Such a replay writes the whole history as one segment. The repair held every execution of the lost range until it had read
  which ones the ledger has, because that read must follow the watermarks.
- **Fix.** It first awaits one page of each shard, which shows that the watermarks have passed. It then marks the stored groups in a bit set, and
  writes each other execution as it arrives. The copy of a segment with a read error also goes straight to a file.
- **Cost.** One more request for each shard, and one bit for each sequence number of the range. A failed repair leaves a `.tmp` file until the next one.
- **Test.** `LargeSegmentTest.repairsASegmentThatExceedsTheHeap`.
