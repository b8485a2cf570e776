# Zeros over the tail of every log turned ABORTED into COMMITTED

- **Found by** a model that zeroed the last 120 bytes of each lane log, 5 s after an abort that had reached no venue.
- **Symptom.** The ID read NOT_FOUND and then traded, with a healthy status.
- **Cause.** Damage that reaches the end of a log reads as a torn write. An archive that is ahead of the log stops the shard,
  but it synced only after each MiB and at checkpoints.
- **Fix.** Every reply that shows an outcome, on any replica, waits until that replica's archive has synced it
  (`OutcomeOutbox`): submissions, resubmissions, status reads and feed pages. One sync runs at a time and covers all waiting
  replies. Messages to venues do not wait, so the lease is unaffected.
- **Rejected.** A periodic sync only narrows the gap. A later frame in the same log is zeroed with the rest. Exempting commits,
  which a ledger has, would let a lost decision be aborted while that venue is down, and would move feed positions.
- **Simulation.** It excused the loss of a last abort that no disk or venue had. That excuse is removed. With every seed ending in
  damage to all logs, none of 8,000 broke a safety invariant. Seed 5534 of that patched build failed `RECOVERY`: a shard had neither a
  leader nor a stop. The invariants are stricter than P2, since they bind an outcome before it is reported.
- **Regression.** A model that stalled only the archive's syncs saw the leader keep its shards, and replies take 1.1 s. A replica
  is now unfit to lead while a sync has run for over 500 ms.
- **Cost.** One or two archive syncs for each reply. At 1,000 groups/s on 8 cores, 4 venues and 2 shards, with a load average of 41
  to 79 on the machine, three alternating pairs of runs gave p50 34, 37 and 47 ms before and 55, 42 and 52 ms after, and p99 66, 69 and
  85 ms before and 120, 125 and 109 ms after. Every group committed. One earlier run at 5,000 groups/s overloaded the old build, and
  was not paired. While the leader's disk stalls, replies wait until it recovers or the shard is handed over.
- **Test.** `OutcomeOutboxTest`.
