# `recover` can call an intact ledger incomplete

- **Found by** a model that tested recovery. `784e637b` does the same.
- **Symptom.** The venues pause for 0.8 s before all nodes are lost, and one venue is idle. `recover` demands `--accept-incomplete`. Nothing is lost.
- **Cause.** The idle venue's watermark passes groups that reached no ledger, so the other ledgers seem to end early.
- **Fix.** Open, and not attempted.
- **Test.** `ClusterRecoveryTest.acceptsIntactLedgersThatEndBeforeTheWatermarkOfAnIdleVenue`, which is expected to fail.
