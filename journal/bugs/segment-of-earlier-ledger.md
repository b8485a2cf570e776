# A segment from the venue's earlier ledger counts as intact

- **Found by** a model that tested the ledger.
- **Symptom.** A venue started on an empty disk, and an operator later restored its segment 0 from a copy made before that. Of 9,000 committed
  groups, the ledger then lacked 110 and had 40 twice. Only `reconcile` reported it. The shards still had every trade.
- **Cause.** A segment's label names the cluster, the venue and the segment number. All ledgers of one venue share it.
- **Failed attempt.** The repair counted a segment as damaged if the next one begins with a lower watermark. That finds the copy if the replay took several
  segments. After a replay of one segment the watermarks ascend, and the test still failed.
- **Not attempted.** A ledger ID in each segment header. It changes the format, and no segment of an earlier release has one.
- **Workaround.** Delete the restored file, and the venue rebuilds it.
- **Test.** The expected failure `SegmentRepairTest.rebuildsASegmentOfTheVenuesEarlierLedger`.
