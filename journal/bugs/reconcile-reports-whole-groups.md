# `reconcile` reported whole groups as lacking legs

- **Found:** by a model that attacked the fixes of the operator's tools. It was a regression of [the check for partial
  groups](recover-discards-logged-legs.md).
- **Cause:** An execution that a shard restored to a ledger lists no venues, so a group that is rebuilt from it is
  marked as partial. `reconcile` took the mark for proof.
- **Fix:** It needs evidence: a listed venue that the outcome lacks, a gap in the leg indexes, or a single leg.
- **Cost:** If such a group has lost only its last legs, `recover` reports it and `reconcile` does not.
- **Test:** `ClusterRecoveryTest.reconcilesARestoredExecutionUnlessItsLegIndexesShowALoss`.
