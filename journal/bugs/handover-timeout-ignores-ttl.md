# A handover failed under load if votes took over 350 ms

- **Found by:** a model that tested the commit protocol.
- **Symptom:** The preferred node never led again, and each retry refused groups for 350 ms. An abandoned handover could
  also transfer later, with admission open.
- **Cause:** The drain had a constant timeout, and the transfer's callback did not check the step.
- **Fix:** Each decision extends the drain by 350 ms, and a leader that must leave waits for a whole lease. A stopping
  node waits up to 6 s longer. Giving every drain a lease was rejected: with a TTL of 60 s, one paused venue would
  suspend a shard for a minute only to reach its preferred node.
- **Cost:** Admission is suspended for as long as the slowest vote takes.
- **Test:** `HandoverTest.handoverToThePreferredNodeWaitsWhileVotesArrive`,
  `stoppingLeaderAdmitsNoGroupWhileASlowVoteIsOpen` and `abandonedHandoverStartsNoTransfer`. `StoppingLeaderEndToEndTest`
  covers the longer wait of a stopping node.
