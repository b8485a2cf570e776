# A dead venue blocks its peer while the coordinators are down

- **Found by:** a model that reproduced the known limits on real processes.
- **Symptom:** with the coordinators and V00 dead, V01 keeps its locks until one of them returns.
- **Cause:** V01 has received only RESERVE, both for a group that V00 executed and for one that V00 refused. No later message
  can arrive, so every rule gives both groups the same end, and one of them breaks atomicity.
- **Fix:** none is possible. `commit.pml` checks both choices: `LIMIT_DEAD_PEER_RELEASE` and `LIMIT_DEAD_PEER_EXECUTE` each
  violate an assertion.
- **Rejected:** making V00 wait for V01 before it executes. V01 then has a last message whose loss V00 cannot see, and the
  same two runs exist one step later. Acceptors outside the group would tolerate one dead venue, for a round trip on every
  group, but not a partition or a cluster of two.
- **Test:** `model/check`, and the expected failure `dead_venue_blocks_peer`.
