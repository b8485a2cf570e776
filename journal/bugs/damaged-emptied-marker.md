# A damaged `emptied` marker let a venue start from a rebuilt segment

- **Found by** the model that wrote [that check](start-from-rebuilt-segment.md). It was reproduced in JUnit.
- **Cause.** An invalid marker counted as 0, which means that no segment was rebuilt. A later repair or migration stored a value that was too low.
- **Fix.** A rebuilt segment is always ended. With an invalid marker, a start therefore quarantines a ledger whose last segment is ended or
  empty. Otherwise it stores that segment's number. Nothing else overwrites an invalid marker.
- **Cost.** A damaged marker and a crash during the start of a segment together quarantine an intact ledger. A deleted marker is not detected,
  and only the [check for watermarks](start-without-watermarks.md) then applies.
- **Test.** `SegmentRepairTest.neverStartsFromARebuiltSegmentWithADamagedMarker`.
