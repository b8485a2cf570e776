# A damaged marker in `ledger/dropped` is not repaired

- **Found by** a model that tested recorded histories.
- **Symptom.** The venue trades on with a warning. Commands that read the ledger name the marker and stop, and so does the repair of a segment.
- **Cause.** A date's marker hides its events, so a reader trusts no invalid one, and nothing writes it again.
- **Why it is open.** No fix was built. The file's name does not prove that this ledger's events were exported. A segment's checkpoint
  would prove it, but only once a drop has rewritten one.
- **Workaround.** Delete the date's marker, and repeat `ledger drop` with another `--output`. Keep the first export.
- **Tests.** In `SegmentRepairTest`, the expected failure `readsALedgerWhoseDropMarkerWasDamaged`, and
  `repeatedDropReplacesADamagedMarkerThatWasDeleted`.
