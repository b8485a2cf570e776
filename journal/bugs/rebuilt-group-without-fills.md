# A rebuilt group lost fills that its ledger had

- **Found:** by a model that read the code. A test confirmed it.
- **Cause:** The fills came from a venue's first event, which is IN_DOUBT and has none if the segment with the RESERVED
  is damaged.
- **Fix:** They come from the first event that has any.
- **Cost:** None.
- **Test:** `ClusterRecoveryTest.rebuildsTheFillsOfALockWhoseReservationIsInALostSegment`.
