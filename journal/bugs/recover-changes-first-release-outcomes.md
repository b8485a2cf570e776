# A backup restored outcomes of 0.1.0 with the time 1970

- **Found:** by a model that tested recovery. The outcomes also lost their conflict check of `maxNetCost`.
- **Cause:** A restored outcome without a provenance is stored with the time 0 and no submitter, which made it a rebuilt
  one.
- **Fix:** The time 0 means absent, which also repairs outcomes that are already stored. A resubmission of a rebuilt
  group gets `CONFLICT` if the stored fills exceed its `maxNetCost`.
- **Cost:** None. A group that 0.1.0 began and a later release decided still counts as rebuilt, because its bytes are
  the same.
- **Test:** `RecoveryServiceTest`.
