# A leader that found a damaged record aborted its open groups

- **Found by:** a model that tested storage.
- **Symptom:** One flipped bit in an old record aborted 25 groups with `LEADER_CHANGED`.
- **Cause:** `ShardReplica` closed its leader and resigned as soon as the archive was not intact.
- **Fix:** The leader retires: clients are redirected, the begun groups are decided, which reads no archive record, and
  it transfers or, without a successor, resigns.
- **Cost:** New groups wait up to one TTL longer for the next leader.
- **Test:** `HandoverTest.leaderWithADamagedArchiveDecidesItsGroupsAndHandsOver` and
  `leaderWithADamagedArchiveAndNoSuccessorResignsAfterItsGroups`.
