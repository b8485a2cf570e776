# A venue that started from a rebuilt segment recorded its trades twice

- **Found by** a model that tested the repair. After a repair of the last segment but one, the last was deleted. V00 then had two
  executions of 66,624 of 135,773 groups.
- **Cause.** A start reads its state from the last segment with a checkpoint. A rebuilt segment has executions, but can lack every
  watermark and verdict, so the replay restored the earlier segments' trades again.
- **Fix.** The `emptied` marker, which a repair already wrote, now holds the segment after the last rebuilt one. If no segment from there on
  has a record, the ledger is quarantined and replayed whole. No release had the repair, and data directory version 4 covers the new meaning.
- **Rejected.** Quarantining only a state without watermarks. The intact prefix can have some, while an earlier rebuilt segment holds later executions.
- **Gap in that fix.** The rewrite of a lost `identity` runs the migration, which reset the marker to 0. It now keeps the value.
- **Cost.** A repaired ledger's last segment is read once more at a start.
- **Not a bug.** A model suspected that a repair can end before the next segment's checkpoint is durable. Each request for a page
  waits in the outbox for every earlier ledger entry, so it cannot: `SegmentRepairTest.requestsNoPageBeforeTheLedgerIsDurable`.
- **Test.** `SegmentRepairTest.neverStartsFromARebuiltSegment` and `neverStartsFromARebuiltSegmentAfterAMigration`.
