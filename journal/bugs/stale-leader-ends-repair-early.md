# A deposed leader's page ended a ledger repair early

- **Found by** a model that tested the repair: V00 logged `rebuilt segment`, and lacked 50,841 of 68,365 executions.
- **Cause.** The repair took the lowest `endPosition` of all pages. Only a first page proves that its sender leads, and a leader that
  resumed after a pause answered a later request with its old end.
- **Fix.** The end is that of the first page, as in a replay. No release had the repair.
- **Cost.** None.
- **Test.** `SegmentRepairTest.ignoresTheEndPositionOfADeposedLeader`.
