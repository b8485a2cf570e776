# A new node with slow syncs never became a voter under load

- **Found by:** a model that tested storage.
- **Symptom:** With 200 ms syncs at the new node, `node drain` timed out and said that no action was needed.
- **Cause:** A learner had to have what was committed 25 to 50 ms ago. A transfer to such a node also timed out after
  200 ms, so a sole voter could not leave.
- **Fix:** A member also counts as caught up after two rounds of one second, in each of which it synced what was
  committed at the round's start. An undesired leader waits 2 s for a responsive target. The Spin model has no timing,
  and already allows a promotion at any lag.
- **Cost:** While a quorum needs the slow voter, commits wait for its disk, and groups with a shorter TTL abort.
- **Test:** `MembershipChangeTest.slowNodeReplacesADeadOneUnderLoad` and `soleVoterMovesToASlowNode`.
