# A node did not start after damage to a log on its own mount

- **Cause:** The quarantine renamed the log's directory, which `rename(2)` refuses for a mount point. A symbolic link was renamed instead of
  its target, so the new log went to the other disk. A ledger's repair made a hard link across the two disks.
- **Fix:** Such a directory stays, and its files move to `corrupt-N` inside it. They pass through `corrupt-staging`, which each start finishes
  first, so that a crash leaves no partial log that reads as an old one.
- **Tests:** `RetainedLogTest.quarantinesALogOnAnotherDiskInsideItsDirectory` and `finishesAnInterruptedQuarantineBeforeItOpensTheRemainingSegments`.
  A lane's log on a bind mount was tried on real processes. The ledger's hard link across disks has no test.
