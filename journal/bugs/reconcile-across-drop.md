# `reconcile` reported a date that was dropped while it ran

- **Found:** by a model that tested recovery. It listed 300 groups as lost.
- **Cause:** It read the dropped dates only before its first pass.
- **Fix:** It reads them again after the second.
- **Cost:** None.
- **Test:** `BackupRecoveryTest.reconcilesNoDateThatIsDroppedBetweenThePasses`.
