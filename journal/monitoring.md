# What the operator sees

## Problem

The page said "Healthy" while a slow venue made every group fail, because health meant only that processes
answered. An overdue lock was a number with no account or group. The page and `cluster status` had no alert
logic in common.

## Where the commit ratio is computed

| Option | Result |
|---|---|
| In the browser, from two samples | `cluster status` would need a second copy of the logic and a second round of requests. |
| A synthetic group as a probe | It trades, or else it does not test the commit. |
| Each process keeps the increase of its counters over 10 s | Chosen. `Diagnosis` is a pure function of one round of statuses, and both interfaces call it. |

Only the last was built. The thresholds, 90% and 50% with at least five failures, are judgments and not
measurements. A desk with fewer than five failures in 10 s gets its alert only from the Prometheus rules.
A commit costs nothing more; a failure that names a venue costs one more counter increment.

A `venue` label on the existing counters would need about 25 series per venue to exist before their first
event. One separate counter per venue needs one, and loses only the split of causes by venue.

Refusals for lack of a leader are counted in the gateways. Counting a node's redirects would cover Java clients
too, but would report each retry of an ordinary failover as a refusal, although those groups commit.

## Who names an overdue lock

The first plan was for the venue to publish only shard and sequence number, and for the shard to add the account
and ID. But a lock is often overdue because that shard is down. So the venue names the group. Its status is
public, so it adds the locks only for its own token, or for a read-only hash of it that coordinators' hosts keep.
The engine hands at most 100 locks at a time to a monitoring
thread through a bounded queue, and that thread writes the history. The ledger format is unchanged.

The first version advised "return the shard to service, or start V01". A browser test with a stopped shard showed
both venues running and the lock still open: a restarted venue counts only in a quorum with the shard.

## Where kill switch changes are recorded

The config log already had authors and times, but a kill switch must work while that log has no leader, and a second
write could fail after the first. So each shard records the change in its own log, and the client merges the shards'
lists. An admin token can name another author, as a gateway does for its caller: the history is no defence against
an admin.

## Renewing a CA

A new CA key needs three rolling restarts (trust both, switch, drop the old) and a change at every client in
between. Signing the same name and key again needs one, in any order. That is what `cluster renew` does. The
price is that a leaked key still means a stop of the whole cluster.

## A paused peer

`Sockets` assumed that a paused peer's kernel acknowledges data and so escapes `TCP_USER_TIMEOUT`. That holds only
until its receive window is full: with 24 MiB sent into a 4 s pause, the link was cut and its messages were lost.
A longer timeout would slow the recovery from every partition. Instead, a link whose peer has been silent for two
ticks reads `TCP_INFO`, and suspends the timeout while the last acknowledgement is newer than the last
transmission. The same pause now loses nothing. The 10 s silence limit and the backlog limit still apply.

## One failing venue of many

One venue of 20 that fails every group can leave the commit ratio above 90%, so the page stayed green. A venue's failure
count alone cannot tell a busy venue from a broken one. Counting commits by venue at the leaders would add shared counters
to each leg, so each venue counts its own executions instead (not timed). The alert is a warning, because a trader's
limit prices can cause it on a quiet venue. The browser test passed on its first run (109 s). Two unit tests failed first
on their own expectations: the cause is NO_LEADER, not NO_QUORUM, and the API has a 13th operation.
