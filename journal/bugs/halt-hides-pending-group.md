# After many halts, the replay omitted a pending group, and an old disk released a committed leg

- **Found by** a model that tested the fix of [the pinned watermark](stranded-group-pins-watermark.md), which introduced it. No release has it.
- **Cause.** The replay assumed that a pending group is archived no earlier than one position before the watermark's start. That start
  counts short gaps of sequence numbers as groups, and corrected for them only at the next BEGIN. Each halt skips a number.
- **Fix.** The correction is also updated when an outcome is archived. The bound then follows in one step: at that moment the shard's next
  sequence number is at least the watermark.
- **Precaution.** After a recovery, the longer replay now covers each pending group that has an outcome, not only a closed one. No run
  showed a failure there, since a replay request voids the venue's acknowledgement of an open group.
- **Why no check found it.** Neither the Spin models nor the simulation had halts. The simulation now has them behind a pending group
  (`runHaltsDuringPendingGroup`). The models still have none.
- **Tests.** `StrandedGroupTest`, and the simulation's mutant `replay start ignores the sequence numbers that halts have skipped`.
