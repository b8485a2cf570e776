# Moving a shard of one replica aborted its open groups

- **Found by:** two models independently, which tested storage and the commit protocol.
- **Symptom:** `node drain` aborted up to 34 groups with `LEADER_CHANGED`.
- **Cause:** Raft transferred an undesired leadership at its next tick, before `LeadershipHandover` had decided the
  begun groups.
- **Fix:** Raft leaves that transfer to a state machine that performs handovers. A stopped shard and the config log
  still get Raft's own.
- **Cost:** A move takes up to one TTL longer.
- **Test:** `MembershipChangeTest.undesiredLeaderLeavesTheTransferToAMachineThatPerformsIt`.
