# `recover` took a paused venue for a stopped one

- **Found:** by a model that tested recovery. The venue resumed and executed queued CONFIRMs of groups that `recover`
  had aborted, so baskets were split.
- **Cause:** A `/health` request that timed out counted as a stopped venue, and a local ledger was read without its
  lock.
- **Fix:** `StoppedVenues` holds each local data directory's lock for the whole command, and counts a port that accepts
  a connection but does not answer as a running venue. The process states and the ledger digests are checked again
  before the shards resume. A group that one venue executed and another released is reported as `differs`.
- **Cost:** Each copied ledger is hashed twice.
- **Test:** `RecoveryEndToEndTest.refusesWhileAVenueIsPaused`,
  `ClusterRecoveryTest.reportsAGroupThatOneVenueExecutedAndAnotherReleased`.
