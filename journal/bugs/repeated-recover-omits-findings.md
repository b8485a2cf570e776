# A repeated `recover` omitted the findings of an interrupted one

- **Found:** by a model that tested recovery. Half of the outcomes that lacked a leg were in no output.
- **Cause:** A group was reported only by the run that stored it.
- **Fix:** Every run reports each outcome with `some legs` or `whether they executed`, and fails if it cannot write a
  finding.
- **Cost:** None.
- **Test:** `ClusterRecoveryTest.reportsAPartialGroupInEveryRecoveryAndReconciliation`.
