# Damage to an earlier ledger segment was never repaired

- **Found by** a model that reproduced the documented limits of storage.
- **Symptom.** After one flipped bit, the venue traded on with a warning, and every command that reads the ledger failed for ever.
- **Cause.** A start reads only the last segment, and the scrub only reported.
- **Rejected fix.** Quarantining the whole ledger would turn damage to history into an empty disk. That loses the open locks,
  spends the disk tolerance, and stops the venue for a full replay.
- **Fix.** `SegmentRepair` keeps the records before the damage. Their watermarks and the next checkpoint bound the lost sequence
  numbers. Once the venue's watermarks have passed those, it replays the range from each shard, adds the executions that no
  segment has, and ends the locks whose last event is lost. The damaged file goes to `corrupt-N`.
- **Cost.** Two reads of the ledger and a replay from the damage on, in the background. Aborted locks within the damaged part
  are not restored, so `recover` treats the ledger as incomplete. Restored events have the time of the repair.
- **Failed attempt.** The new segment first had a watermark at the end of the range, and then a copy of the next checkpoint.
  Both raised the start of a later repair, which missed executions. It now records neither.
- **Regression.** A model that tested the repair showed that it lost the executions of a date which the shards had dropped and
  the ledger had not, so `ledger drop` exported 14 of 2,000. The repair now refuses that case, because no disk may have those executions.
  Without a copy of the file, that blocked every later drop. `ledger drop --accept-incomplete` now exports what is readable and
  marks the date, after which the repair runs.
- **Why that case has no fix.** `trade-date drop` deletes the date on every replica, and no peer learns another venue's legs. Until
  `ledger drop`, the segment is thus the cluster's only copy of those executions. The operator's export has their fills, but no
  process knows where it is. A repair without consent would make a short export look complete.
- **Tests.** `SegmentRepairTest`, `VenueHostTest`. The first has the expected failure
  `exportsEveryExecutionOfADateThatOnlyTheShardsHaveDropped`.
