# A deposed leader could mark a move as finished

- **Found by:** a model that read the config log. A test of the config actors confirmed it.
- **Symptom:** A shard moved away from its paused leader, and the next revision placed it on the original nodes again. The
  moves counted as finished at once, so a drained node departed while it was still a voter.
- **Cause:** One replica's report sufficed. The paused lane's last status still said that it led exactly the desired nodes.
- **Fix:** A majority of the desired replicas must report the same. The move away was logged by a majority of them, so one of
  those reports is current.
- **Rejected:** Waiting for the leader to step down. A blocked lane keeps its last status for any length of time.
- **Cost:** During a move, a poll has one more bit for each replica and leader.
- **Test:** `ConfigMembershipTest.deposedLeaderDoesNotFinishAMoveBackToItsOwnVoters`.
