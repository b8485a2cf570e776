# `recover` replaced logged groups by the part that ledgers had

- **Found:** by a model that tested recovery. With intact nodes and one lost ledger, groups became COMMITTED with one
  leg of two, and `reconcile` exited with 0.
- **Cause:** The recovery read only archived outcomes, so an open group counted as one that only ledgers have.
  `reconcile` compared only the legs that the outcome had.
- **Rejected:** Leaving every open group to the protocol: a rolled-back log would abort a group that a venue has
  executed.
- **Fix:** The recovery reads the open groups too, and keeps their terms, submitter and decided fills. A COMMIT decision
  of which no ledger has a verdict stays open for the protocol. `reconcile` reports every committed outcome that lacks
  legs.
- **Cost:** `RecoveryReply` changed. If a rolled-back log has only the BEGIN and a ledger is lost, no input has the
  fills of that leg: the outcome stays partial, without the logged terms, and is reported.
- **Test:** `ClusterRecoveryTest`. `RecoveryServiceTest.keepsAnOutcomeThatWasNotRebuilt` took a `REASON_LOST` abort with
  a submitter for a logged outcome. No shard logs that reason, and a rebuilt abort now keeps its submitter, so a better
  ledger must still be able to commit it. The test covers every other abort code instead.
