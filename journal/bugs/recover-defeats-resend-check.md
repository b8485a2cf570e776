# A dated resend of a 0.1.0 order traded again after a recovery, or if the order was open at the upgrade

- **Found by:** a model that read the fix of upgrade-resend-trades-twice.md. Unit tests confirmed it.
- **Cause:** The check knew an outcome of 0.1.0 by its absent provenance, and such a shard by its first outcome. But a backup restores it with the
  time 0, a ledger rebuilds it with a time, a later release gives one to a group that it inherits, and a recovery reorders outcomes.
- **Fix:** Any undated group without a submitter counts. On a recovered shard every dated CSV or FIX group is looked up. Once one shard has shown
  an outcome of 0.1.0, the lookup must succeed at all shards, and a pending group with the same legs counts too. If a shard has not answered, up to seven others are asked.
- **Rejected:** Requiring the lookup to succeed on every recovered shard. NOT_FOUND waits for a waived venue, so a cluster that never ran 0.1.0 would
  reject every dated group. That lookup therefore takes the first UNKNOWN as its answer: a replica returns a stored outcome without any venue.
- **Cost:** One status read for each dated CSV or FIX group of a numbered account on a recovered shard. A rebuilt undated group of any release
  blocks a dated one with the same ID and legs on those interfaces. On a cluster that ran 0.1.0, a dead shard blocks the dated groups whose undated IDs it has.
  On any recovered cluster, a dated group of a healthy shard waits about 250 ms if the shard of its undated ID is down. In one run without a control,
  at a load average of 24, 4 of 17 FIX lists took 279 to 294 ms and the others 22 to 57 ms.
- **Test:** `FirstReleaseOutcomesTest`, `UpgradeEndToEndTest.opensDirectoryOfFirstRelease`.
