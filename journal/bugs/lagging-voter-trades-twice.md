# With two lost disks and a lagging third replica, an ID traded twice

- **Found by:** a model's check of the promises, in which a committed ID read ABORTED once. With the ID's venues down, it then traded on two others.
- **Cause:** The [wait for every venue](rollback-id-trades-twice.md) follows only a cold start. A replica that kept running counted as proof that nothing
  was lost, although it had missed the commits of the other two.
- **Fix, for empty disks:** A starting replica keeps probing while a majority of the voters have no log and another has served. The status asks for a restart
  of that voter, which makes it a cold start. The rule only delays a start, and `raft.pml` has neither a second lost disk nor venues, so no model changed.
- **Gap in that fix:** A model emptied the two disks one after the other. The first replica already had a floor, and lowered it to the lagging log.
  The rule now holds until the replica has caught up. One that has caught up in part counts as an old disk.
- **First attempt:** Counting the empty logs as lost, which gives `DATA_LOST`. It passed the simulations. By reading, an outdated reply at a first start
  could report that stop falsely, and a shard that had lost nothing would have needed `recover`.
- **At first not fixed, for old disks:** The running replica gets the same replies as after a restart of two intact nodes. To treat each such restart as a cold start
  would close the gap, but one dead venue would then stop all trading after an ordinary fault. That was rejected until a cold start
  [tolerated a dead venue](../venue-quorum.md#the-lagging-voter), and is now the rule from three open venues on.
- **Cost:** Two emptied replicas no longer catch up from a current third until it restarts.
- **Tests:** `RestartTest.emptiedMajorityWaitsUntilTheRunningVoterRestarts`, `emptiedReplicaKeepsItsFloorIfASecondIsEmptiedBeforeItCatchesUp`, `PartialRestartTest`, and the simulation's `loss_with_lagging_voter`.
