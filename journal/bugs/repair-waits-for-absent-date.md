# A ledger that never had a dropped date was not repaired

- **Found by** a model that tested recorded histories.
- **Symptom.** A venue started on an empty disk after a date was retired. A later repair then waited for `ledger drop --accept-incomplete`
  of every date that the cluster had dropped before.
- **Cause.** Only `ledger drop` wrote the markers that tell a repair that the ledger does not retain a date.
- **Fix.** A process that began its ledger marks each date that the first replay page of every shard lists as dropped.
- **Rejected.** Marking the dates of any one shard. A marker hides a date's events, and another shard may still replay some.
- **What remains.** The repair still waits for the operator if that first process stopped within about 2 s of those pages, or was of an earlier release.
- **Tests.** `AbsentDateTest`, `VenueHostTest.marksTheDatesThatWereDroppedBeforeItsLedgerBegan`.
