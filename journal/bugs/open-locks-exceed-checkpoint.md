# Open locks with many fills stopped a venue at every start

- **Found by** a model that tested the ledger. It was reproduced in JUnit.
- **Cause.** A checkpoint has all open locks in one log record, which throws above 128 MiB. Only their count had a limit, so a few hundred locks
  of 50,000 fills could exceed it. Each start writes a checkpoint before it can end a lock.
- **Fix.** A venue refuses new locks while the terms of its open ones take 96 MiB.
- **Cost.** Small groups abort then too. A ledger that an earlier release has already filled beyond 128 MiB still does not start.
- **Test.** `LedgerTest.admitsNoMoreFillsThanACheckpointHolds`.
