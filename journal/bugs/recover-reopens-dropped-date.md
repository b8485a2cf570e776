# A recovery reopened a dropped date

- **Found:** by a model that reproduced the documented limits. With `ledger/dropped` lost at every venue and no backup,
  `recover` succeeded, and an ID of the dropped date traded again.
- **Cause:** `ledger drop` removed the events from the segments, and left its only evidence in separate files.
- **Fix:** The checkpoint of a rewritten or rebuilt segment lists the dropped dates (ledger version 3), and `recover`
  drops those too. The last of the leading empty segments is rewritten instead of deleted, so no event is absent
  without such a record. A later drop writes the lost markers again.
- **Cost:** One segment without groups stays. A drop by an earlier release has only its marker until the next drop.
- **Test:** `LedgerRetentionTest.segmentsRecordADropWhoseMarkerIsLost`.
