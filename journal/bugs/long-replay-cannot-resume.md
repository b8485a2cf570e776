# An interrupted replay onto an empty disk could not resume beyond 350 million groups

- **Found by** a model that listed the documented limits.
- **Symptom.** The venue exited at every start with `record has ... bytes`, until its disk was emptied again.
- **Cause.** No watermark applies before the replay is complete, so the venue holds a verdict for the whole history. Each start wrote
  all of them into one checkpoint record, whose limit is 128 MiB.
- **Fix.** The segment already has those verdicts, since no segment starts while they take over 4 MiB. A start now omits them in that
  case, and the reader keeps the verdicts across the checkpoints of one segment.
- **Rejected.** A checkpoint of several records: a crash between them would lose verdicts, and the replay would restore those executions twice.
- **What remains.** The replay starts from its first page again, and takes 25 MB of memory for each 100 million groups.
- **Test.** `LedgerTest.resumesALongReplayWithoutRewritingItsVerdicts`. A ledger with the verdicts of 500 million groups was also started once.
