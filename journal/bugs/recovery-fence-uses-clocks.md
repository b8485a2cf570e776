# The recovery fence depended on wall clocks

- **Found:** by a model that audited the [clocks](../beyond-tolerance-clocks.md#the-recovery-fence), by reading. Once real time had passed
  the time of a fast clock, a data directory from before a recovery outranked that recovery, and stopped the shards.
- **Cause:** A directory stored the clock of its first start, and a recovery that of its host.
- **Fix:** A directory stores only the times of recoveries. A new one adopts the recovery of its first peer. Venues store the last
  recovery too, and the next one takes a later time than any node or venue has, whatever its clock reads.
- **Rejected:** A plain counter repeats if the venues were rolled back too. The clock still orders that case.
- **Cost:** A new node that restarts before it has met a peer of a recovered cluster quarantines its empty replicas.
- **Not covered:** A recovery with fast clocks of which no node or venue has a trace, and a `valid-since` that an earlier release took from a fast clock.
- **Test:** `RecoveryMarkersTest.quarantinesReplicasWhoseFirstStartHadAFastClock` and `nextRecoveryFollowsOneWithAFastClock`.
