# After `ledger drop`, the repair of a segment omitted executed trades

- **Found by** a model that tested the operator's tools. The [repair](ledger-damage-not-repaired.md) introduced it, and no release has it.
- **Symptom.** After a routine drop and one flipped bit, the venue logged `rebuilt segment 0` and lacked 118,414 of 237,600 committed groups.
- **Cause.** The repair took the end of the lost range from the first record of the next segment. A drop leaves that record empty, and
  moves the state to the last one.
- **Fix.** The repair reads later records up to the first watermark of every shard, and waits if there is none. In every release, a
  segment has restated its highest sequence numbers by then. This replaces the end marker in a rebuilt segment.
- **Same kind.** The repair now checks that no earlier segment is damaged, whose open locks it would have recorded as released. It
  leaves a lock that a later damaged segment names to the repair of that segment, so that the end follows the lock.
- **Rejected.** The shard's next sequence number as the end: the repair would hold the whole history since the damage in memory.
- **Cost.** After a drop, a repair fetches the executions of one more segment.
- **Test.** `SegmentRepairTest.restoresEveryExecutionBetweenDropsAndOtherRepairs` mixes drops, damage and repairs at random.
