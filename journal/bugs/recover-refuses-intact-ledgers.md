# `recover` can call an intact ledger incomplete

- **Found by** a model that tested recovery. `784e637b` does the same.
- **Symptom.** The venues pause for 0.8 s before all nodes are lost, and one venue is idle. `recover` demands `--accept-incomplete`. Nothing is lost.
- **Cause.** The idle venue's watermark passes groups that reached no ledger, so the other ledgers seem to end early.
- **Failed attempt.** Ignoring the part of a watermark above the last group that any ledger has. The expected failure passed, but
  `BackupRecoveryTest.refusesALedgerThatEndsBeforeAGroupThatWasOpenDuringTheBackup` failed: old copies of the busy ledgers were accepted, so their lost IDs could trade again.
- **Why it is open.** The files are the same whether those groups reached no venue, or executed after the busy ledgers were copied. Only a second watermark,
  of the whole shard, would narrow that, which changes the protocol and the ledger for a refusal that loses nothing. The runbook now names this cause.
- **A closed venue** gives the same refusal: its ledger ends at the close, and any later halt, marker or skip is a sequence number that no input has.
  Three exemptions were compared on paper, and each accepts an old copy that lacks an ID:

  | Exempt a ledger if | Fails because |
  |---|---|
  | The config lists its venue as closed | The copy can be from an earlier night, after which the venue traded. A schedule has no revision for each opening. |
  | The backup has it as closed, and the config has not changed since | The opening can be lost with the nodes' config. A group on that venue alone leaves only a marker at the others, which need not have seen the revision. |
  | Another ledger has a tombstone for each such number | It loses no trade, but forgets aborted IDs that only the copy lacks, and a skip of 2^40 or a group that reached no venue still refuses. |

  A proof needs evidence from the lost history itself: each watermark would have to say since which sequence number each venue has been outside the
  [quorum](../venue-quorum.md). The closed ledger would then only have to reach that number. That changes the logon, the snapshot, the ledger and
  `rollback.pml`, and is not built. A backup after the last such number avoids the refusal, and a link now takes seconds.
- **The refusal** no longer says that the ledger is incomplete, which nothing shows. It says that it may be an old copy, and when it lacks no trade.
  The exact evidence for both cases is each venue's last committed sequence number. Every logon would carry one for each venue, which grows with the square of their count.
- **Test.** `ClusterRecoveryTest.acceptsIntactLedgersThatEndBeforeTheWatermarkOfAnIdleVenue`, which is expected to fail.
