# After a rollback of every replica, an ID traded twice

- **Found by** a model that restored the nodes while the two venues that knew a group were down.
- **Symptom.** The ID traded again with legs on two other venues, and a feed that had reached its end lacked the first outcome.
- **Cause.** After a cold start a new group waited only for its own venues, and the feed for any one.
- **Fix.** After a cold start with no continuous voter, no group begins, no refusal claims a lookup, and no feed, backup or
  reconciliation ends, until each venue is verified or `leglock cluster waive` has named it. The waiver is a log command.
  It keeps the venue's bound, so NOT_FOUND still waits and the venue can still stop the shard. Open groups end as before.
- **Why no venue is exempt.** A first start looks like emptied disks. A venue that the restored config lists as retired, or
  as never started, may have been activated in the lost history. For the same reason a waiver ends at the next cold start:
  the venue may have returned and traded in between.
- **Rejected.** Waiting for a majority of the venues misses a loss that only a minority has stored. Refusing at once would
  refuse groups after every ordinary restart, in the milliseconds before the logons, so they wait in the start queue.
- **First attempt.** Reads still needed one verified venue, which was inferred from the bounds that remained. A model that
  waived V00 of a cluster grown from one venue could trade, but got no feed and no backup. A waiver now suffices.
- **Cost.** After a restart of all replicas, a first start or a recovery, one venue that is down stops all new groups until
  an operator acts. With one replica, that is every restart of its node. With all venues up, the first group waits for the
  slowest logon of all instead of the slowest of its own venues. With four venues, a restart of all nodes took 1.2 to
  1.5 s to its first commit before, and 1.2 to 1.4 s after, in six runs each. Beside other tests it took 1.6 to 1.9 s and 2.8 to 3.3 s.
- **After a waiver, no fix is possible.** If only waived venues know a lost ID, every process that runs has the state of a run in which it never traded,
  and the waiver orders the shard to begin groups in that state. `ColdStartWaitTest` has the expected failure.
- **Tests.** `ColdStartWaitTest`, and `RollbackEndToEndTest` for the command and the status.
