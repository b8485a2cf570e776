# A ledger that never had a dropped date is not repaired

- **Found by** a model that tested recorded histories.
- **Symptom.** A venue started on an empty disk after a date was retired. A later repair then waited for `ledger drop --accept-incomplete`
  of every date that the cluster had dropped before.
- **Cause.** Only `ledger drop` wrote the markers that tell a repair that the ledger does not retain a date.
- **Failed attempt.** In `2d50297a`, a process that began its ledger marked each date that every shard had dropped. A model that tested it
  quarantined a ledger between `trade-date drop` and `ledger drop`, and restored the segment from a copy. `ledger drop` then took the marker for
  proof of an export, and exported nothing. That is worse than this bug, so the change was reverted.
- **Rejected without a trial.** A marker that only the repair reads is just as wrong after that restore. The repair would then rebuild a damaged
  segment without the date's executions, and a short export would look complete.
- **Tests.** The expected failure `SegmentRepairTest.repairsALedgerThatBeganAfterADrop`, and
  `VenueHostTest.exportsADateThatTheShardsDroppedBeforeItsLedgerBegan` for the failed attempt.
