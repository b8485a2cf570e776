# `ledger export` omitted a date that was dropped during a backfill

- **Found by** a model that tested the backfill on real processes. No release has it.
- **Symptom.** After `trade-date drop` during a venue's backfill, `ledger export` lacked executions of that date, and exited with 0.
- **Cause.** The ledger recorded the lost date, but only `ledger drop` read that.
- **Fix.** `StoredLedger.requireNoLostDate` serves both. The export checks each segment in its first pass, so it prints nothing before it fails.
- **Same kind.** `recover` took such a ledger for whole. Without a backup that has the drop, it reopened the date, and a one-venue ID of it could trade again. It now refuses.
- **Open.** A date that the shards dropped before the replay, or during one that opens no gap, leaves no record. The venue cannot tell an old disk from a
  current one, so it would have to mark every dropped date at every start.
- **Tests.** `LedgerExporterTest.refusesADateThatTheShardsDroppedDuringABackfill`, `ClusterRecoveryTest.refusesALedgerThatLostADateToADropWhichNoInputHas`.
