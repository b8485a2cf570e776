# `recover` can call an intact ledger incomplete

- **Found by** a model that tested recovery. `784e637b` does the same.
- **Symptom.** The venues pause for 0.8 s before all nodes are lost, and one venue is idle. `recover` demands `--accept-incomplete`. Nothing is lost.
- **Cause.** The idle venue's watermark passes groups that reached no ledger, so the other ledgers seem to end early.
- **Failed attempt.** Ignoring the part of a watermark above the last group that any ledger has. The expected failure passed, but
  `BackupRecoveryTest.refusesALedgerThatEndsBeforeAGroupThatWasOpenDuringTheBackup` failed: old copies of the busy ledgers were accepted, so their lost IDs could trade again.
- **Why it is open.** The files are the same whether those groups reached no venue, or executed after the busy ledgers were copied. Only a second watermark,
  of the whole shard, would narrow that, which changes the protocol and the ledger for a refusal that loses nothing. The runbook now names this cause.
- **Test.** `ClusterRecoveryTest.acceptsIntactLedgersThatEndBeforeTheWatermarkOfAnIdleVenue`, which is expected to fail.
