# A segment from the venue's earlier ledger counted as intact

- **Found by** a model that tested the ledger.
- **Symptom.** A venue started on an empty disk, and an operator later restored its segment 0 from a copy made before that. Of 9,000 committed
  groups, the ledger then lacked 110 and had 40 twice. Only `reconcile` reported it. The shards still had every trade.
- **Cause.** A segment's label names the cluster, the venue and the segment number. All ledgers of one venue share it.
- **Failed attempt.** The repair counted a segment as damaged if the next one begins with a lower watermark. That finds the copy if the replay took several
  segments. After a replay of one segment the watermarks ascend, and the test still failed.
- **Rejected by reasoning.**

  | Option | Misses |
  |---|---|
  | One random ID for each ledger | A start on an old disk, which keeps the ID although the history forks |
  | Each segment names its predecessor's ID | Two adjacent foreign segments, which agree with each other. A rebuilt segment breaks the chain. |
  | The ID of the process that ended each segment | A copy taken while the segment was written. It counts as damaged, but the repair keeps its prefix, whose watermarks skip executions. |

- **Fix.** Ledger format 4. Each checkpoint has a `LedgerLineage`: a random ID for each start, and the segment and record count at which the next start took over.
  `LineageReader` compares every ended segment with the first checkpoint of the last one, for the scrub, the repair and every command. Records behind the
  fork count as damage, so the existing repair keeps the shared prefix and replays the rest.
- **Cost.** About 12 bytes in each checkpoint for each start, and for at most 33 starts in one segment. Reading a segment also reads the last one's first frame.
- **Limits.** Earlier formats have ID 0, so a fork that an earlier release made is found only from the first segment that this one ends. Beyond 32 starts in
  one segment, a foreign prefix in their range is kept.
- **Tests.** `SegmentRepairTest.rebuildsASegmentOfTheVenuesEarlierLedger`, `rebuildsEverySegmentOfAForkedLedger` (ended and truncated copies, 6 forks, 30 seeds each),
  `acceptsItsOwnSegmentsAfterRestartsDropsAndRepairs`, and `FileFixtureTest.readsACheckpointOfLedgerVersionThree`.
- **On real processes.** Two venues and 720,000 groups, with segment 0 restored after a start on an empty disk. At 635c7052, `reconcile` found 35,163 groups that differ.
  Now it names the file, the venue rebuilds it within 14 s, and no group differs.
