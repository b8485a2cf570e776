# A damaged marker in `ledger/dropped` was never repaired

- **Found by** a model that tested recorded histories.
- **Symptom.** The venue trades on with a warning. Commands that read the ledger name the marker and stop, and so does the repair of a segment.
- **Cause.** A date's marker hides its events, so a reader trusts no invalid one, and nothing wrote it again.
- **Fix.** Every 30 s, the venue rewrites each invalid marker whose date a checkpoint lists. Only a valid marker puts a date there.
- **What remains.** No checkpoint lists a date whose drop rewrote no segment, or that an earlier release dropped. Nothing then proves
  that this ledger's events were exported. A marker that is rewritten by its name alone would let the next drop delete them, if the file came from
  another ledger. The marker `first-segment` has no second record either.
- **Cost.** While such a marker stays, the venue reads its ledger every 30 s.
- **Workaround.** Delete the date's marker, and repeat `ledger drop` with another `--output`. Keep the first export.
- **Tests.** In `SegmentRepairTest`, `restoresOnlyTheDropMarkersThatACheckpointLists`, `repeatedDropReplacesADamagedMarkerThatWasDeleted`, and the
  expected failure `readsALedgerWhoseDropMarkerWasDamaged`.
