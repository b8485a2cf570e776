# Former voters' tombstones blocked a recovery

- **Found:** by a model that tested recovery. After a shard had moved and its replicas were erased, every `recover`
  failed with `NO_QUORUM`. In one run of another script, a former voter that rejoined a recovered shard never caught up.
- **Cause:** Empty replicas bootstrapped only if no reply had a log position, and a tombstone has one. A rejoining
  replica's floor is its tombstone, which a restarted log of the same term need never reach.
- **Fix:** On a recovery request the desired nodes bootstrap if all are empty, every other position is of a non-member,
  and most of the tombstone's voters are desired and not initial ones, so that no election can compete. The bootstrap
  entry has a term above the tombstones'. A replica whose tombstone is ahead of every probe reply raises its term, which
  causes one election.
- **Cost:** That election. The Spin model has no bootstrap and no loss beyond the tolerance, so only scripted tests and
  their mutants cover these rules.
- **Test:** `BootstrapTest`.
