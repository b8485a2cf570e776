# `ledger drop` could replace a large segment with an unreadable one

- **Found** by a model that tested the operator's tools, from reading. It was not run at the size that triggers it.
- **Cause.** `SegmentFilter` wrote all events of a segment as one record, and no reader accepts a frame of over 256 MiB. A replay
  of over about 16 million groups onto an empty disk writes such a segment, since checkpoints wait for its end.
- **Fix.** The copy keeps the boundaries of the records.
- **Cost.** A rewritten segment keeps a frame header for each record.
- **Test.** `LedgerRetentionTest.mergesNoRecordsOfARewrittenSegment`.
